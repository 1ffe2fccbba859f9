#include "support/sparse_bytes.h"

#include <algorithm>
#include <cstring>

namespace quorumfs {
namespace {

constexpr std::array<char, kDiskBlockSize> kZeroBlock{};

// Calls visitor(block, offset in the block, offset in the range, size) for each allocated block
// that overlaps the range.
template <typename Blocks, typename Visitor>
void visit_blocks(Blocks& blocks, uint64_t offset, uint64_t size, Visitor visitor) {
  for (auto entry = blocks.lower_bound(align_down(offset, kDiskBlockSize));
       entry != blocks.end() && entry->first < offset + size; ++entry) {
    const uint64_t begin = std::max(offset, entry->first);
    const uint64_t end = std::min(offset + size, entry->first + kDiskBlockSize);
    visitor(entry->second, begin - entry->first, begin - offset, end - begin);
  }
}

}  // namespace

uint64_t SparseBytes::get_unallocated_size(uint64_t offset, uint64_t size) const {
  uint64_t unallocated_size =
      align_up(offset + size, kDiskBlockSize) - align_down(offset, kDiskBlockSize);
  visit_blocks(blocks_, offset, size, [&](const auto&...) { unallocated_size -= kDiskBlockSize; });
  return unallocated_size;
}

std::optional<uint64_t> SparseBytes::draw_data_offset(Random& random) const {
  std::vector<uint64_t> offsets;
  for (const auto& [offset, block] : blocks_) {
    if (block != nullptr) offsets.push_back(offset);
  }
  if (offsets.empty()) return std::nullopt;
  const uint64_t offset = offsets[random.draw_index(offsets.size())];
  return offset + random.draw_index(std::min(kDiskBlockSize, size_ - offset));
}

Buffer SparseBytes::read(uint64_t offset, uint64_t size) const {
  if (offset >= size_) return {};
  Buffer buffer = Buffer::allocate_aligned(std::min(size, size_ - offset));
  std::memset(buffer.mutable_data(), 0, buffer.size());
  visit_blocks(blocks_, offset, buffer.size(),
               [&](const auto& block, size_t block_offset, size_t range_offset, size_t count) {
                 if (block == nullptr) return;
                 std::memcpy(buffer.mutable_data() + range_offset, block->data() + block_offset,
                             count);
               });
  return buffer;
}

void SparseBytes::write(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t block_offset = offset % kDiskBlockSize;
    const size_t count = std::min(bytes.size(), kDiskBlockSize - block_offset);
    std::shared_ptr<Block>& block = blocks_[offset - block_offset];
    if (block != nullptr || std::memcmp(bytes.data(), kZeroBlock.data(), count) != 0) {
      bytes.copy(get_writable_data(block) + block_offset, count);
    }
    bytes.remove_prefix(count);
    offset += count;
    size_ = std::max(size_, offset);
  }
}

void SparseBytes::punch_hole(uint64_t offset, uint64_t size) {
  const uint64_t begin = align_up(offset, kDiskBlockSize);
  const uint64_t end = align_down(offset + size, kDiskBlockSize);
  if (begin < end) blocks_.erase(blocks_.lower_bound(begin), blocks_.lower_bound(end));
  visit_blocks(blocks_, offset, size, [](auto& block, size_t block_offset, size_t, size_t count) {
    std::memset(get_writable_data(block) + block_offset, 0, count);
  });
}

void SparseBytes::truncate(uint64_t size) {
  if (size < size_) punch_hole(size, align_up(size_, kDiskBlockSize) - size);
  size_ = size;
}

char* SparseBytes::get_writable_data(std::shared_ptr<Block>& block) {
  if (block.use_count() != 1) block = std::make_shared<Block>(block ? *block : kZeroBlock);
  return block->data();
}

}  // namespace quorumfs
