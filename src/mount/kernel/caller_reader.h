// The credentials of callers. A FUSE request carries only a thread ID, a uid and a gid.
#pragma once

#include <sys/types.h>

#include "io/file_descriptor.h"
#include "mount/kernel/proc_files.h"
#include "protocol/file_types.h"

namespace quorumfs::mount {

// Nothing reports a change of a thread's credentials, so each call reads them afresh. What cannot
// be read grants nothing.
class CallerReader {
 public:
  CallerReader();

  // A caller that /proc does not show counts as checked by the kernel.
  Caller read_caller(pid_t thread_id, uid_t uid, gid_t gid);

 private:
  // Limits `mask` to the files on which the thread's user namespace allows its use.
  Capabilities read_capability_scope(pid_t thread_id, uint32_t mask);

  const bool has_own_proc_filesystem_;
  const std::string user_namespace_;
  ProcFileCache status_files_{"status"};
  ProcFileCache user_namespace_links_{"ns/user"};
};

// A sysctl of one digit, such as "fs/protected_hardlinks". If it cannot be read, its value is
// `default_value`.
class SystemSetting {
 public:
  SystemSetting(std::string_view name, uint8_t default_value);
  uint8_t read_value() const;

 private:
  const FileDescriptor file_;
  const uint8_t default_value_;
};

}  // namespace quorumfs::mount
