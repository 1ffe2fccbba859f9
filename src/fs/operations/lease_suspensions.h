// After a recall, the leases that the change conflicts with are not granted for a while. That keeps
// new holders from starving the writer, and bounds the recalls in a contended directory. See
// journal/subtree-leases.md.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// Records that `author` waits to make a change that conflicts with `first_scope` on `directory`,
// and with each wider scope.
void suspend_grants(Transaction& transaction, SessionId author, InodeId directory,
                    LeaseScope first_scope);

// Returns the widest scope up to `scope` that is not suspended for `session`.
LeaseScope find_unsuspended_scope(Transaction& transaction, SessionId session, InodeId directory,
                                  LeaseScope scope);

// Call it when the record of `directory` is deleted.
void erase_suspensions(Transaction& transaction, InodeId directory);

}  // namespace quorumfs::fs
