// The grant of leases on directories and files. lease_check.h enforces them.
#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs {

bool accepts_more_leases(const Session& session);

// The name of a directory is shown only to a credential that may search it, as in ListPositions.
std::optional<Location> find_binding_entry(const OperationContext& context, const Inode& directory);

// Grants as much of `scope` as is possible now. Returns it with the attributes of `inode`.
MutationResult grant_lease(const OperationContext& context, const Inode& inode, LeaseScope scope);

}  // namespace quorumfs::fs
