// The entries that `sync --atomic` has copied from its source. Another program can remove them from
// the staged tree.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/checksum.h"
#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

// Each `directory_path` is relative, as in ExcludeRules.
class StagedEntries {
 public:
  void add_entry(const std::string& directory_path, std::string_view name);
  bool has_entry(const std::string& directory_path, std::string_view name) const;

  // Lists the tree at `root`, and fails if it lacks an entry. With `publication_time` the tree is
  // published, so only a directory that has not changed since that time counts.
  Task<Status> check_tree(FileTree& tree, TreeFile root,
                          std::optional<WallTime> publication_time = {}) const;

 private:
  struct Directory {
    TreeFile file;
    std::string relative_path;
  };

  // Appends the staged subdirectories to `pending`.
  Task<Status> check_directory(FileTree& tree, Directory directory,
                               std::optional<WallTime> publication_time,
                               std::vector<Directory>& pending) const;

  // The checksums of the names, by the checksum of their directory's path.
  absl::flat_hash_map<Checksum, absl::flat_hash_set<Checksum>> names_;
};

Error make_missing_entry_error(const TreeFile& directory);

}  // namespace quorumfs::cli
