// The inode flags of a directory. The only one is FS_CASEFOLD_FL.
#include <linux/fs.h>

#include "mount/operations/operations.h"

namespace quorumfs::mount {

// The kernel also sends FS_IOC_FSGETXATTR before each change. That has no bit for this flag.
Task<Result<std::string>> get_inode_flags(Request& request, unsigned command, size_t size) {
  const Node& node = request.node;
  uint32_t flags = 0;
  if (command == FS_IOC_GETFLAGS && !node.is_snapshot_list()) {
    const Attributes directory = QFS_CO_TRY(
        co_await request.mount.client.get_attributes({}, node.inode, F_OK, node.view_txid));
    if (directory.is_case_insensitive()) flags = FS_CASEFOLD_FL;
  }
  std::string reply(get_reply_bytes(fuse_ioctl_out{}));
  reply.append(get_reply_bytes(flags));
  reply.resize(sizeof(fuse_ioctl_out) + size);
  co_return reply;
}

Task<Result<fuse_ioctl_out>> set_inode_flags(Request& request, uint32_t flags) {
  if ((flags & ~FS_CASEFOLD_FL) != 0) co_return ErrorCode::not_supported;
  QFS_CO_TRY(co_await request.run_mutation(operation::SetAttributes{
      .location = request.node.get_location(), .is_case_insensitive = flags != 0}));
  co_return fuse_ioctl_out{};
}

}  // namespace quorumfs::mount
