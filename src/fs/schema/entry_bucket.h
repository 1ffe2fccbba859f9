// One record holds the names of a directory that have equal hashes.
#pragma once

#include "fs/schema/records.h"
#include "protocol/name_hash.h"

namespace quorumfs::fs {

struct StoredEntry {
  uint8_t slot = 0;
  uint8_t file_type = 0;  // A DT_ constant.
  InodeId inode{};
  std::string_view name;

  uint64_t get_offset(uint64_t name_hash) const { return name_hash * kBucketSlotCount + slot; }
};

// Sorted by slot.
using EntryBucket = absl::InlinedVector<StoredEntry, 1>;

// Returns what hash_exact_name does for the NameKey of `link`.
inline uint64_t get_exact_name_hash(const Link& link) {
  return link.entry_offset / kBucketSlotCount % (uint64_t{1} << kExactHashBits);
}

}  // namespace quorumfs::fs
