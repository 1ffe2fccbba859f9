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

// Returns the directory that `path` names, or else the deepest one that exists on the way. Follows
// symbolic links. `missing_names` are the components below it.
struct DirectoryPath {
  TreeFile directory;
  std::vector<std::string> missing_names;
};
Task<Result<DirectoryPath>> find_directory_path(FileTree& tree, std::string path);

// Returns the parent of the directory `file`, whose path has no symbolic link.
Task<Result<Placement>> find_parent(FileTree& tree, const TreeFile& file);

// Returns whether `directory` is `ancestor` or lies below it, as files of the cluster.
// `cluster` supplies the ancestors, which a bind mount would hide.
Task<Result<bool>> is_at_or_below(FileTree& cluster, TreeFile directory, const TreeFile& ancestor);

// Fails if `directory` is `source` or lies below it.
Task<Status> check_outside_source(FileTree& cluster, TreeFile directory, const TreeFile& source);

}  // namespace quorumfs::cli
