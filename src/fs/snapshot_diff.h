#pragma once

#include "btree/tree.h"
#include "protocol/queries.h"

namespace quorumfs::fs {

// Answers `query` for the snapshot at `target_txid`, with bounded work and memory. It keeps no
// state between pages and checks no permission. Fails with txid_not_covered if a snapshot does not
// exist. See journal/snapshot-diff.md.
Task<Result<ChangePage>> list_changes(Runtime& runtime, btree::Tree& tree, Txid target_txid,
                                      const query::ListChanges& query);

}  // namespace quorumfs::fs
