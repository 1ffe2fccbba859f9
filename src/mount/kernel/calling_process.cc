#include "mount/kernel/calling_process.h"

#include "mount/kernel/proc_files.h"

namespace quorumfs::mount {

bool is_being_killed(pid_t thread_id) {
  constexpr uint64_t kSignaledFlag = 0x400;  // The kernel's PF_SIGNALED.
  const Buffer stat = read_proc_file(open_proc_file(thread_id, "stat"));
  return (parse_stat_field(stat, StatField::flags).value_or(0) & kSignaledFlag) != 0;
}

bool is_unmount_program(pid_t thread_id) {
  return read_proc_file(open_proc_file(thread_id, "comm")).view() == "umount\n";
}

}  // namespace quorumfs::mount
