#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

namespace quorumfs::mount {

// Numbers the 63-bit offsets of one open directory, for a program whose offsets have 31 bits.
class SmallOffsets {
 public:
  // Returns the small offset, which is the same each time and never zero.
  uint64_t add_offset(uint64_t stored_offset) {
    const auto [entry, is_new] = small_offsets_.try_emplace(stored_offset, stored_offsets_.size());
    if (is_new) stored_offsets_.push_back(stored_offset);
    return entry->second;
  }

  // An unknown `small_offset` stands for the last one that was added.
  uint64_t get_stored_offset(uint64_t small_offset) const {
    return small_offset < stored_offsets_.size() ? stored_offsets_[small_offset]
                                                 : stored_offsets_.back();
  }

 private:
  std::vector<uint64_t> stored_offsets_{0};
  absl::flat_hash_map<uint64_t, uint64_t> small_offsets_;
};

}  // namespace quorumfs::mount
