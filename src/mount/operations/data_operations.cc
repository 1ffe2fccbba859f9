#include "mount/operations/operations.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxPageReadCount = 4;   // For one READ of a file whose size keeps changing.
constexpr uint64_t kMaxCloneSize = kGiB;  // The reply's byte count has 32 bits.

// Reads a live file into the page cache, for mmap, readahead or splice. Only the first such READ of
// a handle is classified, because the caller does not wait for later readahead.
Task<Result<BufferChain>> read_pages(Request& request, size_t size, uint64_t offset,
                                     fuse_file_info info) {
  MountState& mount = request.mount;
  OpenFile& file = mount.files.get_object(info.fh);
  const auto inode = mount.open_inodes.find_inode(request.node);
  ++inode->page_read_count;
  if (!file.has_read_pages && !inode->is_spliced) {
    if (co_await is_splicing(mount.runtime, request.context.pid)) inode->is_spliced = true;
    file.has_read_pages = true;
  }
  // The kernel fills a short READ with zeros, which are visible if its size is too large.
  for (size_t read_count = 1;; ++read_count) {
    BufferChain bytes =
        QFS_CO_TRY(co_await mount.client.read_version(*file.handle, {}, offset, size)).bytes;
    const uint64_t end = offset + get_total_size(bytes);
    if (end == offset + size) co_return bytes;
    const bool is_inflated = inode->may_be_inflated();
    if (!is_inflated && (read_count >= kMaxPageReadCount || !inode->may_have_larger_size(end))) {
      co_return bytes;
    }
    const Status status = co_await mount.open_inodes.synchronize_size(
        request.node, end, is_inflated ? DiscardPolicy::retry : DiscardPolicy::fail,
        /*holds_pages=*/true);
    if (is_inflated && !status) co_return status.error();
  }
}

// The kernel ends copy_file_range at the size that it has cached for the source. So that must be
// current before the caller continues, and takes a result of zero for the end of the file.
Task<Status> synchronize_source_size(Request& request) {
  MountState& mount = request.mount;
  const auto source = mount.open_inodes.find_inode(request.node);
  if (!source || source->resizes.has_requests()) co_return {};
  const Attributes file = QFS_CO_TRY(co_await mount.client.get_attributes({}, request.node.inode));
  co_return co_await mount.open_inodes.synchronize_size(request.node, file.size,
                                                        DiscardPolicy::fail);
}

}  // namespace

Task<Result<BufferChain>> read_file(Request& request, size_t size, uint64_t offset,
                                    fuse_file_info info) {
  // Only a READ into the page cache has no lock owner.
  if (info.lock_owner == 0 && request.node.is_live()) {
    request.waits_for_open_files = false;
    co_return co_await read_pages(request, size, offset, info);
  }
  client::FileHandle& file = request.get_file_handle(info);
  auto [bytes, version] =
      QFS_CO_TRY(co_await request.mount.client.read_file_data(file, offset, size));
  // The kernel answers the next read itself if that is asynchronous and beyond its cached size.
  OpenInodeTable& inodes = request.mount.open_inodes;
  if (info.lock_owner != 0 && inodes.may_have_smaller_size(request.node, version.attributes.size)) {
    std::ignore = co_await inodes.synchronize_size(request.node, version.attributes.size,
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
  const auto inode = request.mount.open_inodes.find_inode(request.node);
  inode->is_appended |= appends;
  if (inode->inflation_count > 0 && offset >= kSizeInflation) {
    // An append by RWF_APPEND, or the first after F_SETFL.
    co_return make_error(ErrorCode::no_quorum, "an append began while the file's lease had lapsed");
  }
  if (info.writepage) {
    inode->has_written_pages = true;
    request.waits_for_open_files = false;  // A drop waits for this request.
  } else {
    while (inode->update_count > 0) co_await inode->update_finished.wait();
    request.mount.open_inodes.expect_write(request.node, offset + size);
  }
  if (request.mount.buffers_writes) {
    QFS_CO_TRY(Status(file.write_status));
    WriteBuffers& buffers = request.mount.write_buffers;
    if (info.writepage || (info.flags & (O_DSYNC | O_DIRECT)) != 0) {
      co_await buffers.flush_buffer(request.node.inode);
    } else if (co_await buffers.buffer_write(file, appends ? std::nullopt : std::optional(offset),
                                             bytes.view())) {
      request.mount.open_inodes.record_write(request.node, offset + size);
      request.waits_for_open_files = false;  // An update would flush the buffer.
      co_return fuse_write_out{size};
    }
  }
  std::optional<Semaphore::Permit> permit;
  uint64_t written_offset = offset;
  if (appends) {
    permit.emplace(co_await file.append_mutex.acquire());
    written_offset = QFS_CO_TRY(co_await client.append_file(*file.handle, std::move(bytes)));
  } else {
    QFS_CO_TRY(co_await client.write_file(*file.handle, offset, std::move(bytes)));
  }
  // After another mount's append, the kernel would derive too small a size from this one.
  if (written_offset != offset || inode->exceeds_size_limit(offset + size)) {
    QFS_CO_TRY(co_await request.mount.updater.update_for_caller(request.node.inode));
  }
  if (!info.writepage) {
    request.mount.open_inodes.record_write(request.node, offset + size);
    QFS_CO_TRY(co_await request.mount.updater.update_aliases(request.node));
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
  request.start_resize(request.node);
  const operation::Allocate allocate{.location = request.node.get_location(),
                                     .offset = offset,
                                     .size = size,
                                     .keeps_size = (mode & FALLOC_FL_KEEP_SIZE) != 0,
                                     .punches_hole = (mode & FALLOC_FL_PUNCH_HOLE) != 0,
                                     .is_open = true};
  QFS_CO_TRY(co_await request.mount.client.mutate_file(request.get_file_handle(info), allocate));
  if (!allocate.keeps_size) request.mount.open_inodes.record_write(request.node, offset + size);
  co_return co_await request.mount.updater.update_aliases(request.node);
}

Task<Result<fuse_write_out>> clone_range(Request& request, uint64_t source_offset,
                                         fuse_file_info /*source_info*/, fuse_ino_t destination_id,
                                         uint64_t destination_offset,
                                         fuse_file_info destination_info, size_t size, int flags) {
  if (flags != 0) co_return ErrorCode::invalid_argument;
  client::FileHandle& destination = request.get_file_handle(destination_info);
  const Node node = request.mount.nodes.get_node(destination_id);
  request.start_resize(node);
  co_await request.mount.write_buffers.flush_buffer(destination.get_inode());
  const operation::CloneRange clone{.source = request.node.get_location(),
                                    .source_snapshot = request.node.view_txid,
                                    .source_offset = source_offset,
                                    .destination = destination.get_location(),
                                    .destination_offset = destination_offset,
                                    .size = std::min(size, kMaxCloneSize),
                                    .is_open = true};
  const auto result = QFS_CO_TRY(co_await request.mount.client.mutate_file(destination, clone));
  if (result.size > 0) {
    request.mount.open_inodes.record_write(node, destination_offset + result.size);
  }
  QFS_CO_TRY(co_await request.mount.updater.update_aliases(node));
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
