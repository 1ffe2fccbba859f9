// The directory leases of semantics version 1, frozen so that an old log replays to the same
// digest. There, each operation recalls at a fixed point between its checks. From version 2 on, the
// recalling functions do nothing, and check_leases takes their place: add no call of them.
#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs::version1 {

enum class DirectoryChange : uint8_t { entries, binding, removal };

struct PlannedChange {
  Inode& inode;  // Ignored unless it is a directory. Updated if its lease records change.
  DirectoryChange change;
};

// Succeeds if no other session holds a lease that forbids one of `changes`. Otherwise recalls such
// leases and fails with `retry`, which keeps the command's writes: call it before any other write.
Status recall_leases(const OperationContext& context, std::initializer_list<PlannedChange> changes);

// The same for a change of the attributes or data of `file`, which its parent's leases cover.
Status recall_parent_leases(const OperationContext& context, const Inode& file);

// Returns how much of `scope` may be granted on `directory` at `now`.
LeaseScope get_grantable_scope(const Inode& directory, LeaseScope scope, WallTime now);

}  // namespace quorumfs::fs::version1
