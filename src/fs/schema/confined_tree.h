// What a confined credential reaches: the directory at its path, and each file with a link at or
// below that. To it, every other inode number does not exist. See journal/confinement.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/schema/reader.h"

namespace quorumfs::fs {

// Valid until the records of `reader` change. For a caller without a confinement it reads nothing,
// and contains every inode.
class ConfinedTree {
 public:
  ConfinedTree(Reader& reader, const Caller& caller);

  // Returns zero if no directory has the path.
  InodeId get_root() const { return is_complete_ ? path_.back() : InodeId{}; }

  // True for the directories above the root, through which only the path to it leads.
  bool is_ancestor(InodeId directory) const;

  // Resolves `name` in such a directory. Fails with access_denied if it leaves the path.
  Result<InodeId> resolve_in_ancestor(InodeId directory, std::string_view name);

  bool contains_inode(const Inode& inode) { return is_whole_volume() || search_links(inode); }

  // Fails with stale_inode unless the tree contains it.
  Result<Inode> get_inode(InodeId id);

  // The error for a path that ends outside the tree.
  Error make_outside_error() const;

 private:
  enum class Placement : uint8_t { inside, outside, unknown };

  bool is_whole_volume() const { return is_complete_ && path_.size() == 1; }
  bool search_links(const Inode& inode);
  Placement locate_directory(InodeId directory);

  Reader& reader_;
  const Caller& caller_;
  absl::InlinedVector<InodeId, 8> path_{kRootInode};  // The directories of the path that exist.
  bool is_complete_ = true;
  std::string_view missing_name_;  // The first name of an incomplete path that is no directory.
  absl::flat_hash_map<InodeId, Placement> placements_;
};

// ConfinedTree::get_inode, for one inode.
inline Result<Inode> get_reachable_inode(Reader& reader, const Caller& caller, InodeId id) {
  return caller.confinement ? ConfinedTree(reader, caller).get_inode(id) : reader.get_inode(id);
}

}  // namespace quorumfs::fs
