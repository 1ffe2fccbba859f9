#pragma once

#include <cstddef>
#include <cstdint>

namespace quorumfs::client {

// Up to this size, a client may read a directory's listing at once and keep it.
constexpr size_t kMaxWholeListingEntryCount = 32768;

// Returns the size of a directory that has `entry_count` entries below `end_offset`. The offsets
// are hashes, which are spread evenly below 2^63.
inline double estimate_entry_count(size_t entry_count, uint64_t end_offset) {
  return static_cast<double>(entry_count) * 0x1p63 / static_cast<double>(end_offset);
}

}  // namespace quorumfs::client
