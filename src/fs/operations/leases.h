// The grant of leases on directories and files. lease_check.h enforces them.
#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs {

// Grants as much of `scope` as is possible now. Returns it with the attributes of `inode`.
MutationResult grant_lease(const OperationContext& context, const Inode& inode, LeaseScope scope);

}  // namespace quorumfs::fs
