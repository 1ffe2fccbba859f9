// Callers and locations for programs that name files by path.
#pragma once

#include "protocol/file_types.h"

namespace quorumfs::client {

// Returns the effective user and the groups of this process.
Caller get_process_caller();

// Not thread-safe: a file that another thread creates meanwhile could get no umask.
uint32_t get_process_umask();

// Returns the location of `path` below the root. Leading, trailing and repeated slashes are
// dropped.
Location make_location(std::string_view path);

Location join_location(Location directory, std::string_view relative_path);

}  // namespace quorumfs::client
