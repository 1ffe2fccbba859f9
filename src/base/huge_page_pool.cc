#include "base/huge_page_pool.h"

#include <sys/mman.h>

#include <atomic>
#include <bit>

namespace quorumfs {
namespace {

std::atomic<HugePagePool*> shared_pool;

}  // namespace

HugePagePool::HugePagePool()
    : mapping_(
          mmap(nullptr, kMappedSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  if (mapping_ == MAP_FAILED) return;
  madvise(mapping_, kMappedSize, MADV_HUGEPAGE);  // After a failure, the pages are ordinary ones.
  const auto address = reinterpret_cast<uintptr_t>(mapping_);
  first_slot_ = static_cast<char*>(mapping_) + (align_up(address, kPageSize) - address);
}

HugePagePool::~HugePagePool() {
  if (first_slot_ != nullptr) munmap(mapping_, kMappedSize);
}

char* HugePagePool::allocate_slot(size_t size) {
  if (size < kMinSize || size > kSlotSize || first_slot_ == nullptr) return nullptr;
  const std::lock_guard lock(mutex_);
  if (used_slots_.all()) return nullptr;
  const size_t index = std::countr_one(used_slots_.to_ullong());
  used_slots_.set(index);
  resident_pages_ |= find_used_pages();
  return first_slot_ + index * kSlotSize;
}

void HugePagePool::release_slot(const char* data) {
  const std::lock_guard lock(mutex_);
  used_slots_.reset((data - first_slot_) / kSlotSize);
  PageSet unused_pages = resident_pages_ & ~find_used_pages();
  for (size_t index = kPageCount - 1; unused_pages.count() > kMaxUnusedPageCount; --index) {
    if (!unused_pages.test(index)) continue;
    madvise(first_slot_ + index * kPageSize, kPageSize, MADV_DONTNEED);
    unused_pages.reset(index);
    resident_pages_.reset(index);
  }
}

size_t HugePagePool::count_free_slots() {
  const std::lock_guard lock(mutex_);
  return kSlotCount - used_slots_.count();
}

bool HugePagePool::contains_address(const char* address) const {
  const uintptr_t offset =
      reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(first_slot_);
  return first_slot_ != nullptr && offset < kSlotCount * kSlotSize;
}

HugePagePool::PageSet HugePagePool::find_used_pages() const {
  PageSet pages;
  for (size_t index = 0; index < kSlotCount; ++index) {
    if (!used_slots_.test(index)) continue;
    pages.set(index * kSlotSize / kPageSize).set(((index + 1) * kSlotSize - 1) / kPageSize);
  }
  return pages;
}

void enable_huge_page_buffers() {
  static auto* const pool = new HugePagePool();  // Buffers may outlive the static objects.
  shared_pool = pool;
}

HugePagePool* find_huge_page_pool() { return shared_pool; }

}  // namespace quorumfs
