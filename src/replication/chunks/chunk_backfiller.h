#pragma once

#include <absl/container/flat_hash_set.h>

#include "replication/chunks/chunk_copy_counter.h"
#include "replication/chunks/chunk_restorer.h"
#include "replication/chunks/chunk_table_reader.h"

namespace quorumfs::replication {

// Tracks which listed chunks the local store may lack, and restores them.
//
// It works in rounds. A round takes the chunks born since the previous one from a queue that apply
// fills or, after a restart, a resync or an overflow of that queue, from a diff of the chunk table.
// Within a round, the chunks that the fewest sources have come first.
// A persistent watermark holds a txid up to which every chunk is durable.
class ChunkBackfiller {
 public:
  ChunkBackfiller(ChunkEnvironment environment, ChunkTableReader& table, chunk::ChunkStore& store,
                  ChunkRestorer& restorer, GetChunkSources get_sources);

  // Loads the watermark. Call it first.
  Task<> start_backfill();

  // Runs the durable `write` of a chunk that a master sent ahead of its transaction.
  Task<Status> track_push(ChunkId id, Task<Status> write);

  // Called for each chunk that a transaction adds without its data, then for the transaction.
  void record_birth(const fs::ChunkRecord& record);
  void record_transaction();

  // Called after the tree has advanced by transactions whose births were not all recorded.
  void request_diff();

  // Verifies the chunk soon if the table lists it, and restores it if necessary.
  void request_repair(ChunkId id);

  // Returns once there was an attempt to restore each chunk born at or before `txid`.
  Task<> wait_until_examined(Txid txid);

  // See ChunkReplica.
  Task<> wait_for_data(Txid txid);
  bool is_data_complete() const;

  // Does not count the chunks that a diff has yet to find.
  uint64_t get_missing_count() const;

 private:
  using Records = std::vector<fs::ChunkRecord>;

  struct Round {
    bool is_diff = false;
    MonotonicTime birth_time;  // Unless `is_diff`: when its oldest chunk was recorded.
    uint64_t chunk_count = 0;  // Those that are not restored yet.
  };

  bool was_pushed(ChunkId id) const;
  bool has_new_births() const { return needs_diff_ || !queue_.empty(); }
  Txid get_complete_txid() const;
  Task<> run_rounds();
  Task<> restore_queued_chunks();
  Task<> wait_for_pushes(Records& records);
  Task<Status> restore_changed_chunks(Txid target_txid);
  template <typename Visitor>
  Task<Status> visit_changed_chunks(Txid target_txid, Visitor visit_page);
  Task<> restore_in_order(const Records& records, ChunkRestorer::Priority priority);
  Task<> restore_page(std::span<const fs::ChunkRecord> records, ChunkRestorer::Priority priority);
  void record_unavailable_chunks(const Records& records);
  Task<> run_repairs();
  Task<> repair_chunks(std::vector<ChunkId> ids);
  Task<> save_watermarks();

  Runtime& runtime_;
  Disk& disk_;
  ChunkTableReader& table_;
  chunk::ChunkStore& store_;
  ChunkRestorer& restorer_;
  ChunkCopyCounter copy_counter_;

  Txid recorded_txid_ = 0;
  Txid examined_txid_ = 0;  // Each chunk born up to it is in the store or in `unavailable_`.
  Notifier progress_made_;

  absl::flat_hash_set<ChunkId> pushed_ids_;
  absl::flat_hash_set<ChunkId> older_pushed_ids_;
  size_t active_push_count_ = 0;
  MonotonicTime last_push_time_;

  Records queue_;
  MonotonicTime queue_start_time_;
  bool needs_diff_ = true;
  Notifier birth_recorded_;
  std::optional<Round> round_;

  absl::btree_set<ChunkId> suspect_ids_;
  absl::btree_map<ChunkId, Txid> unavailable_;  // With their birth txids.
  absl::btree_multiset<Txid> unavailable_birth_txids_;
  Notifier repair_requested_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
