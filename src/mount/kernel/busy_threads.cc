#include "mount/kernel/busy_threads.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <sched.h>
#include <unistd.h>

#include <filesystem>
#include <functional>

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

// The stack is empty without CAP_SYS_ADMIN, and incomplete while the thread is on a processor.
bool may_be_in_path_walk(pid_t thread_id) {
  const Buffer stack = read_proc_file(open_proc_file(thread_id, "stack"));
  const std::string_view text = stack.view();
  const size_t last_index = text.rfind("] ");
  if (last_index == std::string_view::npos) return true;
  const std::string_view outermost_function = text.substr(last_index + 2);
  const auto is_outermost = [&](std::string_view prefix) {
    return outermost_function.starts_with(prefix);
  };
  const auto is_in_stack = [&](std::string_view part) {
    return text.find(part) != std::string_view::npos;
  };
  return std::ranges::none_of(kKernelEntryPrefixes, is_outermost) ||
         std::ranges::any_of(kPathFunctionParts, is_in_stack);
}

}  // namespace

std::vector<pid_t> select_path_walkers(std::vector<pid_t> thread_ids) {
  std::erase_if(thread_ids, std::not_fn(may_be_in_path_walk));
  return thread_ids;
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
