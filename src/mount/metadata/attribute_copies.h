#pragma once

#include "mount/metadata/saved_grants.h"

namespace quorumfs::mount {

// Knows whether all attributes that the kernel was sent for an inode were equal.
//
// The kernel starts the timeout of a reply's attributes before it has stored their fields, and a
// stat reads those without a lock. So a reply may have a timeout only if it changes no field.
//
// Its memory is fixed. Inodes that share a hash count as one, which only withholds timeouts.
class AttributeCopies {
 public:
  explicit AttributeCopies(SavedGrants& saved) : slots_(saved.copies) {}

  // Call one of these for each reply with `attributes`, and the first if it returns an entry.
  void add_reference(const Attributes& attributes);
  void record_attributes(const Attributes& attributes);

  void remove_references(InodeId inode, uint64_t reference_count);

  // False if the kernel has no such inode, and no reply is about to create it.
  bool may_have_inode(InodeId inode) const { return get_slot(inode).reference_count > 0; }

  // True if the kernel's inode has never had other attributes.
  bool is_only_version(const Attributes& attributes) const;

 private:
  SavedCopies& get_slot(InodeId inode) const;

  const std::span<SavedCopies> slots_;
};

}  // namespace quorumfs::mount
