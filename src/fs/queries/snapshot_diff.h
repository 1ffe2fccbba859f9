#pragma once

#include "fs/queries/changed_file.h"
#include "fs/queries/past_root.h"
#include "protocol/queries.h"

namespace quorumfs::fs {

// Answers `query` with bounded work and memory. `base` is the root at query.base_txid, or null if
// that is zero or the query is approximate. It needs no state between pages and checks no
// permission. See journal/snapshot-diff.md.
Task<Result<ChangePage>> list_changes(Runtime& runtime, btree::Tree& tree, const PastRoot* base,
                                      btree::PinnedRoot target, const query::ListChanges& query,
                                      ChangedFileCache& cache);

// Returns true if `target` alone proves that `query` selects no change.
Task<Result<bool>> is_path_unchanged(btree::Tree& tree, btree::PinnedRoot target,
                                     const query::ListChanges& query);

}  // namespace quorumfs::fs
