#pragma once

#include <bitset>
#include <mutex>

#include "base/units.h"

namespace quorumfs {

// Memory in transparent huge pages, for buffers that hold one whole chunk with its headers. The
// kernel pins and copies those far faster. Thread-safe. See journal/cache-streaming.md.
class HugePagePool {
 public:
  static constexpr size_t kMinSize = kMiB - 64 * kKiB;
  static constexpr size_t kSlotSize = kMiB + 16 * kKiB;
  static constexpr size_t kSlotCount = 40;

  HugePagePool();
  HugePagePool(HugePagePool&&) = delete;
  ~HugePagePool();

  // Returns null if `size` is not in [kMinSize, kSlotSize], or no slot is free.
  char* allocate_slot(size_t size);
  void release_slot(const char* data);
  size_t count_free_slots();
  bool contains_address(const char* address) const;

 private:
  static constexpr size_t kPageSize = 2 * kMiB;
  static constexpr size_t kPageCount = (kSlotCount * kSlotSize + kPageSize - 1) / kPageSize;
  static constexpr size_t kMappedSize = (kPageCount + 1) * kPageSize;  // Leaves room to align.
  static constexpr size_t kMaxUnusedPageCount = 4;  // Further ones are returned to the kernel.

  using PageSet = std::bitset<kPageCount>;
  PageSet find_used_pages() const;

  void* const mapping_;
  char* first_slot_ = nullptr;  // Null if the mapping has failed.
  std::mutex mutex_;
  std::bitset<kSlotCount> used_slots_;
  PageSet resident_pages_;
};

// From now on, Buffer::allocate_aligned first tries a pool that the whole process shares.
void enable_huge_page_buffers();

// Returns that pool, or null.
HugePagePool* find_huge_page_pool();

}  // namespace quorumfs
