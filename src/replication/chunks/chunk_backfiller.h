#pragma once

#include "replication/chunks/chunk_copy_counter.h"
#include "replication/chunks/chunk_restorer.h"

namespace quorumfs::replication {

// Restores the listed chunks that the inventory has not examined.
//
// It works in rounds. A round takes the chunks born since the previous one from a queue that apply
// fills or, after a restart, a resync, a reset of the inventory or an overflow of that queue, from
// the segments that changed after their stamps. The chunks that the fewest sources have come first.
class ChunkBackfiller {
 public:
  // What is left to examine. A restart's first round counts some chunks that turn out to be here.
  struct Backlog {
    uint64_t chunk_count = 0;
    uint64_t size = 0;
    std::optional<Duration> remaining_time;  // At the rate of the current round.
  };

  // Everything in it outlives the backfiller.
  struct Parts {
    ChunkTableReader& table;
    chunk::ChunkStore& store;
    ChunkInventory& inventory;
    ChunkRestorer& restorer;
    ChunkCopyCounter& copy_counter;
  };

  // See ChunkOptions for `is_live`.
  ChunkBackfiller(Runtime& runtime, Parts parts, std::function<bool()> is_live);

  // Call it once the inventory is open.
  void start_backfill();

  // Runs the durable `write` of a chunk that a master sent ahead of its transaction.
  Task<Status> track_push(ChunkId id, Task<Status> write);

  // Called for each chunk that a transaction adds without its data, then for the transaction.
  void record_birth(const fs::ChunkRecord& record);
  void record_transaction();

  // Called after the tree has advanced by transactions whose births were not all recorded.
  void request_diff();

  // True if every chunk is examined, other than those that may still be on their way to a node
  // that has followed the cluster without a break.
  bool is_up_to_date() const;

  Backlog get_backlog() const;

  // Returns the size of the recorded births that are not here yet. Unlike the backlog, it never
  // counts a segment that only awaits its examination.
  uint64_t get_queued_size() const;

 private:
  using Records = std::vector<fs::ChunkRecord>;
  using Priority = ChunkRestorer::Priority;

  struct Round {
    Txid target_txid = 0;
    bool is_diff = false;
    MonotonicTime start_time;  // For a queue: when its oldest chunk was recorded.
    Backlog backlog;
    uint64_t examined_size = 0;
  };

  bool has_new_births() const { return needs_diff_ || !queue_.empty(); }
  bool was_recently_absent() const;
  Task<> detect_absences();
  Task<> run_rounds();
  Task<> restore_queued_chunks();
  Task<> wait_for_pushes(Records& records);
  Task<Status> restore_changed_segments();
  Task<Result<std::vector<SegmentId>>> find_unexamined_segments();
  Task<Result<Records>> list_unexamined_chunks(SegmentId id);
  Task<size_t> restore_page(Records records, Priority priority, size_t max_copy_count);

  Runtime& runtime_;
  ChunkTableReader& table_;
  chunk::ChunkStore& store_;
  ChunkInventory& inventory_;
  ChunkRestorer& restorer_;
  ChunkCopyCounter& copy_counter_;
  const std::function<bool()> is_live_;

  Txid recorded_txid_ = 0;
  size_t active_push_count_ = 0;
  MonotonicTime last_push_time_;

  MonotonicTime liveness_check_time_;
  MonotonicTime absence_time_;
  Txid missed_txid_ = 0;  // No chunk born up to it is on its way.

  Records queue_;
  MonotonicTime queue_start_time_;
  bool needs_diff_ = true;
  Backlog unqueued_;  // The recorded births that are left to the next diff.
  Notifier birth_recorded_;
  std::optional<Round> round_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
