// Advisory locks. Those of a session that has ended are void, even before they are removed.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// Returns a lock on `inode` that prevents `session` from taking `lock`. An earlier waiter that no
// held lock blocks counts as holding its lock, so that it cannot starve.
std::optional<FileLock> find_conflicting_lock(Reader& reader, InodeId inode, SessionId session,
                                              const FileLock& lock);

// Removes a bounded number of the locks of `session`. Returns whether none is left.
bool remove_session_locks(Transaction& transaction, SessionId session);

}  // namespace quorumfs::fs
