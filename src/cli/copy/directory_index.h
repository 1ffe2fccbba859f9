#pragma once

#include <absl/container/flat_hash_map.h>

#include "cli/copy/file_tree.h"
#include "protocol/case_folding.h"

namespace quorumfs::cli {

// Finds the entries of a directory by name. It holds the listing of a small directory, and asks the
// FileTree for each name of a larger one, so its memory is bounded.
class DirectoryIndex {
 public:
  // Holds no listing. `tree` outlives this object.
  DirectoryIndex(FileTree& tree, TreeFile directory)
      : tree_(&tree), directory_(std::move(directory)) {}
  DirectoryIndex(DirectoryIndex&&) = default;

  // Reads the listing if it is small and readable. Fails only with an error that affects_all_files.
  Task<Status> load_entries();

  // For a directory that the caller has just created.
  void mark_empty() { is_complete_ = true; }

  const TreeFile& get_directory() const { return directory_; }
  bool is_complete() const { return is_complete_; }

  NameKey make_key(std::string_view name) const {
    return {name, directory_.attributes.is_case_insensitive()};
  }

  // Empty unless is_complete.
  const std::vector<TreeFile>& get_entries() const { return entries_; }

  // Returns nullopt if there is no such entry.
  Task<Result<std::optional<TreeFile>>> find_entry(const std::string& name) const;

 private:
  FileTree* tree_;
  TreeFile directory_;
  bool is_complete_ = false;
  std::vector<TreeFile> entries_;
  absl::flat_hash_map<std::string, const TreeFile*> entries_by_name_;  // By NameKey.
};

// Lists a directory page by page, and pairs each entry with the one of that name in another.
class DirectoryMatcher {
 public:
  struct Match {
    TreeFile entry;
    std::optional<TreeFile> counterpart;
  };

  // `tree` and `directory` outlive this object.
  DirectoryMatcher(FileTree& tree, const TreeFile& directory, DirectoryIndex counterparts)
      : tree_(tree), directory_(directory), counterparts_(std::move(counterparts)) {}

  bool is_finished() const { return cursor_.is_finished; }
  Task<Result<std::vector<Match>>> read_page();

 private:
  FileTree& tree_;
  const TreeFile& directory_;
  DirectoryIndex counterparts_;
  ListingCursor cursor_;
  bool has_started_ = false;
};

}  // namespace quorumfs::cli
