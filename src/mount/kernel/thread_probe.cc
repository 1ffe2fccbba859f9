#include "mount/kernel/thread_probe.h"

#include <fcntl.h>

#include "mount/kernel/calling_thread.h"
#include "mount/kernel/proc_files.h"

namespace quorumfs::mount {

ThreadProbe::ThreadProbe()
    : stat_file_(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)),
      call_file_(open("/proc/thread-self/syscall", O_RDONLY | O_CLOEXEC)) {}

bool ThreadProbe::is_blocked(std::optional<uint64_t> call_number) const {
  // The call is read first: a thread that was in it has at least begun it when its state is read.
  if (call_number) {
    const Buffer call = read_proc_file(call_file_);
    if (!call.empty() && !call.view().starts_with(fmt::format("{} ", *call_number))) return false;
  }
  const std::optional<ThreadState> state = read_thread_state(stat_file_);
  return state && state->activity == ThreadActivity::blocked;
}

}  // namespace quorumfs::mount
