// The one check of leases. An operation changes the tree without regard to them, the functions that
// it uses note each NotedChange in the Transaction, and this check then decides whether that
// stands.
#pragma once

#include "fs/operations/operations.h"

namespace quorumfs::fs {

// If the command's changes conflict with a lease of another session than `author`, rolls the
// command back, recalls such leases and fails with `retry`, which keeps those writes. Otherwise
// recalls the leases on contents and positions, and returns `result` with needs_confirmations and
// leased_directories. Unless the command `is_batch`, the author's own exclusive leases conflict
// too.
OperationResult check_leases(Transaction& transaction, SessionId author, MutationResult result = {},
                             bool is_batch = false);

}  // namespace quorumfs::fs
