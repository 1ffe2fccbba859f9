// A directory is a hash table in the order of its offsets. A name hash has 36 bits from the
// case-folded name, so that all spellings are adjacent, then 24 from the exact name, so that they
// do not collide. An entry's offset is its hash and its slot among the names with that hash. Pass
// the text of a NameKey, so that all spellings share a bucket in a case-insensitive directory.
#pragma once

#include <cstdint>
#include <string_view>

namespace quorumfs {

constexpr int kFoldedHashBits = 36;
constexpr int kExactHashBits = 24;
constexpr uint8_t kBucketSlotCount = 8;

uint64_t hash_name(std::string_view name);

// Returns the bits of a name hash that come from the exact name.
uint64_t hash_exact_name(std::string_view name);

}  // namespace quorumfs
