#include "btree/huge_page_region.h"

#include <sys/mman.h>

#include "base/assert.h"

namespace quorumfs::btree {

HugePageRegion::HugePageRegion(size_t size) {
  size = align_up(size, kHugePageSize);
  size_t mapping_size = size + kHugePageSize;  // mmap guarantees no huge page alignment.
  void* address =
      mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  QFS_ASSERT(address != MAP_FAILED, "out of memory: size={}", mapping_size);
  mapping_ = {address, Unmapper{mapping_size}};
  data_ = static_cast<char*>(std::align(kHugePageSize, size, address, mapping_size));
  std::ignore = madvise(data_, size, MADV_HUGEPAGE);  // A failure costs only speed.
}

void HugePageRegion::Unmapper::operator()(void* address) const { munmap(address, size); }

}  // namespace quorumfs::btree
