// Recognizes callers that must not wait for a quorum. Both return false for a caller that /proc
// does not show, which then waits like any other.
#pragma once

#include <sys/types.h>

namespace quorumfs::mount {

// True while a signal is ending the thread. It closes its files, and no signal interrupts that.
bool is_being_killed(pid_t thread_id);

// umount(8) examines the mount point first, and goes on if that fails.
bool is_unmount_program(pid_t thread_id);

}  // namespace quorumfs::mount
