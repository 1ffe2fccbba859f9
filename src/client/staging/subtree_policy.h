#pragma once

#include <absl/container/flat_hash_set.h>

#include "protocol/operations.h"

namespace quorumfs::client {

// Decides which directories a StagingClient leases: one that it has created, at the first new name
// in it, and any in which it keeps removing files. It does no I/O.
class SubtreePolicy {
 public:
  // Returns the directory to lease before `change`, whose first location is in `base`, or zero. It
  // may be an ancestor of `base`, or by mistake none.
  InodeId select_root(const Operation& change, InodeId base, MonotonicTime now);

  // True for a directory that this client has created and used within the last minutes.
  bool is_own_directory(InodeId directory, MonotonicTime now);
  void record_own_directory(InodeId directory, MonotonicTime now);

  // Call the first for each removal, and the second if the masters have run it for a directory.
  void record_removal(MonotonicTime now);
  void record_removed_directory(InodeId parent) { removal_parent_ = parent; }

  // Call it for a lease that was refused, or has been disturbed after `change_count` changes.
  void record_disturbance(uint64_t change_count, MonotonicTime now);

 private:
  void age_directories(MonotonicTime now);

  absl::flat_hash_set<InodeId> own_directories_;
  absl::flat_hash_set<InodeId> older_own_directories_;
  MonotonicTime aging_time_;

  uint64_t removal_count_ = 0;  // Without a pause.
  MonotonicTime removal_time_;
  InodeId removal_parent_{};

  uint64_t penalty_ = 0;
  uint64_t remaining_skip_count_ = 0;
  MonotonicTime penalty_time_;
};

}  // namespace quorumfs::client
