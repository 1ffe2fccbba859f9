// Lets a command change only the inodes that it has claimed. See journal/claims-and-windows.md.
#pragma once

#include "fs/operations/transaction.h"
#include "fs/schema/command.h"

namespace quorumfs::fs {

// Runs after an operation has succeeded. Unless each changed inode has a claim with a txid up to
// `ready_txid`, it rolls the command back, writes the missing claims, and fails with `retry`.
// Otherwise it sets `result.owned_changes`. It does nothing while no node grants windows.
Status check_claims(Transaction& transaction, SessionId author, Txid ready_txid,
                    MutationResult& result);

// Examines the contended claims or the next kClaimsPerRelease, and releases the idle ones.
constexpr uint64_t kClaimsPerRelease = 1024;
void release_idle_claims(Transaction& transaction, const ReleaseClaims& release);

void update_window_node(Transaction& transaction, const UpdateWindowNode& update);

}  // namespace quorumfs::fs
