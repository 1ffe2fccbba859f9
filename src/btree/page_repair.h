// Repairs single pages in place. The parent of a leaf holds its key range and its digest, so the
// records of a damaged leaf can be taken from any tree that has the same ones in that range.
#pragma once

#include "btree/diff.h"
#include "btree/tree.h"

namespace quorumfs::btree {

// Identifies records independently of the pages that hold them.
struct RangeVersion {
  KeyRange range;
  Digest digest;
  Txid txid = 0;  // Of one root that has these records.
};

struct DamagedPage {
  PagePointer pointer;
  Error error;                       // io_error if the disk returned no bytes.
  std::optional<RangeVersion> leaf;  // Unset for a root, an interior page, or a released one.
};

struct TreeDamage {
  std::vector<DamagedPage> pages;
  std::vector<PinnedRoot> roots;  // They keep `pages` allocated.
};

// The pages whose read has failed, and that have not been read, restored or freed since.
size_t count_failed_pages(Tree& tree);

// The failed reads since the tree was opened.
uint64_t count_page_failures(Tree& tree);

// Notified when the read of another page fails.
Notifier& get_page_failure_notifier(Tree& tree);

// Reads the failed pages again, and returns those that are still damaged.
Task<TreeDamage> find_damaged_pages(Tree& tree);

// Returns the records of `version`, which must fit in a page, from a root of `tree`. Fails with
// not_found if they have been replaced, with `unavailable` if the tree is behind them, and with
// `corruption` if they are damaged here too.
Task<Result<std::vector<DiffRecord>>> read_range_version(Tree& tree, RangeVersion version);

// Rewrites the leaf `page` of a TreeDamage that still exists. Fails unless `records` are exactly
// those of the leaf. The result is durable after flush_restored_leaves.
Status restore_leaf(Tree& tree, const DamagedPage& page, std::span<const DiffRecord> records);
Task<> flush_restored_leaves(Tree& tree);

}  // namespace quorumfs::btree
