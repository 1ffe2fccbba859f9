// The leases of protocol/exclusive_lease.h. Each is a subtree lease on an exclusive ID, with no
// limit on the depth. lease_check.h enforces them.
#pragma once

#include <span>

#include "fs/operations/operations.h"

namespace quorumfs::fs {

// True if a session may hold the exclusive lease on `directory`. The lease may be void.
bool has_exclusive_lease(Reader& reader, InodeId directory);
bool holds_exclusive_lease(Reader& reader, SessionId session, InodeId directory);

// Returns each directory with such a lease at or above the changes of the current command.
std::vector<InodeId> list_changed_subtrees(Transaction& transaction);

// Returns the result of an operation that `reserves_inodes` or not, for the holder of `roots`.
OperationResult describe_subtrees(const OperationContext& context, std::span<const InodeId> roots,
                                  bool reserves_inodes);

}  // namespace quorumfs::fs
