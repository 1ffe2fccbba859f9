#pragma once

#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

struct MetadataLosses {
  std::vector<std::string> descriptions;  // Each names what was not kept, and the cause.
  // The process is not root and could not give the file away. As with `cp -a`, that is no failure.
  bool has_other_owner = false;
};

// Returns `original` with the owner, group and mode that a copy by this user can have.
Attributes get_retainable_attributes(const Attributes& original);

bool may_change_metadata(const Attributes& file);

// True if `copy` has the type, mode, owner and modification time that this user could give it.
bool has_attributes_of(const Attributes& copy, const Attributes& original);

// Both include ACLs, and ignore the SELinux label.
Task<Result<bool>> have_equal_xattrs(FileTree& first_tree, const TreeFile& first,
                                     FileTree& second_tree, const TreeFile& second);
Task<Status> remove_other_xattrs(FileTree& tree, const TreeFile& copy,
                                 const std::vector<Xattr>& xattrs);

// Lets this user change the entries of an own, read-only `directory`. Returns whether that has
// changed the mode.
Task<Result<bool>> grant_owner_access(FileTree& tree, const TreeFile& directory);

// Gives `copy` the owner, xattrs, ACLs, mode and times of `original`, as far as `tree` allows. What
// cannot be kept never grants more access: the set-ID bits go with the owner, and the group's
// permissions with the ACL. Fails only with an error that affects_all_files.
Task<Result<MetadataLosses>> copy_metadata(FileTree& tree, const TreeFile& copy,
                                           const Attributes& original, std::vector<Xattr> xattrs);

}  // namespace quorumfs::cli
