#pragma once

#include <deque>
#include <mutex>

#include "base/task_scope.h"
#include "fs/apply/applier.h"
#include "fs/apply/pending_changes.h"
#include "io/stage.h"

namespace quorumfs::fs {

// Executes log entries ahead of the tree, and keeps their effects until the tree takes them. Only
// later executions see those effects, so an entry may be executed before it is committed.
//
// While the loop is busy, execution runs on another thread, beside the tree's edits. That changes
// no effect. Call every function on the loop. See journal/execution-thread.md.
class ExecutionQueue {
 public:
  // `path_cache_size` bounds the victims of the PathCaches.
  ExecutionQueue(Runtime& runtime, btree::Tree& tree, uint64_t path_cache_size);
  ~ExecutionQueue() { stage_.cancel_work(); }

  // See Applier::load_applied_state. The queue must be empty.
  Task<Result<consensus::AppliedState>> load_applied_state();

  bool is_full() const;

  // Adds the entry after the newest one in the queue, or else after the tree's.
  void add_entry(std::shared_ptr<const consensus::LogEntry> entry);

  // Waits until the next entry is executed, and returns its position. After an error, which is one
  // of Applier::apply_entry, nothing is executed until discard_entries.
  Task<Result<consensus::LogPosition>> wait_for_execution();

  // Requires that wait_for_execution has returned `position`.
  AppliedEntry& get_effects(const consensus::LogPosition& position);

  // Removes the oldest entry. Call it as soon as the tree holds it.
  AppliedEntry take_oldest_effects();

  // Empties the queue, and stops any execution. The tree may then be replaced.
  void discard_entries();

  // As of the tree's transaction.
  const Volume& get_volume() const { return volume_; }

  // As of the entry that wait_for_execution has last returned.
  const consensus::Membership& get_newest_membership() const;

  // For the loop's reads of the tree.
  PathCache& get_path_cache() { return path_cache_; }

  // The number of entries that the other thread has executed.
  uint64_t get_offloaded_count() const { return offloaded_count_; }

 private:
  struct ExecutedEntry {
    AppliedEntry effects;
    Volume volume;
    std::optional<consensus::Membership> membership;
    std::vector<PathCache::Invalidation> invalidations;
    bool was_offloaded = false;
  };

  // What the loop and the executing coroutine exchange.
  struct Mailbox {
    std::deque<std::shared_ptr<const consensus::LogEntry>> entries;
    std::deque<Result<ExecutedEntry>> outcomes;
    size_t command_count = 0;  // In `entries`.
    // Commands read snapshots from the tree, so execution waits until it holds the newest.
    bool awaits_snapshot = false;
  };

  std::optional<Result<ExecutedEntry>> take_outcome();

  // The executing coroutine, and the functions that only it calls.
  Task<> execute_entries();
  bool has_entry();
  bool should_offload();
  std::shared_ptr<const consensus::LogEntry> take_entry();
  Task<Result<ExecutedEntry>> execute_entry(const consensus::LogEntry& entry);
  void deliver_outcome(Result<ExecutedEntry> outcome);
  std::unique_ptr<btree::RecordSource> open_source(Txid snapshot);

  Runtime& runtime_;
  btree::Tree& tree_;
  std::deque<ExecutedEntry> entries_;
  size_t entry_count_ = 0;  // Those that are not executed yet included.
  Volume volume_;
  consensus::Membership membership_;  // As of the tree's transaction.
  PathCache path_cache_;
  Notifier outcome_delivered_;
  uint64_t offloaded_count_ = 0;

  std::mutex mutex_;
  Mailbox mailbox_;  // Guarded by mutex_.

  // These belong to the executing coroutine while the queue has entries.
  Stage stage_;
  PendingChanges changes_;
  Applier applier_;
  TaskScope tasks_;
};

}  // namespace quorumfs::fs
