// A directory is a hash table in key order. A name hash has 36 bits from the case-folded name, so
// that all spellings are adjacent, then 24 from the exact name, so that they do not collide. One
// record holds the names with equal hashes. An entry's offset is its hash and its slot there.
#pragma once

#include "fs/schema/records.h"

namespace quorumfs::fs {

constexpr int kFoldedHashBits = 36;
constexpr int kExactHashBits = 24;
constexpr uint8_t kBucketSlotCount = 8;

struct StoredEntry {
  uint8_t slot = 0;
  uint8_t file_type = 0;  // A DT_ constant.
  InodeId inode{};
  std::string_view name;

  uint64_t get_offset(uint64_t name_hash) const { return name_hash * kBucketSlotCount + slot; }
};

// Sorted by slot.
using EntryBucket = absl::InlinedVector<StoredEntry, 1>;

uint64_t hash_name(std::string_view name);

// Both return the bits of a name hash that come from the exact name.
uint64_t hash_exact_name(std::string_view name);
uint64_t get_exact_name_hash(const Link& link);

}  // namespace quorumfs::fs
