#include <absl/cleanup/cleanup.h>

#include "mount/operations.h"

namespace quorumfs::mount {
namespace {

constexpr uint64_t kMaxCloneSize = kGiB;  // The reply's byte count has 32 bits.

// A live file bypasses the page cache, whose pages never expire. It still needs FLUSH, because
// closing any descriptor releases the process's fcntl locks.
constexpr uint32_t kLiveOpenFlags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;
constexpr uint32_t kSnapshotOpenFlags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH;

fuse_open_out register_file(Request& request, const Node& node,
                            std::unique_ptr<client::FileHandle> handle, int open_flags) {
  MountState& mount = request.mount;
  const bool is_readable = (to_access_mask(open_flags) & R_OK) != 0;
  if (node.is_live() &&
      mount.open_inodes.add_handle(node, handle->get_attributes_at_open(), is_readable)) {
    // The reply to a CREATE discards earlier replies by itself. The negative offset leaves the
    // pages alone, so the notification cannot block.
    if (node == request.node) {
      fuse_lowlevel_notify_inval_inode(mount.session, request.node_id, -1, 0);
    }
  }
  if ((open_flags & O_TRUNC) != 0) mount.open_inodes.record_reply(node, 0);
  if (is_readable) mount.validator.start_validation();
  return {.fh = mount.files.add_object(std::make_unique<OpenFile>(std::move(handle), is_readable)),
          .open_flags = node.is_live() ? kLiveOpenFlags : kSnapshotOpenFlags};
}

// Reads a live file into the page cache, for mmap, readahead or splice. Only the first such READ of
// a handle is classified, because the caller does not wait for later readahead.
Task<Result<BufferChain>> read_pages(Request& request, size_t size, uint64_t offset,
                                     fuse_file_info info) {
  MountState& mount = request.mount;
  OpenFile& file = mount.files.get_object(info.fh);
  const auto inode = mount.open_inodes.find_inode(request.node);
  inode->has_pages = true;
  if (!file.has_read_pages && !inode->is_spliced) {
    if (co_await is_splicing(mount.runtime, request.context.pid)) inode->is_spliced = true;
    file.has_read_pages = true;
  }
  if (inode->is_spliced) co_await mount.splice_guard.prepare_page_read(request.node);
  co_return co_await mount.client.read_file(*file.handle, offset, size);
}

// The kernel ends copy_file_range at the size that it has cached for the source. So that must be
// current before the caller continues, and takes a result of zero for the end of the file.
Task<Status> synchronize_source_size(Request& request) {
  MountState& mount = request.mount;
  const auto source = mount.open_inodes.find_inode(request.node);
  if (!source || source->clone_count > 0) co_return {};
  const Attributes file = QFS_CO_TRY(co_await mount.client.get_attributes({}, request.node.inode));
  co_return co_await mount.open_inodes.synchronize_size(request.node, file.size,
                                                        DiscardPolicy::fail);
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
  if ((info.flags & O_TRUNC) != 0) {
    QFS_CO_TRY(co_await client.mutate_file(
        *handle, operation::SetAttributes{.location = location, .size = 0, .is_open = true}));
  }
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
                             .access_mask = to_access_mask(info.flags)});
  // Another mount created a symbolic link or FIFO since the lookup. ESTALE repeats the lookup.
  if (!is_exclusive && result.has_error(ErrorCode::already_exists)) {
    co_return ErrorCode::stale_inode;
  }
  auto handle = QFS_CO_TRY(convert_stale_directory(std::move(result)));
  const Attributes attributes = handle->get_attributes_at_open();
  co_return CreateReply{make_entry_reply(request, {attributes.inode}, attributes),
                        register_file(request, {attributes.inode}, std::move(handle), info.flags)};
}

Task<Result<BufferChain>> read_file(Request& request, size_t size, uint64_t offset,
                                    fuse_file_info info) {
  if (info.fh == kProbeHandle) co_return ErrorCode::bad_descriptor;
  // Only a READ into the page cache has no lock owner.
  if (info.lock_owner == 0 && request.node.is_live() &&
      request.mount.validator.may_splice_from_page_cache()) {
    co_return co_await read_pages(request, size, offset, info);
  }
  client::FileHandle& file = request.get_file_handle(info);
  BufferChain bytes = QFS_CO_TRY(co_await request.mount.client.read_file(file, offset, size));
  // The kernel answers the next read itself if that is asynchronous and beyond its cached size.
  OpenInodeTable& inodes = request.mount.open_inodes;
  if (info.lock_owner != 0 &&
      inodes.may_have_smaller_size(request.node, file.get_size_at_last_read())) {
    std::ignore = co_await inodes.synchronize_size(request.node, file.get_size_at_last_read(),
                                                   DiscardPolicy::fail);
  }
  co_return bytes;
}

Task<Result<fuse_write_out>> write_file(Request& request, const char* data, uint32_t size,
                                        uint64_t offset, fuse_file_info info) {
  client::Client& client = request.mount.client;
  OpenFile& file = request.mount.files.get_object(info.fh);
  Buffer bytes = request.message.slice(data - request.message.data(), size);
  const bool appends = (info.flags & O_APPEND) != 0 && !info.writepage;
  if (info.writepage) {
    request.mount.open_inodes.find_inode(request.node)->has_written_pages = true;
  } else {
    request.mount.open_inodes.record_write(request.node, offset + size);
  }
  if (request.mount.buffers_writes) {
    QFS_CO_TRY(Status(file.write_status));
    WriteBuffers& buffers = request.mount.write_buffers;
    if (info.writepage || (info.flags & (O_DSYNC | O_DIRECT)) != 0) {
      co_await buffers.flush_buffer(request.node.inode);
    } else if (co_await buffers.buffer_write(file, appends ? std::nullopt : std::optional(offset),
                                             bytes.view())) {
      co_return fuse_write_out{size};
    }
  }
  if (appends) {
    const Semaphore::Permit permit = co_await file.append_mutex.acquire();
    QFS_CO_TRY(co_await client.append_file(*file.handle, std::move(bytes)));
  } else {
    QFS_CO_TRY(co_await client.write_file(*file.handle, offset, std::move(bytes)));
  }
  co_return fuse_write_out{size};
}

// Like every request but a write, it runs after the file's buffered writes.
Task<Status> sync_file(Request& request, int /*syncs_only_data*/, fuse_file_info info) {
  co_return request.mount.files.get_object(info.fh).write_status;
}

Task<Status> allocate_range(Request& request, int mode, uint64_t offset, uint64_t size,
                            fuse_file_info info) {
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE)) != 0) {
    co_return ErrorCode::not_supported;
  }
  const operation::Allocate allocate{.location = request.node.get_location(),
                                     .offset = offset,
                                     .size = size,
                                     .keeps_size = (mode & FALLOC_FL_KEEP_SIZE) != 0,
                                     .punches_hole = (mode & FALLOC_FL_PUNCH_HOLE) != 0,
                                     .is_open = true};
  QFS_CO_TRY(co_await request.mount.client.mutate_file(request.get_file_handle(info), allocate));
  co_return {};
}

Task<Result<fuse_write_out>> clone_range(Request& request, uint64_t source_offset,
                                         fuse_file_info /*source_info*/, fuse_ino_t destination_id,
                                         uint64_t destination_offset,
                                         fuse_file_info destination_info, size_t size, int flags) {
  if (flags != 0) co_return ErrorCode::invalid_argument;
  client::FileHandle& destination = request.get_file_handle(destination_info);
  const auto inode =
      request.mount.open_inodes.find_inode(request.mount.nodes.get_node(destination_id));
  ++inode->clone_count;
  const absl::Cleanup finish_clone = [&] { --inode->clone_count; };
  co_await request.mount.write_buffers.flush_buffer(destination.get_inode());
  const operation::CloneRange clone{.source = request.node.get_location(),
                                    .source_snapshot = request.node.view_txid,
                                    .source_offset = source_offset,
                                    .destination = destination.get_location(),
                                    .destination_offset = destination_offset,
                                    .size = std::min(size, kMaxCloneSize),
                                    .is_open = true};
  const auto result = QFS_CO_TRY(co_await request.mount.client.mutate_file(destination, clone));
  std::ignore = co_await synchronize_source_size(request);  // The clone has taken effect.
  co_return fuse_write_out{static_cast<uint32_t>(result.size)};
}

Task<Result<fuse_lseek_out>> seek_extent(Request& request, uint64_t offset, int whence,
                                         fuse_file_info /*info*/) {
  const uint64_t found_offset = QFS_CO_TRY(co_await request.run_unrestricted_query(
      query::SeekExtent{request.node.get_location(), offset, whence == SEEK_HOLE}));
  co_return fuse_lseek_out{found_offset};
}

}  // namespace quorumfs::mount
