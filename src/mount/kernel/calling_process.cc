#include "mount/kernel/calling_process.h"

#include "mount/kernel/proc_files.h"

namespace quorumfs::mount {

bool is_being_killed(pid_t thread_id) {
  constexpr uint64_t kSignaledFlag = 0x400;  // The kernel's PF_SIGNALED.
  constexpr size_t kFlagsFieldIndex = 6;     // Counted from the state, which follows the name.
  const Buffer text = read_proc_file(open_proc_file(thread_id, "stat"));
  size_t position = text.view().rfind(") ");
  for (size_t index = 0; index <= kFlagsFieldIndex && position != std::string_view::npos; ++index) {
    position = text.view().find(' ', position + 1);
  }
  if (position == std::string_view::npos) return false;
  const std::vector<uint64_t> numbers = parse_numbers(text.view().substr(position + 1), 10);
  return !numbers.empty() && (numbers.front() & kSignaledFlag) != 0;
}

bool is_unmount_program(pid_t thread_id) {
  return read_proc_file(open_proc_file(thread_id, "comm")).view() == "umount\n";
}

}  // namespace quorumfs::mount
