#pragma once

#include <deque>
#include <vector>

#include "btree/huge_page_region.h"
#include "io/runtime.h"

namespace quorumfs::btree {

constexpr size_t kCacheLineSize = 64;

// Allocates memory blocks of one size from huge pages. Freed blocks are reused and never returned
// to the kernel, so a steady load causes no page fault. One fault can take milliseconds in a
// virtual machine, so a growing pool has its next regions faulted in by worker threads.
class BlockPool {
 public:
  BlockPool(Runtime& runtime, size_t block_size);

  void* allocate_block();
  void free_block(void* block);

 private:
  struct SpareRegion {
    std::shared_ptr<HugePageRegion> region;
    Future<bool> populated;
  };

  void add_region();
  std::shared_ptr<HugePageRegion> take_region();
  void add_spare_region();

  Runtime& runtime_;
  const size_t stride_;
  std::vector<std::shared_ptr<HugePageRegion>> regions_;
  std::deque<SpareRegion> spare_regions_;
  std::vector<void*> free_blocks_;
};

}  // namespace quorumfs::btree
