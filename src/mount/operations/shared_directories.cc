#include "mount/operations/shared_directories.h"

#include "mount/kernel/calling_thread.h"

namespace quorumfs::mount {

Task<std::optional<Attributes>> find_checked_permissions(Request& request) {
  MountState& mount = request.mount;
  if (!request.node.is_live() || !mount.client.find_only_permissions(request.node.inode) ||
      !co_await is_opening_or_changing_name(mount.runtime, request.context.pid)) {
    co_return std::nullopt;
  }
  co_return mount.client.find_only_permissions(request.node.inode);
}

// Without write permission, the kernel would report EACCES for a name that exists.
Task<bool> precedes_exclusive_create(Request& request) {
  MountState& mount = request.mount;
  const InodeId directory = request.node.inode;
  if (!request.node.is_live() || mount.client.is_lagging() ||
      !co_await is_looking_up_exclusive_name(mount.runtime, request.context.pid)) {
    co_return false;
  }
  co_return mount.client.skip_lookup(request.get_caller(), directory);
}

}  // namespace quorumfs::mount
