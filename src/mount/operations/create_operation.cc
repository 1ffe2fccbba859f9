#include "mount/operations/create_operation.h"

#include <absl/cleanup/cleanup.h>

#include "mount/operations/operations.h"

namespace quorumfs::mount {

Task<Result<CreateReply>> create_file(Request& request, const char* name, mode_t mode,
                                      fuse_file_info info) {
  if (!request.node.is_live()) co_return ErrorCode::read_only;
  MountState& mount = request.mount;
  const uint32_t access_mask = to_access_mask(info.flags);
  const operation::Create create{.location = {request.node.inode, name},
                                 .mode = mode,
                                 .is_exclusive = (info.flags & O_EXCL) != 0,
                                 .truncates = (info.flags & O_TRUNC) != 0,
                                 .access_mask = access_mask,
                                 .umask = request.context.umask,
                                 .protected_regular = mount.protected_regular.read_value()};
  auto result = co_await mount.client.create_file(request.get_caller(), create);
  // Another mount created a symbolic link or FIFO since the lookup. ESTALE repeats the lookup.
  if (!create.is_exclusive && result.has_error(ErrorCode::already_exists)) {
    co_return ErrorCode::stale_inode;
  }
  auto handle = QFS_CO_TRY(convert_stale_directory(std::move(result)));
  const client::FileHandle& file = *handle;
  const Node node{file.get_inode()};
  const fuse_open_out open = register_file(mount, node, std::move(handle), access_mask);
  request.upcall.node_id = to_underlying(node.inode);
  absl::Cleanup undo_open = [&] { mount.files.take_object(open.fh); };
  QFS_CO_TRY(mount.cache.add_created_handle(request.upcall, file, access_mask, open.fh));
  std::move(undo_open).Cancel();
  mount.cache.record_directory(node.inode, request.node.inode);
  const CreateReply reply{make_entry_reply(request, node, file.get_attributes_at_open()), open};
  if ((info.flags & O_APPEND) != 0) mount.cache.record_appender(request.upcall);
  mount.lookups.get_lookups(request.context.pid).created_file = {node.inode};
  co_return reply;
}

// Anonymous callers cannot be told apart, so each of their requests about a file counts.
bool follows_create(const Request& request) {
  const uint32_t opcode = request.get_header().opcode;
  if (opcode != FUSE_GETATTR && opcode != FUSE_GETXATTR) return false;
  MountState& mount = request.mount;
  LookupHistory::CreatedFile& file = mount.lookups.get_lookups(request.context.pid).created_file;
  const InodeId inode = request.node.inode;
  if (request.context.pid == kAnonymousThreadId) {
    return file.inode != InodeId{} && inode != mount.nodes.get_root().inode &&
           !mount.cached_directories.has_directory(inode);
  }
  if (opcode == FUSE_GETATTR && std::exchange(file.has_requested_attributes, true)) file = {};
  return file.inode == inode;
}

}  // namespace quorumfs::mount
