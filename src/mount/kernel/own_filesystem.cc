#include "mount/kernel/own_filesystem.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <unistd.h>

#include "mount/kernel/libfuse.h"

namespace quorumfs::mount {

int isolate_descriptors(int device) {
  if (close_range(device + 1, UINT32_MAX, CLOSE_RANGE_UNSHARE) != 0) return device;
  close_range(0, device - 1, 0);
  const int clone = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  if (clone < 0 || ioctl(clone, FUSE_DEV_IOC_CLONE, &device) != 0) return device;
  close_range(device, device, 0);  // ThreadSanitizer takes a close(2) for one in the shared table.
  return clone;
}

Result<FileDescriptor> open_detached_root(int device) {
  const FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  if (!context.is_open() ||
      fsconfig(context.get(), FSCONFIG_SET_STRING, "fd", std::to_string(device).c_str(), 0) != 0 ||
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error(errno, "cannot find the mount's superblock");
  }
  FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  if (!root.is_open()) return make_system_error(errno, "cannot create a detached mount");
  return root;
}

}  // namespace quorumfs::mount
