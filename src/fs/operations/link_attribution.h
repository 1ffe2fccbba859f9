// A change of a file raises the last_change_txid above each of its links. One command cannot visit
// thousands of links, so for such a file it stores a pending change, which follow-up work then
// attributes to the directories. Queries add what is still pending.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// Accounts for a change of `file` above its secondary links.
void attribute_change_to_links(Transaction& transaction, const Inode& file);

// One step of JobKind::attribute_change. Returns whether the job is finished.
bool continue_attribution(Transaction& transaction, InodeId file);

// Like compute_exact_totals, with the pending changes. While those have too many links for one
// query, the last of them counts for every directory.
Result<Totals> compute_attributed_totals(Reader& reader, InodeId directory);

}  // namespace quorumfs::fs
