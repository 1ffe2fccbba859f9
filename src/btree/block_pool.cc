#include "btree/block_pool.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kRegionSize = 8 * kHugePageSize;

// AddressSanitizer detects a use after free only in memory from its own allocator.
constexpr bool kUsesHeap = __has_feature(address_sanitizer);

}  // namespace

// An odd number of cache lines spreads the first lines of the blocks over all CPU cache sets.
BlockPool::BlockPool(size_t block_size)
    : stride_(align_up(block_size, kCacheLineSize) | kCacheLineSize) {}

void* BlockPool::allocate_block() {
  if (kUsesHeap) return operator new(stride_);
  if (free_blocks_.empty()) add_region();
  void* const block = free_blocks_.back();
  free_blocks_.pop_back();
  return block;
}

void BlockPool::free_block(void* block) {
  kUsesHeap ? operator delete(block) : free_blocks_.push_back(block);
}

void BlockPool::add_region() {
  char* const data = regions_.emplace_back(kRegionSize).data();
  for (size_t count = kRegionSize / stride_; count > 0; --count) {
    free_blocks_.push_back(data + (count - 1) * stride_);
  }
}

}  // namespace quorumfs::btree
