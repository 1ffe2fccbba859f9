#pragma once

#include <deque>

#include "replication/chunks/chunk_copy_counter.h"
#include "replication/chunks/chunk_restorer.h"

namespace quorumfs::replication {

// Restores the listed chunks that the inventory has not examined.
//
// Apply records each birth in a queue, which is restored at once and at full speed. A restart, a
// resync, a reset of the inventory or an overflow of that queue leaves a gap: transactions whose
// births are in no queue. A diff of the segment records finds those, and they are restored beside
// the queue, in the background. In both, the chunks that the fewest sources have come first. See
// journal/backfill-rate.md.
class ChunkBackfiller {
 public:
  // What is left to examine. After a restart it includes some chunks that turn out to be here.
  struct Backlog {
    uint64_t chunk_count = 0;
    uint64_t size = 0;
  };

  // Everything in it outlives the backfiller.
  struct Parts {
    ChunkTableReader& table;
    chunk::ChunkStore& store;
    ChunkInventory& inventory;
    ChunkRestorer& restorer;
    ChunkCopyCounter& copy_counter;
  };

  // Called for each segment with chunks that a diff finds. The record may be outdated.
  using OnSegmentFound = std::function<void(const fs::SegmentRecord&)>;

  // See ChunkOptions for `is_live`.
  ChunkBackfiller(Runtime& runtime, Parts parts, std::function<bool()> is_live,
                  OnSegmentFound on_segment_found);

  // Call it once the inventory is open.
  void start_backfill();

  // Runs the durable `write` of a chunk that a master sent ahead of its transaction.
  Task<Status> track_push(ChunkReference chunk, Task<Status> write);

  // Called for each chunk that a transaction adds without its data, for each segment that it
  // changes, and then for the transaction.
  void record_birth(const fs::ChunkRecord& record);
  void record_segment_change(const fs::SegmentRecord& segment);
  void record_transaction();

  // Called after the tree has advanced by transactions whose births were not all recorded.
  void request_diff();

  // Called after the inventory was reset.
  void restart_backfill();

  // True if every chunk is examined, other than those that may still be on their way to a node
  // that has followed the cluster without a break.
  bool is_up_to_date() const;

  Backlog get_backlog() const;
  std::optional<Duration> estimate_remaining_time() const;

  // Returns the size of the recorded births that are not here yet. Unlike the backlog, it never
  // counts a segment that only awaits its examination.
  uint64_t get_queued_size() const;

 private:
  using Records = std::vector<fs::ChunkRecord>;
  using Priority = ChunkRestorer::Priority;

  // The restoration of the chunks that were born in `txids`.
  struct Round {
    void set_segment_backlog(SegmentId id, Backlog part);

    TxidRange txids;
    uint64_t reset_count = 0;  // Of the inventory, from before the chunks were selected.
    MonotonicTime start_time;  // For a queue: when its oldest chunk was recorded.
    Backlog backlog;
    absl::btree_map<SegmentId, Backlog> segments;  // The parts of a gap's backlog.
    uint64_t examined_size = 0;
  };

  bool was_recently_absent() const;
  Task<> detect_absences();

  Task<> run_queue_rounds();
  Task<> wait_for_pushes(Records& records);

  Task<> run_diffs();
  Task<Status> find_unexamined_segments(Round& round);
  Task<> run_gap_rounds();
  Task<> restore_pages(Round& round, std::span<const SegmentId>& ids, size_t max_copy_count,
                       size_t& next_copy_count);
  Task<size_t> restore_page(Round& round, Records records, size_t max_copy_count);
  Task<Result<Records>> list_unexamined_chunks(SegmentId id, TxidRange txids);
  bool is_outdated(const Round& round) const;

  Task<size_t> restore_by_copy_count(Records records, Priority priority, size_t max_copy_count,
                                     ChunkRestorer::OnExamined on_examined);

  Runtime& runtime_;
  ChunkTableReader& table_;
  chunk::ChunkStore& store_;
  ChunkInventory& inventory_;
  ChunkRestorer& restorer_;
  ChunkCopyCounter& copy_counter_;
  const std::function<bool()> is_live_;
  const OnSegmentFound on_segment_found_;

  size_t active_push_count_ = 0;
  MonotonicTime last_push_time_;

  MonotonicTime liveness_check_time_;
  MonotonicTime absence_time_;
  Txid missed_txid_ = 0;  // No chunk born up to it is on its way.

  Records queue_;
  TxidRange queue_txids_;  // `queue_` has each of their births that was not held.
  MonotonicTime queue_start_time_;
  Notifier birth_recorded_;
  std::optional<Round> queue_round_;

  // A gap passes through these three in order.
  std::optional<Round> new_gap_;
  std::optional<Round> diffed_gap_;
  std::deque<Round> gap_rounds_;  // Only the first is being restored.
  Notifier gap_added_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
