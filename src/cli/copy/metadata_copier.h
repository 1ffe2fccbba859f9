#pragma once

#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

struct MetadataLosses {
  std::vector<std::string> descriptions;  // Each names what was not kept, and the cause.
  // The process is not root and could not give the file away. As with `cp -a`, that is no failure.
  bool has_other_owner = false;
};

// Gives `copy` the owner, xattrs, ACLs, mode and times of `original`, as far as `tree` allows. What
// cannot be kept never grants more access: the set-ID bits go with the owner, and the group's
// permissions with the ACL. Fails only with an error that affects_all_files.
Task<Result<MetadataLosses>> copy_metadata(FileTree& tree, const TreeFile& copy,
                                           const Attributes& original, std::vector<Xattr> xattrs);

}  // namespace quorumfs::cli
