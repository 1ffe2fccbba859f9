// Decides where a copy goes, from the operands of the command.
#pragma once

#include "cli/copy/file_tree.h"
#include "protocol/removal_marker.h"

namespace quorumfs::cli {

struct Placement {
  TreeFile directory;
  std::string name;  // "." merges the source's entries into `directory`.
};

// The new top directory of an unfinished `cp` has this mode, and in this xattr the source's name.
constexpr uint32_t kUnfinishedCopyMode = 01700;
constexpr const char* kUnfinishedCopyXattrName = "user.quorumfs.unfinished_copy";

bool is_unfinished_copy(const TreeFile& directory);
Xattr make_unfinished_copy_xattr(const TreeFile& source);

// As with cp, an existing directory at `path` receives the source under the source's own name, and
// a regular file replaces the target of a symbolic link at `path`. An unfinished copy of the same
// source is resumed instead.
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

// Fails if a mount below the local directory `source` shows a directory at or below `destination`.
Task<Status> check_nested_mounts(FileTree& cluster, FileTree& local_tree, const TreeFile& source,
                                 const TreeFile& destination);

// Fails if `rm` or `sync` has begun to remove `directory`, or for the second function any of its
// ancestors.
Task<Status> check_not_in_removal(FileTree& tree, const TreeFile& directory);
Task<Status> check_path_not_in_removal(FileTree& tree, TreeFile directory);

}  // namespace quorumfs::cli
