#include "base/buffer.h"

#include <algorithm>
#include <new>

#include "base/huge_page_pool.h"

namespace quorumfs {

Buffer Buffer::allocate(size_t size) {
  // Blocks and chunks have sizes that are powers of two. With the reference count in the same
  // allocation, they would get the allocator's next size class, which is a quarter larger.
  constexpr size_t kMinSeparateSize = 16 * kKiB;
  if (size >= kMinSeparateSize) return {std::make_unique_for_overwrite<char[]>(size), size};
  return {std::make_shared_for_overwrite<char[]>(size), size};
}

Buffer Buffer::allocate_aligned(size_t size) {
  HugePagePool* pool = find_huge_page_pool();
  if (char* slot = pool != nullptr ? pool->allocate_slot(size) : nullptr) {
    return {std::shared_ptr<char[]>(slot, [pool](char* data) { pool->release_slot(data); }), size};
  }
  static constexpr std::align_val_t kAlignment{kDiskBlockSize};
  return {std::shared_ptr<char[]>(static_cast<char*>(operator new(size, kAlignment)),
                                  [](char* data) { operator delete(data, kAlignment); }),
          size};
}

Buffer Buffer::copy_from(std::string_view bytes) {
  if (bytes.empty()) return {};
  Buffer buffer = allocate(bytes.size());
  bytes.copy(buffer.mutable_data(), bytes.size());
  return buffer;
}

size_t get_total_size(const BufferChain& chain) {
  size_t size = 0;
  for (const Buffer& piece : chain) size += piece.size();
  return size;
}

Buffer flatten_chain(const BufferChain& chain) {
  if (chain.size() == 1) return chain.front();
  Buffer buffer = Buffer::allocate(get_total_size(chain));
  char* output = buffer.mutable_data();
  for (const Buffer& piece : chain) output = std::copy_n(piece.data(), piece.size(), output);
  return buffer;
}

}  // namespace quorumfs
