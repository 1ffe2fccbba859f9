// The Replacements of a file that a holder of a contents lease has yet to confirm.
#pragma once

#include "fs/operations/transaction.h"
#include "protocol/replacement.h"

namespace quorumfs::fs {

constexpr size_t kMaxReplacementCount = 128;  // Of one file. Beyond it, the oldest are joined.

// Returns them in the order of their changes. Confirmed ones remain until the next change.
std::vector<Replacement> read_replacements(Reader& reader, InodeId file);

// Does nothing unless a session other than `author` holds a contents lease on `file`.
void add_replacement(Transaction& transaction, SessionId author, InodeId file, uint64_t begin,
                     uint64_t end);

// Call it when a contents lease on `file` has ended.
void remove_unleased_replacements(Transaction& transaction, InodeId file);

}  // namespace quorumfs::fs
