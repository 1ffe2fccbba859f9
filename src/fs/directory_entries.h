// A directory is a hash table in key order. A name hash has 36 bits from the case-folded name, so
// that all spellings are adjacent, then 24 from the exact name, so that they do not collide. One
// record holds the names with equal hashes. An entry's offset is its hash and its slot there.
#pragma once

#include "fs/reader.h"

namespace quorumfs::fs {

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

EntryBucket read_bucket(Reader& reader, InodeId directory, uint64_t name_hash);

std::optional<StoredEntry> find_linked_entry(Reader& reader, const Link& link);

// Visits the entries after `after_offset`, with their offsets, until `visitor` returns false.
void scan_entries(Reader& reader, InodeId directory, uint64_t after_offset,
                  absl::FunctionRef<bool(uint64_t, const StoredEntry&)> visitor);

// Returns `name` if it exists, and otherwise another spelling of it. Fails with not_found.
Result<std::string> find_real_name(Reader& reader, InodeId directory, std::string_view name);

// Returns up to `max_count` links of `inode` other than the primary one.
std::vector<Link> list_secondary_links(Reader& reader, const Inode& inode, size_t max_count);

}  // namespace quorumfs::fs
