#pragma once

#include <filesystem>

#include "io/disk.h"
#include "io/event_loop.h"

namespace quorumfs {

// Creates `directory` if it is missing and locks it, or fails with `busy` if it is already locked.
// This call blocks. The Disk must outlive its files; its destructor waits for running operations.
// The process aborts within a second if `directory` comes to name another directory or none.
//
// Each subdirectory of `directory` has its own threads, so a log flush never queues behind the
// writes of another component.
Result<std::unique_ptr<Disk>> open_local_disk(EventLoop& loop,
                                              const std::filesystem::path& directory);

}  // namespace quorumfs
