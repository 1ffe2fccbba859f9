#include "btree/block_pool.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kRegionSize = 4 * kHugePageSize;
constexpr size_t kMaxSpareRegionCount = 8;
constexpr size_t kBasePageSize = 4 * kKiB;

// AddressSanitizer detects a use after free only in memory from its own allocator.
constexpr bool kUsesHeap = __has_feature(address_sanitizer);

}  // namespace

// An odd number of cache lines spreads the first lines of the blocks over all CPU cache sets.
BlockPool::BlockPool(Runtime& runtime, size_t block_size)
    : runtime_(runtime), stride_(align_up(block_size, kCacheLineSize) | kCacheLineSize) {}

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
  char* const data = regions_.emplace_back(take_region())->data();
  for (size_t count = kRegionSize / stride_; count > 0; --count) {
    free_blocks_.push_back(data + (count - 1) * stride_);
  }
  while (spare_regions_.size() < std::min(regions_.size() - 1, kMaxSpareRegionCount)) {
    add_spare_region();
  }
}

std::shared_ptr<HugePageRegion> BlockPool::take_region() {
  if (spare_regions_.empty() || !spare_regions_.front().populated.is_ready()) {
    return std::make_shared<HugePageRegion>(kRegionSize);
  }
  std::shared_ptr<HugePageRegion> region = std::move(spare_regions_.front().region);
  spare_regions_.pop_front();
  return region;
}

void BlockPool::add_spare_region() {
  const auto region = std::make_shared<HugePageRegion>(kRegionSize);
  // Not MADV_POPULATE_WRITE, which blocks mmap calls of other threads for its whole duration.
  const auto populate_region = [region] {
    for (size_t offset = 0; offset < kRegionSize; offset += kBasePageSize) {
      region->data()[offset] = 0;
    }
    return true;
  };
  spare_regions_.push_back({region, runtime_.offload(populate_region)});
}

}  // namespace quorumfs::btree
