// The Replacements of a file that a holder of a contents lease has yet to confirm.
//
// A session whose lease was revoked may still have dirty pages. So a second list keeps all changes
// until that session has ended, or has had time to write its pages back.
#pragma once

#include "fs/operations/transaction.h"
#include "protocol/replacement.h"

namespace quorumfs::fs {

constexpr size_t kMaxReplacementCount = 128;  // Of one file. Beyond it, the oldest are joined.
// For how many renewals of its session a revoked lease keeps the second list: about 20 s or more.
constexpr uint64_t kRevokedLeaseRenewalCount = 64;

// Returns them in the order of their changes. Confirmed ones remain until the next change.
std::vector<Replacement> read_replacements(Reader& reader, InodeId file);
std::vector<Replacement> read_revoked_replacements(Reader& reader, InodeId file);

// Does nothing unless a session other than `author` holds a contents lease on `file`, or the file
// has a revoked holder.
void add_replacement(Transaction& transaction, SessionId author, InodeId file, uint64_t begin,
                     uint64_t end);

// Call it when a contents lease on `file` has ended.
void remove_unleased_replacements(Transaction& transaction, InodeId file);

// Call it before a void contents lease on `file` is removed.
void add_revoked_holder(Transaction& transaction, InodeId file, SessionId session);

// True if `remove_revoked_holders` has work for `session`.
bool has_expired_revoked_holder(Reader& reader, SessionId session);

// Removes a bounded number of those of `session` that have expired. Returns whether none is left.
bool remove_revoked_holders(Transaction& transaction, SessionId session);

}  // namespace quorumfs::fs
