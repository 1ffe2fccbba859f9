// What a FUSE request does not say about the thread that made it, read from /proc.
#pragma once

#include <sys/types.h>

#include <optional>

#include "io/file_descriptor.h"
#include "io/runtime.h"
#include "mount/kernel/kernel.h"
#include "protocol/file_types.h"

namespace quorumfs {
class EventLoop;
class WorkerPool;
}  // namespace quorumfs

namespace quorumfs::mount {

// Returns true if /proc numbers threads as the kernel's requests do.
bool has_own_proc_filesystem();

// Returns nullopt if the thread exists, but its state cannot be read.
std::optional<ThreadState> read_thread_state(pid_t thread_id);

// Returns nullopt if `stat_file`, a thread's file in /proc, cannot be read.
std::optional<ThreadState> read_thread_state(const FileDescriptor& stat_file);

// Programs do not expect a signal to fail a file operation, so it does only if the call has been
// blocked for longer than a takeover or a lease recall takes.
constexpr Duration kMinInterruptibleAge = 2s;

// Returns true if the thread has a pending signal that is meant to end a call or the process,
// unlike SIGCHLD, SIGWINCH or a profiler's timer. Also true if /proc does not show the thread.
bool has_interrupting_signal(pid_t thread_id);

enum class PathUse : uint8_t {
  unknown,  // It may be any call, a rename included.
  rename,
  access,  // Another call that queries, changes or opens the file.
  working_directory,
};

// Classifies the system call in which the thread is blocked.
Task<PathUse> find_path_use(Runtime& runtime, pid_t thread_id);

// Returns true if the thread is blocked in a rename, other than an exchange, from `old_name` to
// `new_name`, and no other component of its paths is `new_name`.
Task<bool> is_renaming_to(Runtime& runtime, pid_t thread_id, std::string old_name,
                          std::string new_name);

// Returns true if the blocked thread is resolving the parent of a path, which precedes the locks of
// a rename. Only CAP_SYS_ADMIN can tell.
bool is_resolving_parent(pid_t thread_id);

// Returns the registers of the thread's system call if it is resolving a component of a path that
// is not the last, or checking the permissions of a directory on that path. Otherwise, or without
// CAP_SYS_ADMIN, the result is empty.
Task<std::vector<uint64_t>> identify_path_walk(Runtime& runtime, pid_t thread_id);

// Returns true if the thread is known to be in the kernel's permission check of a FUSE inode.
Task<bool> is_checking_permission(Runtime& runtime, pid_t thread_id);

// Returns true if the thread is blocked in chdir, fchdir or a mount, or nullopt if /proc does not
// show that.
Task<std::optional<bool>> is_changing_directory(Runtime& runtime, pid_t thread_id);

// Returns true if the thread is blocked in a call that changes a path, or opens it for writing or
// with O_CREAT.
Task<bool> is_changing_path(Runtime& runtime, pid_t thread_id);

// What a call can do with the file at the end of its path.
enum class PathEffect : uint8_t {
  change,  // Also each unknown call.
  base,  // It keeps it as the start of later paths, as chdir and an O_DIRECTORY or O_PATH open do.
  open,  // Another open for reading. It is a `base` if the file is a directory.
  query,
};

// Classifies the system call in which the thread is blocked.
Task<PathEffect> find_path_effect(Runtime& runtime, pid_t thread_id);

// Returns true if the thread, which must be waiting for an open, is known to use the i386 ABI.
Task<bool> is_in_32_bit_open(Runtime& runtime, pid_t thread_id);

// A call that waits for the GETATTR of a directory.
enum class DirectoryCall : uint8_t {
  unknown,
  query,     // It holds no directory's lock.
  change,    // It may hold the lock, and the kernel repeats it once after ESTALE.
  resolved,  // It may hold the lock, and uses no further entry.
};

Task<DirectoryCall> find_directory_call(Runtime& runtime, pid_t thread_id);

// Classifies the call in which the thread waits at the fence.
Task<ReadCall> find_read_call(Runtime& runtime, pid_t thread_id);

// Returns true if the thread is blocked in a system call that glibc's dynamic linker has made.
// No READ or WRITE may need `threads`.
Task<bool> is_in_dynamic_linker(EventLoop& loop, WorkerPool& threads, pid_t thread_id);

// Returns true for RWF_APPEND and false for RWF_NOAPPEND, if `user` is blocked in a pwritev2 of its
// file with one of them.
Task<std::optional<bool>> find_append_override(Runtime& runtime, FileUser user);

// Returns true if the thread is blocked in removexattr or one of its variants.
Task<bool> is_removing_xattr(Runtime& runtime, pid_t thread_id);

// Returns true if the thread is blocked in a call that opens a path or changes a name. None of them
// returns attributes.
Task<bool> is_opening_or_changing_name(Runtime& runtime, pid_t thread_id);

// Returns true if the thread is blocked in the lookup of the very name that it opens for writing
// with O_CREAT and O_EXCL, and the kernel has no entry of that name. Only CAP_SYS_ADMIN can tell.
Task<bool> is_looking_up_exclusive_name(Runtime& runtime, pid_t thread_id);

// Returns the access (R_OK, W_OK, X_OK) that open(2) needs with `open_flags`.
uint32_t to_access_mask(int open_flags);

}  // namespace quorumfs::mount
