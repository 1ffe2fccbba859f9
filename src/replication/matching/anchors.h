// Anchors are at offsets that depend only on the nearby bytes, so equal data has equal anchors
// however it is shifted or divided into writes. Both functions are thread-safe.
#pragma once

#include <span>
#include <string_view>

#include "fs/schema/anchor.h"

namespace quorumfs::replication {

constexpr size_t kAnchorSize = 512;  // The bytes that a fingerprint covers.
constexpr int kFingerprintBitCount = 40;

// Returns about one anchor for each 4 KiB, in ascending order. The first is at offset 0.
// Fingerprints with different salts are unrelated.
std::vector<fs::Anchor> find_anchors(std::string_view bytes, uint64_t salt);

// Returns those of a write's `anchors` that belong in the AnchorIndex: about one for each 64 KiB,
// and the one at the start of a file. Their fingerprints have kFingerprintBitCount bits.
std::vector<fs::Anchor> select_indexed_anchors(std::span<const fs::Anchor> anchors,
                                               bool starts_file);

}  // namespace quorumfs::replication
