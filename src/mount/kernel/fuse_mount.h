// Creates, changes and removes the kernel's mount.
#pragma once

#include <sys/types.h>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "mount/kernel/mount_flags.h"

namespace quorumfs::mount {

struct FuseMount {
  FileDescriptor device;  // Of /dev/fuse, non-blocking.
  // The mount, which no path reaches until attach_mount. None if fusermount3 has made it, because
  // it is then attached already.
  FileDescriptor detached_root;
  dev_t device_number = 0;
  uint64_t mount_id = 0;  // As in /proc/self/mountinfo.
};

// False if create_mount needs fusermount3.
bool can_create_detached_mount();

// Uses fusermount3 if the process may not mount by itself. `source_name` becomes the first column
// of /proc/mounts. It waits for no request.
Result<FuseMount> create_mount(const std::string& source_name, const std::string& mount_point,
                               const MountFlags& flags);

Status attach_mount(const FileDescriptor& detached_root, const std::string& mount_point);

// Replaces the flags of the QuorumFS mount at `mount_point`.
Status remount_filesystem(const std::string& mount_point, const MountFlags& flags);

// Returns an O_PATH descriptor, or none if `mount_point` no longer shows the filesystem with
// `device_number`. The mount is busy while it is open.
FileDescriptor open_mount_root(const std::string& mount_point, dev_t device_number);

// Unmounts lazily, wherever the mount is now, unless it is gone or covered.
void detach_mount(uint64_t mount_id, dev_t device_number);

}  // namespace quorumfs::mount
