// The opening and closing of existing files.
#include <absl/cleanup/cleanup.h>

#include "mount/operations/grant_operations.h"
#include "mount/operations/operations.h"
#include "mount/operations/staging_operations.h"

namespace quorumfs::mount {
namespace {

// A live file bypasses the page cache, whose pages never expire. It still needs FLUSH, because
// closing any descriptor releases the process's fcntl locks.
constexpr uint32_t kLiveOpenFlags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;
constexpr uint32_t kSnapshotOpenFlags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH;

std::unique_ptr<OpenFile> unregister_file(Request& request, uint64_t handle_id) {
  std::unique_ptr<OpenFile> file = request.mount.files.take_object(handle_id);
  if (request.node.is_live()) {
    request.mount.cache.remove_handle(request.upcall.node_id, handle_id, file->access_mask);
  }
  return file;
}

// Only a handle that writes uses the caller's groups and capabilities after the open.
Task<Result<std::unique_ptr<client::FileHandle>>> open_handle(const Request& request,
                                                              uint32_t access_mask) {
  const auto open_as = [&](Caller caller) {
    return request.mount.client.open_file(std::move(caller), request.node.get_location(),
                                          access_mask, request.node.view_txid);
  };
  if ((access_mask & W_OK) == 0 && request.is_access_certain(access_mask)) {
    auto handle = co_await open_as(request.get_minimal_caller());
    // The mode may have changed since.
    if (!handle.has_error(ErrorCode::access_denied)) co_return handle;
  }
  co_return co_await open_as(request.get_caller());
}

}  // namespace

fuse_open_out register_file(MountState& mount, const Node& node,
                            std::unique_ptr<client::FileHandle> handle, uint32_t access_mask) {
  auto file = std::make_unique<OpenFile>(std::move(handle), access_mask);
  file->synced_failure_number = file->unlocked_failure_number =
      mount.cache.get_write_back_failure_count();
  return {.fh = mount.files.add_object(std::move(file)),
          .open_flags = CacheOwner::keeps_contents(node) ? kSnapshotOpenFlags : kLiveOpenFlags};
}

Task<> wait_for_text_releases(MountState& mount, InodeId file, uint32_t access_mask) {
  const auto is_open = [&] { return mount.cache.is_text_busy(file, access_mask); };
  if (!is_open()) co_return;
  co_await mount.background_queue.wait_for_release(is_open);
  co_await mount.cache.wait_for_releases(file, access_mask);
}

Task<Result<fuse_open_out>> open_file(Request& request, fuse_file_info info) {
  MountState& mount = request.mount;
  const Node& node = request.node;
  const uint32_t access_mask = to_access_mask(info.flags);
  if (mount.cache.needs_adoption(request.upcall.node_id)) {
    QFS_CO_TRY(co_await mount.cache.adopt_node(request.upcall, node.inode, request.get_caller()));
  }
  if (node.is_live()) co_await wait_for_text_releases(mount, node.inode, access_mask);
  auto handle = QFS_CO_TRY(co_await open_handle(request, access_mask));
  request.upcall.has_waited_for_view = true;  // In the client's open.
  if (!node.is_live()) co_return register_file(mount, node, std::move(handle), access_mask);

  if (mount.cache.is_text_busy(node.inode, access_mask)) co_return ErrorCode::busy;
  client::FileHandle& file = *handle;
  const Attributes& attributes = file.get_version().attributes;
  if ((access_mask & W_OK) != 0) end_attribute_grant(request);
  if (has_only_version(request, attributes)) request.upcall.only_sent_size = attributes.size;
  QFS_CO_TRY(mount.cache.add_opened_handle(request.upcall, file, access_mask));
  fuse_open_out reply = register_file(mount, node, std::move(handle), access_mask);
  absl::Cleanup undo_open = [&] { unregister_file(request, reply.fh); };
  if (const LookupHistory::Lookup& lookup = mount.lookups.get_lookups(request.context.pid).current;
      lookup.inode == node.inode) {
    mount.cache.record_directory(node.inode, lookup.entry.parent);
  }
  if ((info.flags & O_APPEND) != 0) mount.cache.record_appender(request.upcall);
  QFS_CO_TRY(co_await mount.cache.finish_open(request.upcall.node_id));
  // Each mmap of a handle with direct I/O drops all pages. A library's first open cannot keep any,
  // so only a file with pages costs a look at /proc.
  const bool is_program =
      access_mask == X_OK ||
      (access_mask == R_OK && mount.cache.has_current_pages(request.upcall.node_id) &&
       co_await mount.cache.is_in_dynamic_linker(request.context.pid));
  OpenFile& opened = mount.files.get_object(reply.fh);
  opened.is_program = is_program;
  opened.has_small_buffer = needs_small_buffer(mount, node, attributes);
  const bool keeps_pages = mount.cache.keep_pages(request.upcall.node_id, access_mask, is_program);
  if (is_program) reply.open_flags = 0;
  if (keeps_pages) reply.open_flags |= FOPEN_KEEP_CACHE;
  std::move(undo_open).Cancel();
  co_return reply;
}

// Sent by each close(2), which releases the process's fcntl locks, whichever descriptor took them.
Task<Status> flush_file(Request& request, fuse_file_info info) {
  request.mount.cache.record_handle_use(request.upcall.node_id, info.fh);
  OpenFile& file = request.mount.files.get_object(info.fh);
  file.was_flushed = true;
  // The kernel caches st_blksize, which may have changed with the data that these reads fetched.
  if (file.read_size >= kMaxChunkSize && std::exchange(file.has_small_buffer, false)) {
    request.mount.cache.discard_replies(request.upcall.node_id);
  }
  file.lock_owners.erase({LockFamily::fcntl, info.lock_owner});
  if (!file.lock_owners.empty() && !std::exchange(file.may_be_closed, true)) {
    request.mount.flushed_lock_inodes.insert(request.node.inode);
  }
  QFS_CO_TRY(co_await request.mount.client.release_locks(*file.handle, LockFamily::fcntl,
                                                         info.lock_owner));
  // The failure stays for the next fsync, since this may be a child that closes its copy.
  if ((file.access_mask & W_OK) != 0) {
    QFS_CO_TRY(
        request.mount.cache.check_write_backs(request.upcall.node_id, file.synced_failure_number));
    QFS_CO_TRY(check_staged_changes(request.mount));
  }
  co_return file.write_status;
}

// The remaining owners are those of flock and open file description locks.
Task<Status> release_file(Request& request, fuse_file_info info) {
  MountState& mount = request.mount;
  const std::unique_ptr<OpenFile> file = unregister_file(request, info.fh);
  if (file->may_be_closed) mount.flushed_lock_inodes.extract(request.node.inode);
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
