#pragma once

#include "btree/tree.h"

namespace quorumfs::btree {

struct VerifyReport {
  uint64_t page_count = 0;
  uint64_t byte_count = 0;
  uint64_t repaired_page_count = 0;  // Rewritten from memory. Includes superblocks and manifests.
  uint64_t damaged_page_count = 0;   // They need another copy: see page_repair.h.
};

// Reads every page of the live tree, the snapshots, the pinned roots and the last checkpoint from
// disk, each once, while the tree keeps serving.
Task<Result<VerifyReport>> verify_tree(Tree& tree);

}  // namespace quorumfs::btree
