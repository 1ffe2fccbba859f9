#pragma once

#include "base/task_scope.h"
#include "btree/record_source.h"
#include "btree/tree.h"
#include "io/volume_history.h"

namespace quorumfs::node {

// Keeps the VolumeHistory of a master or slave equal to the term starts in its tree.
class HistoryTracker {
 public:
  HistoryTracker(Runtime& runtime, btree::Tree& tree, VolumeHistory& history);

  // Call it after each resync.
  void reload_history();

  // Call it after the tree has applied `changes`.
  void record_transaction(const btree::ChangeSet& changes);

 private:
  Task<> load_history();
  Status read_history(btree::RecordSource& source);

  Runtime& runtime_;
  btree::Tree& tree_;
  VolumeHistory& history_;
  bool is_loaded_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
