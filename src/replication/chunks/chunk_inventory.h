#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "chunk/chunk_store.h"
#include "io/process_identity.h"
#include "replication/chunks/chunk_service.h"
#include "replication/chunks/chunk_table_reader.h"
#include "replication/chunks/range_set.h"

namespace quorumfs::replication {

// The transactions after `base`, up to and including `last`.
struct TxidRange {
  Txid base = 0;
  Txid last = 0;
};

// The one place that knows which of the listed chunks this node holds.
//
// A chunk is examined once it is known to be in the store or recorded as unavailable. The knowledge
// starts from the stamps of the segment files and nothing else, grows as backfill reports progress,
// and is written back to those stamps. When a file turns out to have changed, it is reset to the
// stamps again. See journal/segment-stamps.md.
class ChunkInventory {
 public:
  ChunkInventory(ChunkEnvironment environment, ChunkTableReader& table, chunk::ChunkStore& store);

  // Call it first, with the store open and the tree at its checkpoint.
  Task<> open_inventory(std::function<void()> on_reset);

  // Every chunk that was born at or before the result is examined: in any segment, or in that one.
  Txid get_examined_txid() const { return examined_txid_; }
  Txid get_examined_txid(SegmentId id) const;

  // Every chunk that was born at or before the result is held, unproven or lost.
  Txid get_complete_txid() const;

  // The same, but also passes over the chunks of record_damaged.
  Txid get_secured_txid() const;

  // Returns whether the stamp that the start has disregarded covers `record`.
  bool has_provisional_stamp(const fs::ChunkRecord& record) const;

  // The chunk has a provisional stamp, and its bytes were written but are damaged. A trusted stamp
  // would have let the master serve with that damage.
  void record_damaged(ChunkId id, uint64_t reset_count);

  // Returns false if only the disk can tell.
  bool is_held(const fs::ChunkRecord& record) const;

  // Notified when one of the txids rises, or a chunk stops being unavailable or unproven.
  Notifier& get_progress_notifier() { return progress_made_; }

  // A report is ignored unless its `reset_count`, from before the work began, is still current.
  uint64_t get_reset_count() const { return files_.get_loss_count(); }

  // The chunks that were born in `txids` are examined: in all segments, or in that one.
  void record_examined(TxidRange txids, uint64_t reset_count);
  void record_examined(SegmentId id, TxidRange txids, uint64_t reset_count);

  // The segment needs a new stamp once it is examined up to `txid`.
  void record_segment_change(SegmentId id, Txid txid);

  // Both are remembered separately, so that a backlog cannot displace the pushes.
  enum class Age : uint8_t { recent, old };

  // The chunk is durable.
  void record_held(const ChunkReference& chunk, Age age, uint64_t reset_count);

  // The chunk is neither here nor on a source that answered. It is lost once every master has
  // denied having it twice, which a transient read error does not cause. That verdict outlasts a
  // restart, after which some masters may be down.
  void record_unavailable(const fs::ChunkRecord& record, bool is_denied_by_all);

  // The chunk was freed.
  void forget_unavailable(ChunkId id);

  struct UnavailableChunk {
    static constexpr uint32_t kLostDenialCount = 2;

    bool is_lost() const { return denial_count >= kLostDenialCount; }

    Txid birth_txid = 0;
    uint32_t stored_size = 0;
    uint32_t denial_count = 0;
    MonotonicTime record_time;
  };

  const absl::btree_map<ChunkId, UnavailableChunk>& get_unavailable_chunks() const {
    return unavailable_;
  }
  bool is_lost(ChunkId id) const { return lost_birth_txids_.contains(id); }
  Duration get_unavailable_duration(ChunkId id) const;  // Zero unless it is unavailable.
  uint64_t get_unavailable_bytes() const { return unavailable_bytes_; }
  uint64_t get_lost_count() const { return unavailable_.size() - awaited_birth_txids_.size(); }

  // Files of directory version 2 have no stamp. Their chunks up to get_legacy_txid count as
  // examined, so that the node serves, but not as held until they have been read.
  const absl::btree_set<SegmentId>& get_unproven_segments() const { return unproven_segments_; }
  Txid get_legacy_txid() const { return legacy_txid_; }
  Task<> record_proven(SegmentId id);

  // Compares the stamp of every file with the one that it should have.
  Task<> check_all_stamps();

 private:
  // The chunks that were added last. Adjacent ones take the memory of one.
  class HeldChunks {
   public:
    void add_chunk(const ChunkReference& chunk);
    bool contains(ChunkId id) const { return newer_.contains(id) || older_.contains(id); }

   private:
    RangeSet<ChunkId> newer_;
    RangeSet<ChunkId> older_;
  };

  const chunk::SegmentFiles::Segment* find_stamped_segment(SegmentId id) const;
  Txid get_stamped_txid(SegmentId id) const;
  Txid compute_stamp_txid(SegmentId id) const;
  void reset_to_stamps();
  Task<> save_stamps();
  Task<Status> save_stamp(SegmentId id, Txid txid, uint64_t loss_count);
  Task<> audit_stamps();
  Task<> save_lost_chunks();

  Runtime& runtime_;
  Disk& disk_;
  ChunkTableReader& table_;
  chunk::ChunkStore& store_;
  chunk::SegmentFiles& files_;
  const ProcessIdentity& identity_;
  std::function<void()> on_reset_;

  RangeSet<Txid> examined_txids_;                       // Of the births.
  Txid examined_txid_ = 0;                              // The last before the first gap in them.
  absl::btree_map<SegmentId, Txid> examined_segments_;  // Those that are ahead of examined_txid_.
  std::array<HeldChunks, 2> held_chunks_;  // By their Age, whether or not they are listed yet.
  Notifier progress_made_;

  absl::btree_map<ChunkId, UnavailableChunk> unavailable_;
  absl::btree_multiset<Txid> awaited_birth_txids_;  // Of those that are not lost.
  absl::flat_hash_set<ChunkId> damaged_ids_;
  uint64_t unavailable_bytes_ = 0;
  absl::btree_map<ChunkId, Txid> lost_birth_txids_;  // Includes the verdicts of earlier processes.
  bool has_unsaved_losses_ = false;

  absl::btree_set<SegmentId> unproven_segments_;
  Txid legacy_txid_ = 0;

  absl::btree_map<SegmentId, Txid> unstamped_segments_;  // With the txid of their last change.
  uint64_t audited_loss_count_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
