#include "replication/matching/anchors.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"

namespace quorumfs::replication {
namespace {

constexpr int16_t kAnchorThreshold = INT16_MIN + 16;  // One hash in 4,096 is below it.
constexpr size_t kGroupSize = 128;
constexpr uint64_t kIndexedRatio = 16;
constexpr size_t kMaxIndexedCount = 48;

// Unlike a rolling hash, it does not depend on the previous offset, so SSE2 and NEON compute eight
// at once.
int16_t hash_offset(const char* bytes) {
  uint16_t first = 0;
  uint16_t second = 0;
  std::memcpy(&first, bytes, sizeof first);
  std::memcpy(&second, bytes + 11, sizeof second);
  return static_cast<int16_t>(first * 0x9e37U + second * 0x6c8dU);
}

// The compiler vectorizes this loop.
bool has_anchor(const char* group) {
  int16_t minimum = INT16_MAX;
  for (size_t parity = 0; parity < 2; ++parity) {
#pragma clang loop unroll(disable)
    for (size_t index = 0; index < kGroupSize / 2; ++index) {
      const int16_t hash = hash_offset(group + parity + 2 * index);
      minimum = hash < minimum ? hash : minimum;
    }
  }
  return minimum < kAnchorThreshold;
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
    while (hash_offset(bytes.data() + offset) >= kAnchorThreshold) ++offset;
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
