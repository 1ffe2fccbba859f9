// The opening and closing of files.
#include <absl/cleanup/cleanup.h>

#include "mount/operations/operations.h"

namespace quorumfs::mount {
namespace {

// A live file bypasses the page cache, whose pages never expire. It still needs FLUSH, because
// closing any descriptor releases the process's fcntl locks.
constexpr uint32_t kLiveOpenFlags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;
constexpr uint32_t kSnapshotOpenFlags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH;

bool is_readable(int open_flags) { return (to_access_mask(open_flags) & R_OK) != 0; }

// Returns the state of a live file, after adding a handle with `open_flags` to it.
OpenInode& add_live_handle(MountState& mount, const Node& node, uint64_t node_id,
                           const client::FileHandle& handle, int open_flags) {
  OpenInode& inode = mount.open_inodes.add_handle(node, node_id, handle.get_attributes_at_open(),
                                                  is_readable(open_flags));
  inode.is_appended |= (open_flags & O_APPEND) != 0;
  return inode;
}

std::unique_ptr<OpenFile> unregister_file(MountState& mount, const Node& node, uint64_t handle_id) {
  std::unique_ptr<OpenFile> file = mount.files.take_object(handle_id);
  if (!node.is_live()) return file;
  mount.open_inodes.remove_handle(node, file->is_readable);
  return file;
}

fuse_open_out register_file(Request& request, const Node& node,
                            std::unique_ptr<client::FileHandle> handle, int open_flags) {
  MountState& mount = request.mount;
  const uint64_t handle_id = mount.files.add_object(
      std::make_unique<OpenFile>(std::move(handle), is_readable(open_flags)));
  request.undo_open = [&mount, node, handle_id] { unregister_file(mount, node, handle_id); };
  return {.fh = handle_id, .open_flags = node.is_live() ? kLiveOpenFlags : kSnapshotOpenFlags};
}

Task<Status> finish_live_open(Request& request, client::FileHandle& handle, int open_flags) {
  MountState& mount = request.mount;
  OpenInode& inode = add_live_handle(mount, request.node, request.node_id, handle, open_flags);
  absl::Cleanup remove_handle = [&] {
    mount.open_inodes.remove_handle(request.node, is_readable(open_flags));
  };
  if (inode.handle_count == 1) mount.open_inodes.discard_replies(inode);  // Some may be untracked.
  if (inode.is_suspended) {
    QFS_CO_TRY(co_await mount.updater.update_for_caller(request.node.inode));
  } else if (is_readable(open_flags) && (inode.reader_count == 1 || inode.refresh_count > 0)) {
    // The kernel's size comes from a lookup, which is older than the open.
    inode.distrust_written_size();
    const Status status = co_await mount.open_inodes.synchronize_size(
        request.node, handle.get_attributes_at_open().size, DiscardPolicy::fail);
    // An update delays the writes that have made the kernel discard the size.
    if (!status) QFS_CO_TRY(co_await mount.updater.update_for_caller(request.node.inode));
  }
  if ((open_flags & O_TRUNC) != 0) {
    request.start_resize(request.node);
    QFS_CO_TRY(co_await mount.client.mutate_file(
        handle,
        operation::SetAttributes{.location = handle.get_location(), .size = 0, .is_open = true}));
    mount.open_inodes.record_reply(request.node, 0);
    QFS_CO_TRY(co_await mount.updater.update_aliases(request.node));
  }
  std::move(remove_handle).Cancel();
  co_return {};
}

}  // namespace

Task<Result<fuse_open_out>> open_file(Request& request, fuse_file_info info) {
  if (request.mount.refresher.is_probe_thread(request.context.pid)) {
    co_return fuse_open_out{.fh = kProbeHandle, .open_flags = kLiveOpenFlags | FOPEN_NOFLUSH};
  }
  client::Client& client = request.mount.client;
  const Location location = request.node.get_location();
  auto handle = QFS_CO_TRY(co_await client.open_file(
      request.get_caller(), location, to_access_mask(info.flags), request.node.view_txid));
  if (request.node.is_live()) QFS_CO_TRY(co_await finish_live_open(request, *handle, info.flags));
  co_return register_file(request, request.node, std::move(handle), info.flags);
}

Task<Result<CreateReply>> create_file(Request& request, const char* name, mode_t mode,
                                      fuse_file_info info) {
  if (!request.node.is_live()) co_return ErrorCode::read_only;
  const bool is_exclusive = (info.flags & O_EXCL) != 0;
  auto result = co_await request.mount.client.create_file(
      request.get_caller(), {.location = {request.node.inode, name},
                             .mode = mode,
                             .is_exclusive = is_exclusive,
                             .truncates = (info.flags & O_TRUNC) != 0,
                             .access_mask = to_access_mask(info.flags),
                             .umask = request.context.umask,
                             .protected_regular = request.mount.protected_regular.read_value()});
  // Another mount created a symbolic link or FIFO since the lookup. ESTALE repeats the lookup.
  if (!is_exclusive && result.has_error(ErrorCode::already_exists)) {
    co_return ErrorCode::stale_inode;
  }
  auto handle = QFS_CO_TRY(convert_stale_directory(std::move(result)));
  const Node node{handle->get_inode()};
  const fuse_entry_out entry = make_entry_reply(request, node, handle->get_attributes_at_open());
  add_live_handle(request.mount, node, entry.nodeid, *handle, info.flags);
  request.start_resize(node);
  co_return CreateReply{entry, register_file(request, node, std::move(handle), info.flags)};
}

// Sent by each close(2), which releases the process's fcntl locks, whichever descriptor took them.
Task<Status> flush_file(Request& request, fuse_file_info info) {
  if (info.fh == kProbeHandle) co_return {};
  OpenFile& file = request.mount.files.get_object(info.fh);
  file.lock_owners.erase({LockFamily::fcntl, info.lock_owner});
  QFS_CO_TRY(co_await request.mount.client.release_locks(*file.handle, LockFamily::fcntl,
                                                         info.lock_owner));
  co_return file.write_status;
}

// The remaining owners are those of flock and open file description locks.
Task<Status> release_file(Request& request, fuse_file_info info) {
  if (info.fh == kProbeHandle) co_return {};
  MountState& mount = request.mount;
  const std::unique_ptr<OpenFile> file = unregister_file(mount, request.node, info.fh);
  if (file->lock_owners.empty()) co_return {};
  const auto registration = mount.unlocking_inodes.insert(request.node.inode);
  const absl::Cleanup finish_unlock = [&] {
    mount.unlocking_inodes.erase(registration);
    mount.unlock_finished.notify_all();
  };
  for (const auto& [family, owner] : file->lock_owners) {
    // After a timeout the client goes on releasing in the background.
    std::ignore = co_await mount.client.release_locks(*file->handle, family, owner);
  }
  co_return {};
}

}  // namespace quorumfs::mount
