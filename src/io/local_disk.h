#pragma once

#include <filesystem>

#include "io/disk.h"
#include "io/event_loop.h"

namespace quorumfs {

// What follows if the directory of a Disk comes to name another directory or none.
enum class DirectoryRemoval : uint8_t { aborts_process, is_ignored };

// Creates `directory` if it is missing and locks it, or fails with `busy` if it is already locked.
// This call blocks. The Disk must outlive its files; its destructor waits for running operations.
// A `removal` is noticed within a second.
//
// Each subdirectory of `directory` has its own threads, so a log flush never queues behind the
// writes of another component.
Result<std::unique_ptr<Disk>> open_local_disk(
    EventLoop& loop, const std::filesystem::path& directory,
    DirectoryRemoval removal = DirectoryRemoval::aborts_process);

}  // namespace quorumfs
