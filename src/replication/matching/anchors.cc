#include "replication/matching/anchors.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/checksum.h"

namespace quorumfs::replication {
namespace {

constexpr int16_t kAnchorThreshold = INT16_MIN + 16;  // One hash in 4,096 is below it.
constexpr size_t kGroupSize = 128;
constexpr uint64_t kIndexedRatio = 16;
constexpr size_t kMaxIndexedCount = 48;

using Words [[gnu::vector_size(16)]] = uint16_t;

// Unlike a rolling hash, it does not depend on the previous offset. So with `Words`, SSE2 and NEON
// compute it for eight offsets at once, two bytes apart.
template <typename T>
T hash_offset(const char* bytes) {
  T first{};
  T second{};
  std::memcpy(&first, bytes, sizeof first);
  std::memcpy(&second, bytes + 11, sizeof second);
  if constexpr (std::is_integral_v<T>) {
    return first * 0x9e37U + second * 0x6c8dU;
  } else {
    return first * uint16_t{0x9e37} + second * uint16_t{0x6c8d};
  }
}

bool has_anchor(const char* group) {
  using Hashes [[gnu::vector_size(16)]] = int16_t;
  Hashes minimum{};
#pragma unroll
  for (size_t offset = 0; offset < kGroupSize; offset += sizeof(Words)) {
    const auto even = std::bit_cast<Hashes>(hash_offset<Words>(group + offset));
    const auto odd = std::bit_cast<Hashes>(hash_offset<Words>(group + offset + 1));
    minimum = __builtin_elementwise_min(minimum, __builtin_elementwise_min(even, odd));
  }
  return __builtin_reduce_min(minimum) < kAnchorThreshold;
}

}  // namespace

std::vector<fs::Anchor> find_anchors(std::string_view bytes, uint64_t salt) {
  std::vector<fs::Anchor> anchors;
  const auto add_anchor = [&](size_t offset) {
    anchors.push_back(
        {static_cast<uint32_t>(offset), compute_checksum(bytes.substr(offset, kAnchorSize), salt)});
  };
  if (bytes.size() >= kAnchorSize) add_anchor(0);
  for (size_t offset = 1; offset + kGroupSize + kAnchorSize <= bytes.size();) {
    if (!has_anchor(bytes.data() + offset)) {
      offset += kGroupSize;
      continue;
    }
    while (static_cast<int16_t>(hash_offset<uint16_t>(bytes.data() + offset)) >= kAnchorThreshold)
      ++offset;
    add_anchor(offset);
    offset += kAnchorSize;
  }
  return anchors;
}

std::vector<fs::Anchor> select_indexed_anchors(std::span<const fs::Anchor> anchors,
                                               bool starts_file) {
  std::vector<fs::Anchor> selected;
  for (const auto [offset, hash] : anchors) {
    const uint64_t fingerprint = hash >> (64 - kFingerprintBitCount);
    const bool is_indexed = offset == 0 ? starts_file : hash % kIndexedRatio == 0;
    if (is_indexed && selected.size() < kMaxIndexedCount &&
        std::ranges::count(selected, fingerprint, &fs::Anchor::fingerprint) == 0) {
      selected.push_back({offset, fingerprint});
    }
  }
  return selected;
}

}  // namespace quorumfs::replication
