#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace quorumfs::btree {

// Returns the first kMaxSize of `bytes`, zero-padded, as the high bytes of a big-endian number.
// Such numbers sort like the keys.
template <size_t kMaxSize>
uint64_t load_leading_bytes(std::string_view bytes) {
  static_assert(kMaxSize <= sizeof(uint64_t));
  const auto load_four_bytes = [&](size_t offset) -> uint64_t {
    uint32_t value = 0;
    std::memcpy(&value, bytes.data() + offset, sizeof value);
    return __builtin_bswap32(value);
  };
  const size_t size = std::min(bytes.size(), kMaxSize);
  // The two loads may overlap.
  if (size >= 4) return load_four_bytes(0) << 32 | load_four_bytes(size - 4) << (64 - 8 * size);
  uint64_t value = 0;
  for (size_t index = 0; index < size; ++index) {
    value |= uint64_t{static_cast<uint8_t>(bytes[index])} << (56 - 8 * index);
  }
  return value;
}

// Returns `left <=> right`. Keys are so short that the call of memcmp would cost more than the
// comparison: see journal/btree-page-layout.md.
inline std::strong_ordering compare_keys(std::string_view left, std::string_view right) {
  const size_t common_size = std::min(left.size(), right.size());
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= common_size; offset += sizeof(uint64_t)) {
    uint64_t left_word = 0;
    uint64_t right_word = 0;
    std::memcpy(&left_word, left.data() + offset, sizeof left_word);
    std::memcpy(&right_word, right.data() + offset, sizeof right_word);
    if (left_word != right_word) {
      return __builtin_bswap64(left_word) <=> __builtin_bswap64(right_word);
    }
  }
  for (; offset < common_size; ++offset) {
    const auto order = static_cast<uint8_t>(left[offset]) <=> static_cast<uint8_t>(right[offset]);
    if (order != 0) return order;
  }
  return left.size() <=> right.size();
}

}  // namespace quorumfs::btree
