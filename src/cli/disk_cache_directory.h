#pragma once

#include "io/disk.h"
#include "io/event_loop.h"

namespace quorumfs::cli {

// Opens the part of `directory` that only this user can read, and creates both if they are missing.
// Fails with `busy` if another mount keeps using it.
Task<Result<std::unique_ptr<Disk>>> open_cache_directory(EventLoop& loop, std::string directory);

}  // namespace quorumfs::cli
