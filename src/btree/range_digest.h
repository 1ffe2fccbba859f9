// Locates the difference between two trees at one txid: one side splits a range, the other computes
// its own digest of each part, and both continue with the parts that differ.
#pragma once

#include "btree/tree.h"

namespace quorumfs::btree {

struct RangeDigest {
  KeyRange range;
  Digest digest;
};

// Returns the sum of the record hashes in `range`. Reads two root-to-leaf paths.
Task<Result<Digest>> compute_range_digest(Tree& tree, PinnedRoot root, KeyRange range);

// Partitions `range` at the child bounds of the highest page that divides it. Returns one part if
// the range lies within one leaf.
Task<Result<std::vector<RangeDigest>>> split_range(Tree& tree, PinnedRoot root, KeyRange range);

}  // namespace quorumfs::btree
