#pragma once

#include <sys/types.h>

#include <vector>

namespace quorumfs::mount {

// Returns the threads of all programs that may be in the middle of a step of a system call, because
// they are runnable or sleep uninterruptibly. It includes kAnonymousThreadId if /proc hides any
// thread, as outside the first PID namespace. It reads a file for each thread of the machine.
std::vector<pid_t> read_busy_threads();

// Drops the threads whose kernel stacks prove that they are resolving no path. It can block while
// one of them is in execve.
std::vector<pid_t> select_path_walkers(std::vector<pid_t> thread_ids);

// Returns true if the thread's kernel stack proves that it was preempted outside any system call.
// Only CAP_SYS_ADMIN can tell.
bool is_preempted_in_user_mode(pid_t thread_id);

// Returns false if no thread of the process with `pidfd` sleeps uninterruptibly, and /proc shows
// all.
bool may_have_blocked_thread(int pidfd);

}  // namespace quorumfs::mount
