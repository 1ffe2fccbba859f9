#include "mount/kernel/calling_thread.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <span>

#include "io/event_loop.h"
#include "mount/kernel/proc_files.h"

namespace quorumfs::mount {
namespace {

constexpr int kMaxSystemCallReadCount = 1000;
constexpr int kYieldCount = 3;
constexpr int kQuickReadCount = 12;
constexpr int kOpenForExecution = 0x20;   // The kernel's __FMODE_EXEC.
constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, from Linux 6.9 on.

constexpr int kInterruptingSignals[] = {SIGHUP,  SIGINT,  SIGQUIT, SIGABRT, SIGKILL,
                                        SIGUSR1, SIGUSR2, SIGALRM, SIGTERM};

// The calls that resolve a path without opening the file.
constexpr uint64_t kQueryCalls[] = {
    SYS_newfstatat, SYS_statx,    SYS_statfs,    SYS_faccessat, SYS_faccessat2, SYS_readlinkat,
    SYS_chdir,      SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr,
#if defined(__x86_64__)
    SYS_stat,       SYS_lstat,    SYS_access,    SYS_readlink,
#endif
};
// No 32-bit call with one of these numbers changes a path.
constexpr uint64_t kOtherReadCalls[] = {SYS_execve, SYS_execveat, SYS_inotify_add_watch};
constexpr uint64_t kChangeCalls[] = {
    SYS_fchmodat, SYS_fchownat,  SYS_utimensat,   SYS_truncate,     SYS_unlinkat,
    SYS_linkat,   SYS_symlinkat, SYS_mkdirat,     SYS_mknodat,      SYS_bind,
    SYS_setxattr, SYS_lsetxattr, SYS_removexattr, SYS_lremovexattr,
#if defined(__x86_64__)
    SYS_chmod,    SYS_chown,     SYS_lchown,      SYS_unlink,       SYS_rmdir,
    SYS_link,     SYS_symlink,   SYS_mkdir,       SYS_mknod,
#endif
};
constexpr uint64_t kRenameCalls[] = {
    SYS_renameat,
    SYS_renameat2,
#if defined(__x86_64__)
    SYS_rename,
#endif
};
constexpr uint64_t kChangeDirectoryCalls[] = {
    SYS_chdir, SYS_fchdir,
#if defined(__x86_64__)
    12, 133,  // Their 32-bit numbers, which are otherwise those of brk and of the obsolete mknod.
#endif
};
// No 32-bit call with one of these numbers resolves a path. utimensat may be one of them too.
constexpr uint64_t kDescriptorChangeCalls[] = {SYS_fchmod, SYS_fchown, SYS_fsetxattr,
                                               SYS_fremovexattr};
// No 32-bit call with one of these numbers is a splice, a copy or an asynchronous read.
constexpr uint64_t kDirectReadCalls[] = {
    SYS_read,    SYS_pread64, SYS_readv,    SYS_preadv,
    SYS_preadv2, SYS_execve,  SYS_execveat,
#if defined(__x86_64__)
    3,           145,         180,          333,
    378,         11,          358,  // Their 32-bit numbers, with which no 64-bit call reads.
#endif
};
constexpr uint64_t kCachedReadCalls[] = {
    SYS_sendfile,  SYS_splice,
    SYS_io_submit, SYS_io_uring_enter,
#if defined(__x86_64__)
    187,           239,
    313,           248,  // The 32-bit sendfile, sendfile64, splice and io_submit.
#endif
};
// No 32-bit call with one of these numbers returns attributes. That excludes rmdir.
constexpr uint64_t kOpenAndNameCalls[] = {
    SYS_openat,    SYS_mkdirat, SYS_mknodat, SYS_unlinkat, SYS_renameat, SYS_renameat2, SYS_linkat,
    SYS_symlinkat,
#if defined(__x86_64__)
    SYS_open,      SYS_creat,   SYS_mkdir,   SYS_unlink,   SYS_rename,   SYS_link,      SYS_symlink,
#endif
};
// The kernel's functions that check a directory's permissions after the last lookup of their call.
constexpr std::string_view kResolvedFunctions[] = {"lookup_open", "vfs_create",  "vfs_link",
                                                   "vfs_mkdir",   "vfs_mknod",   "vfs_rename",
                                                   "vfs_rmdir",   "vfs_symlink", "vfs_unlink"};
constexpr uint64_t kRemoveXattrAtCall = 466;  // Since Linux 6.13.
constexpr uint64_t kRemoveXattrCalls[] = {SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr,
                                          kRemoveXattrAtCall};

// The number, the six arguments, the stack pointer and the program counter, or empty if the call is
// unknown. A 32-bit call shows its own number, and none that opens or renames a file equals one in
// the lists above.
using SystemCall = std::vector<uint64_t>;
constexpr size_t kStackPointerIndex = 7;
constexpr size_t kProgramCounterIndex = 8;

// If the request `may_be_asynchronous`, a thread that keeps using the CPU does not wait for it.
Task<SystemCall> read_system_call(Runtime& runtime, pid_t thread_id,
                                  bool may_be_asynchronous = false) {
  thread_local ProcFileCache files("syscall");
  std::optional<uint64_t> initial_ticks;
  for (int read_count = 0; read_count < kMaxSystemCallReadCount; ++read_count) {
    const Buffer text = files.read_file(thread_id);
    SystemCall call = parse_numbers(text.view(), 10);
    // A worker of io_uring shows the last call of the thread that started it, but no stack pointer.
    if (call.size() > kStackPointerIndex)
      co_return call[kStackPointerIndex] != 0 ? call : SystemCall();
    if (text.view() != "running\n") break;
    // The thread was preempted before it began to wait, often by the daemon itself.
    if (read_count < kYieldCount) {
      sched_yield();
      continue;
    }
    if (may_be_asynchronous && read_count >= kQuickReadCount) {
      const ThreadState state = read_thread_state(thread_id).value_or(ThreadState());
      const uint64_t ticks = state.user_ticks + state.system_ticks;
      if (!initial_ticks) initial_ticks = ticks;
      if (ticks > *initial_ticks + 2) break;  // Each of the two counters is rounded.
    }
    co_await runtime.sleep_for(read_count < kQuickReadCount ? 20us : 1000us);
  }
  co_return {};
}

bool is_metadata_change(uint64_t call_number) {
  return absl::c_linear_search(kChangeCalls, call_number) ||
         absl::c_linear_search(kRenameCalls, call_number);
}

// With O_DIRECTORY, the open of a special file fails with ENOTDIR whatever its mode.
uint32_t get_open_access(uint64_t open_flags) {
  if ((open_flags & O_DIRECTORY) != 0) return 0;
  return to_access_mask(static_cast<int>(open_flags) & ~kOpenForExecution);
}

std::optional<uint64_t> find_open_flags(const SystemCall& call) {
#if defined(__x86_64__)
  if (call[0] == SYS_open) return call[2];
#endif
  return call[0] == SYS_openat ? std::optional(call[3]) : std::nullopt;
}

std::optional<uint32_t> get_required_access(const SystemCall& call) {
  if (call.empty()) return std::nullopt;
  if (absl::c_linear_search(kQueryCalls, call[0]) || is_metadata_change(call[0])) return 0;
  if (const auto flags = find_open_flags(call)) return get_open_access(*flags);
  switch (call[0]) {
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
      return W_OK;
    default:
      return std::nullopt;
  }
}

bool is_creating_open(const SystemCall& call) {
#if defined(__x86_64__)
  if (call[0] == SYS_creat) return true;
#endif
  return (find_open_flags(call).value_or(0) & O_CREAT) != 0;
}

bool is_path_change(const SystemCall& call) {
  return is_metadata_change(call[0]) || is_creating_open(call) ||
         (get_required_access(call).value_or(0) & W_OK) != 0;
}

// It is empty without CAP_SYS_ADMIN.
Buffer read_kernel_stack(pid_t thread_id) {
  thread_local ProcFileCache stacks("stack");
  return stacks.read_file(thread_id);
}

// Finds the function that has asked for the permission check, in lines like "[<0>] name+0x1/0x2".
DirectoryCall classify_change(pid_t thread_id) {
  const Buffer stack = read_kernel_stack(thread_id);
  bool is_permission_check = false;
  for (std::string_view rest = stack.view(); rest.find("] ") != std::string_view::npos;) {
    rest.remove_prefix(rest.find("] ") + 2);
    const std::string_view function = rest.substr(0, rest.find_first_of("+. \n"));
    if (function == "fuse_permission" || function == "inode_permission") {
      is_permission_check = true;
    } else if (is_permission_check && !function.starts_with("may_")) {
      if (function == "link_path_walk") return DirectoryCall::query;
      if (absl::c_linear_search(kResolvedFunctions, function)) return DirectoryCall::resolved;
      break;
    }
  }
  return DirectoryCall::change;
}

// The result is empty unless the kernel's stack contains `frame`. That needs a blocked thread too.
Task<SystemCall> find_call_in_function(Runtime& runtime, pid_t thread_id, std::string_view frame) {
  SystemCall call = co_await read_system_call(runtime, thread_id);
  if (read_kernel_stack(thread_id).view().find(frame) == std::string_view::npos) call.clear();
  co_return call;
}

Task<bool> is_in_system_call(Runtime& runtime, pid_t thread_id, std::span<const uint64_t> numbers) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  co_return !call.empty() && absl::c_linear_search(numbers, call[0]);
}

// Returns the components of the path at `address`. It waits for any mmap of the process.
std::vector<std::string> read_path_components(pid_t thread_id, uint64_t address) {
  std::string path(kMaxPathSize + 1, '\0');
  // The read ends early at a page that is not mapped.
  std::ignore = pread(open_proc_file(thread_id, "mem").get(), path.data(), kMaxPathSize,
                      static_cast<off_t>(address));
  path.resize(path.find('\0'));
  return absl::StrSplit(path, '/', absl::SkipEmpty());
}

}  // namespace

bool has_own_proc_filesystem() {
  const FileDescriptor file(open("/proc/self/status", O_RDONLY | O_CLOEXEC));
  // The field has one ID for each namespace, from that of /proc down to the process's own.
  return parse_status_field(read_proc_file(file), "\nNSpid:", 10).size() == 1;
}

std::optional<ThreadState> read_thread_state(pid_t thread_id) {
  if (const auto state = read_thread_state(open_proc_file(thread_id, "stat"))) return state;
  const bool has_exited = sched_getscheduler(thread_id) < 0 && errno == ESRCH;
  return has_exited ? std::optional(ThreadState{}) : std::nullopt;
}

std::optional<ThreadState> read_thread_state(const FileDescriptor& stat_file) {
  const Buffer text = read_proc_file(stat_file);
  // The command name is followed by a letter for the state, and then by numbers.
  const size_t name_end = text.view().rfind(") ");
  if (name_end == std::string_view::npos) return std::nullopt;
  const char letter = text.view().at(name_end + 2);
  ThreadState state{.user_ticks = parse_stat_field(text, StatField::user_ticks).value_or(0),
                    .system_ticks = parse_stat_field(text, StatField::system_ticks).value_or(0)};
  if (letter == 'R') state.activity = ThreadActivity::runnable;
  if (letter == 'D') state.activity = ThreadActivity::blocked;
  return state;
}

bool has_interrupting_signal(pid_t thread_id) {
  const Buffer status = read_proc_file(open_proc_file(thread_id, "status"));
  const auto get_mask = [&](std::string_view label, uint64_t default_mask) {
    const std::vector<uint64_t> numbers = parse_status_field(status, label, 16);
    return numbers.empty() ? default_mask : numbers.front();
  };
  // The kernel adds SIGKILL to each thread of a process that has received a fatal signal.
  const uint64_t pending_mask =
      (get_mask("\nSigPnd:", UINT64_MAX) | get_mask("\nShdPnd:", 0)) & ~get_mask("\nSigBlk:", 0);
  return std::ranges::any_of(kInterruptingSignals,
                             [&](int number) { return (pending_mask >> (number - 1) & 1) != 0; });
}

Task<PathUse> find_path_use(Runtime& runtime, pid_t thread_id) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  if (call.empty()) co_return PathUse::unknown;
  if (absl::c_linear_search(kRenameCalls, call[0])) co_return PathUse::rename;
  if (absl::c_linear_search(kChangeDirectoryCalls, call[0])) co_return PathUse::working_directory;
  co_return get_required_access(call) ? PathUse::access : PathUse::unknown;
}

Task<bool> is_renaming_to(Runtime& runtime, pid_t thread_id, std::string old_name,
                          std::string new_name) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  if (call.empty() || !absl::c_linear_search(kRenameCalls, call[0]) ||
      (call[0] == SYS_renameat2 && (call[5] & RENAME_EXCHANGE) != 0)) {
    co_return false;
  }
  const bool has_descriptors = call[0] == SYS_renameat || call[0] == SYS_renameat2;
  co_return co_await runtime.offload([=] {
    const auto source = read_path_components(thread_id, call[has_descriptors ? 2 : 1]);
    const auto destination = read_path_components(thread_id, call[has_descriptors ? 4 : 2]);
    return !source.empty() && source.back() == old_name && !destination.empty() &&
           destination.back() == new_name &&
           absl::c_count(source, new_name) + absl::c_count(destination, new_name) == 1;
  });
}

bool is_resolving_parent(pid_t thread_id) {
  return read_kernel_stack(thread_id).view().find("_parentat") != std::string_view::npos;
}

Task<std::vector<uint64_t>> identify_path_walk(Runtime& runtime, pid_t thread_id) {
  return find_call_in_function(runtime, thread_id, "] link_path_walk");
}

Task<bool> is_checking_permission(Runtime& runtime, pid_t thread_id) {
  co_return !(co_await find_call_in_function(runtime, thread_id, "] fuse_permission")).empty();
}

Task<std::optional<bool>> is_changing_directory(Runtime& runtime, pid_t thread_id) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  if (call.empty()) co_return std::nullopt;
  co_return absl::c_linear_search(kChangeDirectoryCalls, call[0]) || call[0] == SYS_mount ||
      call[0] == SYS_move_mount;
}

Task<bool> is_changing_path(Runtime& runtime, pid_t thread_id) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  co_return !call.empty() && is_path_change(call);
}

Task<PathEffect> find_path_effect(Runtime& runtime, pid_t thread_id) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  if (call.empty() || is_path_change(call)) co_return PathEffect::change;
  if (call[0] == SYS_chdir || call[0] == SYS_chroot) co_return PathEffect::base;
  if (const auto flags = find_open_flags(call)) {
    co_return (*flags & (O_DIRECTORY | O_PATH)) != 0 ? PathEffect::base : PathEffect::open;
  }
  const bool is_query =
      get_required_access(call) || absl::c_linear_search(kOtherReadCalls, call[0]);
  co_return is_query ? PathEffect::query : PathEffect::change;
}

Task<bool> is_in_32_bit_open([[maybe_unused]] Runtime& runtime, [[maybe_unused]] pid_t thread_id) {
#if defined(__x86_64__)
  // The numbers of open and openat. Those 64-bit calls, fstat and preadv, open nothing.
  static constexpr uint64_t kOpenCalls[] = {5, 295};
  co_return co_await is_in_system_call(runtime, thread_id, kOpenCalls);
#else
  co_return false;
#endif
}

Task<DirectoryCall> find_directory_call(Runtime& runtime, pid_t thread_id) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  if (call.empty() || call[0] == SYS_bind) co_return DirectoryCall::unknown;
  if (absl::c_linear_search(kDescriptorChangeCalls, call[0]) ||
      (call[0] == SYS_utimensat && call[2] == 0)) {
    co_return DirectoryCall::resolved;
  }
  if (is_metadata_change(call[0]) || is_creating_open(call)) co_return classify_change(thread_id);
  const bool is_query = get_required_access(call) || call[0] == SYS_fstat ||
                        call[0] == SYS_fchdir || call[0] == SYS_execve;
  co_return is_query ? DirectoryCall::query : DirectoryCall::unknown;
}

Task<ReadCall> find_read_call(Runtime& runtime, pid_t thread_id) {
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  if (call.empty()) co_return ReadCall::unknown;
  if (absl::c_linear_search(kDirectReadCalls, call[0])) co_return ReadCall::direct;
  if (call[0] == SYS_copy_file_range) co_return ReadCall::copy;
  co_return absl::c_linear_search(kCachedReadCalls, call[0]) ? ReadCall::cached : ReadCall::unknown;
}

// Reading the map waits for any mmap of the process, which may itself wait for the daemon.
Task<bool> is_in_dynamic_linker(EventLoop& loop, WorkerPool& threads, pid_t thread_id) {
  const SystemCall call = co_await read_system_call(loop, thread_id);
  if (call.size() <= kProgramCounterIndex) co_return false;
  co_return co_await loop.offload_to(threads, [thread_id, address = call[kProgramCounterIndex]] {
    std::ifstream maps(make_proc_path(thread_id, "maps"));
    std::string line;
    uint64_t begin = 0;
    uint64_t end = 0;
    char separator = 0;
    while (maps >> std::hex >> begin >> separator >> end && std::getline(maps, line)) {
      if (address >= begin && address < end) return line.find("/ld-linux") != std::string::npos;
    }
    return false;
  });
}

Task<std::optional<bool>> find_append_override(Runtime& runtime, FileUser user) {
  const SystemCall call =
      co_await read_system_call(runtime, user.thread_id, /*may_be_asynchronous=*/true);
  if (call.empty() || call[0] != SYS_pwritev2 || (call[6] & (RWF_APPEND | kNoAppendFlag)) == 0) {
    co_return std::nullopt;
  }
  // The request may be of an earlier, asynchronous write of another file.
  const Buffer descriptor_info = read_proc_file(
      open_proc_file(user.thread_id, fmt::format("fdinfo/{}", static_cast<int>(call[1]))));
  const std::vector<uint64_t> inode_numbers = parse_status_field(descriptor_info, "\nino:", 10);
  if (!inode_numbers.empty() && inode_numbers.front() != user.inode_number) co_return std::nullopt;
  co_return (call[6] & RWF_APPEND) != 0;
}

Task<bool> is_removing_xattr(Runtime& runtime, pid_t thread_id) {
  return is_in_system_call(runtime, thread_id, kRemoveXattrCalls);
}

Task<bool> is_opening_or_changing_name(Runtime& runtime, pid_t thread_id) {
  return is_in_system_call(runtime, thread_id, kOpenAndNameCalls);
}

// The path cannot tell which of its names is being looked up, since any may be a symbolic link. The
// kernel's stack can: fuse_atomic_open looks up only the last. On a read-only bind mount no CREATE
// follows, and its EROFS is right for an existing name only if the open is for writing.
Task<bool> is_looking_up_exclusive_name(Runtime& runtime, pid_t thread_id) {
  constexpr uint64_t kExclusiveFlags = O_CREAT | O_EXCL;
  const SystemCall call = co_await read_system_call(runtime, thread_id);
  if (call.empty() || call[0] != SYS_openat || (call[3] & kExclusiveFlags) != kExclusiveFlags ||
      (call[3] & O_ACCMODE) == O_RDONLY) {
    co_return false;
  }
  co_return read_kernel_stack(thread_id).view().find("] fuse_atomic_open+") !=
      std::string_view::npos;
}

uint32_t to_access_mask(int open_flags) {
  if ((open_flags & O_PATH) != 0) return 0;
  if ((open_flags & kOpenForExecution) != 0) return X_OK;
  const int mode = open_flags & O_ACCMODE;
  const bool writes = mode != O_RDONLY || (open_flags & O_TRUNC) != 0;
  return (mode != O_WRONLY ? R_OK : 0) | (writes ? W_OK : 0);
}

}  // namespace quorumfs::mount
