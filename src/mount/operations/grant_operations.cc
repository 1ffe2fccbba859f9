#include "mount/operations/grant_operations.h"

namespace quorumfs::mount {
namespace {

MetadataGrants::RequestKind classify_request(uint32_t opcode) {
  switch (opcode) {
    // The kernel can queue these behind the thread's later requests. A page fault or a security
    // module can also send them in the middle of a READDIRPLUS or LOOKUP.
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_GETXATTR:
      return MetadataGrants::RequestKind::background;
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return MetadataGrants::RequestKind::mutation;
    default:
      return MetadataGrants::RequestKind::ordinary;
  }
}

}  // namespace

void record_request(Request& request) {
  const uint32_t opcode = request.get_header().opcode;
  const MetadataGrants::RequestKind kind = classify_request(opcode);
  if (kind != MetadataGrants::RequestKind::background) {
    request.mount.moves.record_request(request.context.pid);
    request.mount.link_removals.record_request(request.context.pid);
    request.mount.move_attempts.record_request(
        request.context.pid, request.node.inode,
        opcode == FUSE_LOOKUP || opcode == FUSE_GETATTR || opcode == FUSE_READLINK);
  }
  if (request.mount.grants == nullptr) return;
  request.activity.thread_id = request.context.pid;
  // The root's node ID need not be its inode number, by which the grants know it.
  request.activity.node_id =
      request.node.has_own_id() ? to_underlying(request.node.inode) : request.upcall.node_id;
  request.activity.reads_entries =
      (opcode == FUSE_LOOKUP || opcode == FUSE_READDIR || opcode == FUSE_READDIRPLUS) &&
      !request.mount.walker.is_walking_thread(request.context.pid);
  request.mount.grants->record_request(request.activity, kind);
}

}  // namespace quorumfs::mount
