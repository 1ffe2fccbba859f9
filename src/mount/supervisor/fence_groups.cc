#include "mount/supervisor/fence_groups.h"

#include <fcntl.h>
#include <sys/fanotify.h>

#include <fstream>

#include "base/assert.h"

namespace quorumfs::mount {

Result<FenceGroups> FenceGroups::create() {
  FenceGroups result;
  for (FileDescriptor& group : result.groups) {
    // A full queue would allow the call. Without O_NONBLOCK, the event of a FIFO awaits a writer.
    group =
        FileDescriptor(fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC | FAN_NONBLOCK |
                                         FAN_REPORT_TID | FAN_UNLIMITED_QUEUE | FAN_UNLIMITED_MARKS,
                                     O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!group.is_open()) {
      return make_system_error(errno, errno == EMFILE
                                          ? "fs.fanotify.max_user_groups must allow two per mount"
                                          : "fanotify_init failed");
    }
  }
  // The kernel checks the event mask before the descriptor.
  if (fanotify_mark(result.groups[0].get(), FAN_MARK_ADD, FAN_ACCESS_PERM, -1, nullptr) != 0 &&
      errno == EINVAL) {
    return make_error(ErrorCode::not_supported,
                      "the kernel lacks CONFIG_FANOTIFY_ACCESS_PERMISSIONS");
  }
  return result;
}

Status FenceGroups::mark_filesystem(const FileDescriptor& root) const {
  if (!is_open()) return {};
  for (const FileDescriptor& group : groups) {
    if (fanotify_mark(group.get(), FAN_MARK_ADD | FAN_MARK_FILESYSTEM, FAN_ACCESS_PERM, root.get(),
                      ".") != 0) {
      return make_system_error(errno, "fanotify_mark failed on the root of the new mount");
    }
  }
  return {};
}

bool FenceGroups::has_filesystem() const {
  std::ifstream marks(fmt::format("/proc/self/fdinfo/{}", groups[0].get()));
  for (std::string line; std::getline(marks, line);) {
    if (line.starts_with("fanotify sdev:")) return true;
  }
  return false;
}

void FenceGroups::raise_fence() const {
  if (!is_open()) return;
  for (const FileDescriptor& group : groups) {
    for (const unsigned type : {FAN_MARK_MOUNT, FAN_MARK_INODE}) {
      QFS_ASSERT(fanotify_mark(group.get(), FAN_MARK_FLUSH | type, 0, -1, nullptr) == 0, "errno={}",
                 errno);
    }
  }
}

void FenceGroups::lower_fence(Scope scope, const FileDescriptor& file, const char* path,
                              absl::FunctionRef<bool()> may_lower) const {
  const unsigned type =
      scope == Scope::mount ? FAN_MARK_MOUNT : FAN_MARK_INODE | FAN_MARK_EVICTABLE;
  const unsigned flags = FAN_MARK_ADD | type | FAN_MARK_IGNORED_MASK | FAN_MARK_IGNORED_SURV_MODIFY;
  if (!may_lower()) return;
  for (const FileDescriptor& group : groups) {
    // After a failure, the next read through this mount tries again.
    std::ignore = fanotify_mark(group.get(), flags, FAN_ACCESS_PERM, file.get(), path);
    if (!may_lower()) return raise_fence();
  }
}

void FenceGroups::deny_read_events(int max_descriptor) const {
  if (!is_open()) return;
  for (const FileDescriptor& group : groups) {
    for (int descriptor = 0; descriptor <= max_descriptor; ++descriptor) {
      send_verdict(group.get(), descriptor, /*is_allowed=*/false);
    }
  }
}

void send_verdict(int group, int event_descriptor, bool is_allowed) {
  const fanotify_response response{event_descriptor,
                                   static_cast<uint32_t>(is_allowed ? FAN_ALLOW : FAN_DENY)};
  std::ignore = write(group, &response, sizeof(response));  // Fails if there is no such event.
}

}  // namespace quorumfs::mount
