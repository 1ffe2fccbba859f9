#include "mount/kernel/busy_threads.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "mount/kernel/calling_thread.h"
#include "mount/kernel/proc_files.h"

namespace quorumfs::mount {
namespace {

constexpr uint64_t kKernelThreadFlag = 0x200000;  // PF_KTHREAD.
constexpr size_t kMaxListingCount = 100;
// Of the outermost functions of a complete kernel stack, on x86-64 and on arm64.
constexpr std::string_view kKernelEntryPrefixes[] = {"asm_", "entry_", "el0t_", "ret_from_fork"};
// Each path walk has several functions with one of these in their names.
constexpr std::string_view kPathFunctionParts[] = {"path_",     "lookup", "walk",
                                                   "filename_", "_open",  "fuse"};
// Of the functions between the kernel's entry and the scheduler on a return to user mode.
constexpr std::string_view kReturnFunctionPrefixes[] = {"asm_",
                                                        "entry_",
                                                        "sysvec_",
                                                        "common_interrupt",
                                                        "irqentry_exit",
                                                        "do_syscall_64",
                                                        "syscall_exit_to_user_mode",
                                                        "exit_to_user_mode",
                                                        "el0",
                                                        "__el0_",
                                                        "do_notify_resume"};

bool has_exited(pid_t thread_id) { return sched_getscheduler(thread_id) < 0 && errno == ESRCH; }

std::optional<std::vector<pid_t>> list_ids(const std::string& directory) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().native(), &id)) ids.push_back(id);
  }
  return error ? std::nullopt : std::optional(ids);
}

// A listing can skip threads if one that it has returned exits meanwhile.
std::vector<pid_t> list_threads(pid_t process_id) {
  absl::flat_hash_set<pid_t> seen_ids{kAnonymousThreadId};
  for (size_t count = 0; count < kMaxListingCount; ++count) {
    const auto ids = list_ids(fmt::format("/proc/{}/task", process_id));
    if (ids && std::ranges::none_of(*ids, has_exited)) return *ids;
    if (has_exited(process_id)) return {};
    if (ids) seen_ids.insert(ids->begin(), ids->end());
  }
  return {seen_ids.begin(), seen_ids.end()};
}

bool has_any_prefix(std::string_view function, std::span<const std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return function.starts_with(prefix); });
}

// Returns the functions of the thread's kernel stack, innermost first. The result is empty without
// CAP_SYS_ADMIN, or if the stack is incomplete, as while the thread is on a processor.
std::vector<std::string> read_complete_stack(pid_t thread_id) {
  const Buffer stack = read_proc_file(open_proc_file(thread_id, "stack"));
  std::vector<std::string> functions =
      absl::StrSplit(std::string(stack.view()), '\n', absl::SkipEmpty());
  for (std::string& line : functions) line.erase(0, line.find(' ') + 1);  // "[<0>] name+0x1/0x2"
  if (functions.empty() || !has_any_prefix(functions.back(), kKernelEntryPrefixes)) return {};
  return functions;
}

bool may_be_in_path_walk(pid_t thread_id) {
  const std::vector<std::string> functions = read_complete_stack(thread_id);
  return functions.empty() || std::ranges::any_of(functions, [](std::string_view function) {
           return std::ranges::any_of(kPathFunctionParts, [&](std::string_view part) {
             return function.find(part) != std::string_view::npos;
           });
         });
}

}  // namespace

std::vector<pid_t> select_path_walkers(std::vector<pid_t> thread_ids) {
  std::erase_if(thread_ids, std::not_fn(may_be_in_path_walk));
  return thread_ids;
}

// If the thread resumes during a read, the stack can end early at an interrupt of kernel code. A
// second read excludes that.
bool is_preempted_in_user_mode(pid_t thread_id) {
  const std::vector<std::string> functions = read_complete_stack(thread_id);
  const auto is_return_function = [](std::string_view function) {
    return has_any_prefix(function, kReturnFunctionPrefixes);
  };
  return !functions.empty() && std::ranges::all_of(functions, is_return_function) &&
         functions == read_complete_stack(thread_id);
}

// Whatever hides a process also hides the kernel's own threads.
std::vector<pid_t> read_busy_threads() {
  const auto process_ids = list_ids("/proc");
  if (!process_ids || !has_own_proc_filesystem()) return {kAnonymousThreadId};
  absl::flat_hash_set<pid_t> busy_ids;
  bool shows_kernel_threads = false;
  for (const pid_t process_id : *process_ids) {
    if (process_id == getpid()) continue;
    const Buffer stat = read_proc_file(open_proc_file(process_id, "stat"));
    if ((parse_stat_field(stat, StatField::flags).value_or(0) & kKernelThreadFlag) != 0) {
      shows_kernel_threads = true;
      continue;
    }
    for (const pid_t thread_id : list_threads(process_id)) {
      const std::optional<ThreadState> state = read_thread_state(thread_id);
      if (!state || state->activity != ThreadActivity::idle) busy_ids.insert(thread_id);
    }
  }
  if (!shows_kernel_threads) busy_ids.insert(kAnonymousThreadId);
  return {busy_ids.begin(), busy_ids.end()};
}

bool may_have_blocked_thread(int pidfd) {
  const Buffer info = read_proc_file(open_proc_file(getpid(), fmt::format("fdinfo/{}", pidfd)));
  const std::vector<uint64_t> process_id = parse_status_field(info, "\nPid:", 10);
  if (process_id.empty() || !has_own_proc_filesystem()) return true;
  return std::ranges::any_of(list_threads(static_cast<pid_t>(process_id[0])), [](pid_t thread_id) {
    const std::optional<ThreadState> state = read_thread_state(thread_id);
    return !state || state->activity == ThreadActivity::blocked;
  });
}

}  // namespace quorumfs::mount
