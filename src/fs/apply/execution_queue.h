#pragma once

#include <deque>

#include "fs/apply/applier.h"
#include "fs/apply/pending_changes.h"

namespace quorumfs::fs {

// Executes log entries ahead of the tree, and keeps their effects until the tree takes them. Only
// later executions see those effects, so an entry may be executed before it is committed.
class ExecutionQueue {
 public:
  ExecutionQueue(Runtime& runtime, SourceOpener open_tree);

  // See Applier::load_applied_state. The queue must be empty.
  Task<Result<consensus::AppliedState>> load_applied_state();

  // False while the queue is full, or holds a snapshot: commands read those from the tree.
  bool can_execute_entry() const;

  // Executes the entry after the newest one in the queue, or else after the tree's. The tree may
  // take entries meanwhile. Fails as Applier::apply_entry does.
  Task<Status> execute_entry(const consensus::LogEntry& entry);

  // Requires that the queue holds the entry.
  AppliedEntry& get_effects(const consensus::LogPosition& position);

  // Removes the oldest entry. Call it as soon as the tree holds it.
  AppliedEntry take_oldest_effects();

  // Empties the queue. No execution may be in progress.
  void discard_entries();

  // As of the tree's transaction.
  const Volume& get_volume() const { return volume_; }

  // As of the newest entry in the queue.
  const consensus::Membership& get_newest_membership() const;

  PathCache& get_path_cache() { return applier_.get_path_cache(); }

 private:
  struct ExecutedEntry {
    AppliedEntry effects;
    Volume volume;
    std::optional<consensus::Membership> membership;
  };

  const SourceOpener open_tree_;
  std::deque<ExecutedEntry> entries_;
  PendingChanges changes_;
  Applier applier_;
  Volume volume_;
  consensus::Membership membership_;  // As of the tree's transaction.
};

}  // namespace quorumfs::fs
