#pragma once

#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

// Returns a view of `tree` that changes nothing. It prints each directory that it would create and
// each file that it would remove, and ignores changes of metadata. Storing a file fails, so the
// caller reports that with report_planned_change instead. `tree` outlives the result.
std::unique_ptr<FileTree> make_dry_run_tree(FileTree& tree);

// True for a directory that such a view has pretended to create.
inline bool is_planned_directory(const TreeFile& file) {
  return file.attributes.inode == InodeId{};
}

// Prints one line of a dry run.
void report_planned_change(std::string_view action, const TreeFile& file);

}  // namespace quorumfs::cli
