#pragma once

#include <absl/container/btree_map.h>

#include "protocol/case_folding.h"
#include "protocol/operations.h"
#include "protocol/queries.h"

namespace quorumfs::client {

// The entries of one version of a directory, as far as they are known. Since an offset follows from
// the hash of its name, a known range of offsets also proves which names are absent.
class DirectoryNames {
 public:
  struct Child {
    std::string name;
    InodeId inode{};
    uint32_t file_type = 0;
  };
  using ChildMap = absl::btree_map<uint64_t, Child>;  // By offset.

  static uint64_t get_first_offset(const NameKey& name);

  const ChildMap& get_children() const { return children_; }
  uint64_t get_memory_size() const;

  // Returns zero if `name` is absent, and nullopt if it is unknown.
  std::optional<InodeId> find_child(const NameKey& name) const;

  // Returns null unless `name` is known to exist.
  const Child* find_entry(const NameKey& name) const;

  // Returns the first offset from `offset` on that is unknown, or kEndOfDirectory.
  uint64_t find_unknown_offset(uint64_t offset) const;
  bool is_complete() const { return find_unknown_offset(0) == kEndOfDirectory; }

  // True if any offset of `range` is known.
  bool overlaps(const EntryRange& range) const;

  // Replaces what is known of the offsets of `range`.
  void set_range(const EntryRange& range);

  // Has no effect unless the offset of `entry` is known.
  void apply_delta(const EntryDelta& entry);

  InodeId parent{};  // Zero if unknown.

 private:
  const Child* find_in_bucket(uint64_t first_offset, const NameKey& name) const;

  ChildMap children_;
  absl::btree_map<uint64_t, uint64_t> known_ranges_;  // From end to begin. They do not touch.
  uint64_t name_size_ = 0;
};

}  // namespace quorumfs::client
