// A file beside the staged tree of `sync --atomic`. It lets a later run finish the removal of the
// old tree, and tell what others have put there from what the run has replaced.
#pragma once

#include "base/checksum.h"
#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

// The state of an OldTree at the exchange. Stored in files, so fields are append-only.
struct Manifest {
  std::vector<Checksum> obsolete_entries;
  std::vector<Checksum> shared_entries;
  std::vector<std::string> unreadable_paths;
  WallTime latest_change_time;
};

Task<Status> write_manifest(FileTree& tree, const TreeFile& directory, std::string name,
                            Manifest manifest);

// Fails with io_error if the file is incomplete, as after a power cut.
Task<Result<Manifest>> read_manifest(FileTree& tree, const TreeFile& directory, std::string name);

}  // namespace quorumfs::cli
