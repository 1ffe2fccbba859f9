// A damaged tree may be the last copy of most of its records. So its files get the suffix
// ".damaged", and stay until a checkpoint holds the tree that replaces it.
#pragma once

#include "base/task.h"
#include "io/disk.h"

namespace quorumfs::btree {

// Frees the names of the tree's files in `directory`. If an earlier tree is already kept, the later
// one was never whole, and is removed. A call that a crash interrupts may be repeated.
Task<Status> rename_damaged_files(Disk& disk, std::string directory);

Task<Status> remove_damaged_files(Disk& disk, std::string directory);

}  // namespace quorumfs::btree
