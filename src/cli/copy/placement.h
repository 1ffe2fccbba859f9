// Decides where a copy goes, from the operands of the command.
#pragma once

#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

struct Placement {
  TreeFile directory;
  std::string name;  // "." merges the source's entries into `directory`.
};

// As with cp, an existing directory at `path` receives the source under the source's own name, and
// a regular file replaces the target of a symbolic link at `path`.
Task<Result<Placement>> find_placement(FileTree& tree, const std::string& path,
                                       const TreeFile& source);

// Fails if `directory` is `source` or lies below it. `cluster` supplies the ancestors, which a bind
// mount would hide.
Task<Status> check_outside_source(FileTree& cluster, TreeFile directory, const TreeFile& source);

}  // namespace quorumfs::cli
