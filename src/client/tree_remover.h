// `rm -r` as a series of operation::RemoveTree steps. See journal/recursive-delete.md.
#pragma once

#include <functional>

#include "client/client.h"

namespace quorumfs::client {

struct RemovalTotals {
  uint64_t file_count = 0;  // Of all types but directories.
  uint64_t directory_count = 0;
  uint64_t failure_count = 0;
};

struct RemovalOptions {
  Caller caller;
  Location root;
  InodeId root_inode{};   // The removal ends with stale_inode once `root` names another file.
  std::string root_path;  // For report_failure.
  // Makes the caller's own directories accessible if their modes prevent the removal.
  bool overrides_own_modes = false;
  // Receives each file that stays. Its ancestors stay too, and are not reported.
  std::function<void(const std::string& path, const Error& error)> report_failure;
  Preconditions preconditions;  // Of each step.
};

// Removes `root` and what is below it, except the files that the caller may not delete or that are
// moved out meanwhile. Adds to `totals` as it proceeds. Fails only with an error that is not one of
// a single file. Cancelling the task leaves a part of the tree, as killing `rm -r` does.
Task<Status> remove_tree(Client& client, RemovalOptions options, RemovalTotals& totals);

}  // namespace quorumfs::client
