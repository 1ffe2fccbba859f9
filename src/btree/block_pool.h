#pragma once

#include <vector>

#include "btree/huge_page_region.h"

namespace quorumfs::btree {

constexpr size_t kCacheLineSize = 64;

// Allocates memory blocks of one size from huge pages. Freed blocks are reused and never returned
// to the kernel, so a steady load causes no page fault.
class BlockPool {
 public:
  explicit BlockPool(size_t block_size);

  void* allocate_block();
  void free_block(void* block);

 private:
  void add_region();

  const size_t stride_;
  std::vector<HugePageRegion> regions_;
  std::vector<void*> free_blocks_;
};

}  // namespace quorumfs::btree
