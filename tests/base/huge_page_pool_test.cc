#include "base/huge_page_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

namespace quorumfs {
namespace {

constexpr size_t kSlotSize = HugePagePool::kSlotSize;

size_t get_resident_size(char* first_slot) {
  const size_t size = HugePagePool::kSlotCount * kSlotSize;
  std::vector<unsigned char> pages(size / getpagesize() + 1);
  EXPECT_EQ(mincore(first_slot, size, pages.data()), 0);
  return std::ranges::count(pages, 1) * getpagesize();
}

TEST(HugePagePoolTest, RefusesOtherSizes) {
  HugePagePool pool;
  EXPECT_EQ(pool.allocate_slot(HugePagePool::kMinSize - 1), nullptr);
  EXPECT_EQ(pool.allocate_slot(kSlotSize + 1), nullptr);
}

TEST(HugePagePoolTest, ReturnsOnlyUnusedPagesToTheKernel) {
  HugePagePool pool;
  std::vector<char*> slots;
  while (char* slot = pool.allocate_slot(kSlotSize)) {
    slots.push_back(slot);
    std::fill_n(slot, kSlotSize, static_cast<char>(slots.size()));
  }
  ASSERT_EQ(slots.size(), HugePagePool::kSlotCount);
  for (size_t step = 0; step < slots.size(); ++step) {
    const size_t index = step * 7 % slots.size();
    EXPECT_EQ(std::count(slots[index], slots[index] + kSlotSize, static_cast<char>(index + 1)),
              kSlotSize);
    pool.release_slot(slots[index]);
  }
  EXPECT_LE(get_resident_size(slots.front()), 8 * kMiB);
}

}  // namespace
}  // namespace quorumfs
