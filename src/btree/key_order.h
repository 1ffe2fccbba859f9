#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace quorumfs::btree {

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
