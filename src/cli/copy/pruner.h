// The deletions of `sync`. See journal/sync.md.
#pragma once

#include "cli/copy/copy_context.h"

namespace quorumfs::cli {

// A directory of the source and its finished copy.
struct DirectoryPair {
  TreeFile source;
  TreeFile copy;
  std::string relative_path;        // As in ExcludeRules.
  bool is_in_nested_mount = false;  // `copy` is at or below a mount point inside the destination.
};

// Removes each entry of `pair.copy` that is neither excluded nor in `pair.source`, and keeps the
// mode and times of the directory. Removes nothing more once the source is unreadable or differs
// from `pair.source`.
Task<Status> prune_directory(CopyContext& context, const DirectoryPair& pair);

// Removes `file` from `directory`, whose relative path is `directory_path`. Excluded files below it
// stay, with their ancestors. Returns whether `file` is gone.
Task<Result<bool>> remove_unless_excluded(CopyContext& context, const TreeFile& directory,
                                          const std::string& directory_path, const TreeFile& file);

}  // namespace quorumfs::cli
