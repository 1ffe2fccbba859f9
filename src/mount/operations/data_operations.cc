#include <absl/cleanup/cleanup.h>

#include "mount/kernel/calling_thread.h"
#include "mount/operations/operations.h"
#include "mount/operations/staging_operations.h"

namespace quorumfs::mount {
namespace {

constexpr uint64_t kMaxCloneSize = kGiB;  // The reply's byte count has 32 bits.

// A WRITE has only the flags of its descriptor, which those of pwritev2 override.
Task<bool> is_append(Request& request, OpenFile& file, uint64_t offset, int open_flags) {
  const bool has_append_flag = (open_flags & O_APPEND) != 0;
  const bool needs_call_flags =
      has_append_flag || request.mount.cache.may_be_append(request.upcall.node_id, offset);
  if (!needs_call_flags) co_return false;
  const Semaphore::Permit permit = co_await file.write_flags_mutex.acquire();
  const FileUser user{request.context.pid, request.node.get_inode_number()};
  co_return (co_await find_append_override(request.mount.runtime, user)).value_or(has_append_flag);
}

}  // namespace

// Only a READ into the page cache has no lock owner.
Task<Result<BufferChain>> read_file(Request& request, size_t size, uint64_t offset,
                                    fuse_file_info info) {
  client::FileHandle& file = request.get_file_handle(info);
  if (!request.node.is_live()) return request.mount.client.read_file(file, offset, size);
  CacheOwner& cache = request.mount.cache;
  const uint64_t node_id = request.upcall.node_id;
  cache.record_handle_use(node_id, info.fh);
  OpenFile& open_file = request.mount.files.get_object(info.fh);
  if (info.lock_owner != 0) {
    open_file.read_size += size;
    return cache.read_file(node_id, file, {offset, offset + size});
  }
  // A failed page fault is the only error that reaches a writer without a descriptor.
  const bool checks_space = open_file.was_flushed && (open_file.access_mask & W_OK) != 0;
  return cache.read_pages(request.upcall, file, {offset, offset + size}, checks_space);
}

Task<Result<fuse_write_out>> write_file(Request& request, const char* data, uint32_t size,
                                        uint64_t offset, fuse_file_info info) {
  CacheOwner& cache = request.mount.cache;
  OpenFile& file = request.mount.files.get_object(info.fh);
  Buffer bytes = request.message.slice(data - request.message.data(), size);
  cache.record_handle_use(request.upcall.node_id, info.fh);
  if (info.writepage) {
    request.mount.background_queue.start_write_back();
    const absl::Cleanup finish_write_back = [&] {
      request.mount.background_queue.finish_write_back();
    };
    co_await cache.write_pages(request.upcall.node_id, *file.handle, offset, std::move(bytes));
    co_return fuse_write_out{size};
  }
  const bool is_synchronous = (info.flags & (O_DSYNC | O_DIRECT)) != 0;
  // A buffer is outside the stream of staged changes, so later ones could pass it.
  const bool may_buffer =
      request.mount.buffers_writes && !is_synchronous && request.mount.staging == nullptr;
  const bool appends = co_await is_append(request, file, offset, info.flags);
  QFS_CO_TRY(co_await cache.write_file(request.upcall, file, offset, std::move(bytes), appends,
                                       may_buffer));
  if (is_synchronous) QFS_CO_TRY(co_await wait_for_staged_changes(request.mount));
  co_return fuse_write_out{size};
}

// Like every request but a write, it runs after the writes that were answered early.
Task<Status> sync_file(Request& request, int /*syncs_only_data*/, fuse_file_info info) {
  OpenFile& file = request.mount.files.get_object(info.fh);
  QFS_CO_TRY(co_await request.mount.cache.take_write_status(request.upcall.node_id, file));
  QFS_CO_TRY(co_await wait_for_staged_changes(request.mount));
  co_return file.write_status;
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
  if (!allocate.punches_hole) {
    QFS_CO_TRY(co_await request.mount.cache.check_allocation(request.upcall.node_id, size));
  }
  const MutationResult result = QFS_CO_TRY(
      co_await request.mount.client.mutate_file(request.get_file_handle(info), allocate));
  if (!allocate.punches_hole) {
    request.mount.cache.record_preallocation(request.upcall.node_id, {offset, offset + size});
  }
  co_return co_await request.mount.cache.finish_allocation(
      request.upcall, result,
      allocate.punches_hole ? ByteRange{offset, offset + size} : ByteRange(),
      allocate.keeps_size ? 0 : offset + size);
}

Task<Result<fuse_write_out>> clone_range(Request& request, uint64_t source_offset,
                                         fuse_file_info source_info, fuse_ino_t destination_id,
                                         uint64_t destination_offset,
                                         fuse_file_info destination_info, size_t size, int flags) {
  if (flags != 0) co_return ErrorCode::invalid_argument;
  client::FileHandle& destination = request.get_file_handle(destination_info);
  CacheOwner& cache = request.mount.cache;
  Upcall source = request.upcall;
  request.upcall.node_id = destination_id;
  cache.record_lock_holder(destination_id);
  // The kernel then copies the bytes itself.
  if (cache.may_clone_lose_stores(destination_id,
                                  {destination_offset, destination_offset + size})) {
    co_return ErrorCode::cross_device;
  }
  co_await cache.flush_writes(destination.get_inode());
  const operation::CloneRange clone{.source = request.node.get_location(),
                                    .source_snapshot = request.node.view_txid,
                                    .source_offset = source_offset,
                                    .destination = destination.get_location(),
                                    .destination_offset = destination_offset,
                                    .size = std::min(size, kMaxCloneSize),
                                    .is_open = true};
  const auto result = QFS_CO_TRY(co_await request.mount.client.clone_range(
      request.get_file_handle(source_info), destination, clone));
  // The caller's next call must not end at a size from before the bytes that this one has copied.
  if (request.node.is_live()) {
    std::ignore = co_await cache.get_attributes(source, request.node.inode, /*seeks_end=*/false);
  }
  const uint64_t end_offset = result.size > 0 ? destination_offset + result.size : 0;
  QFS_CO_TRY(co_await cache.finish_write(request.upcall, result, {destination_offset, end_offset},
                                         end_offset, /*clears_pages=*/true));
  co_return fuse_write_out{static_cast<uint32_t>(result.size)};
}

Task<Result<fuse_lseek_out>> seek_extent(Request& request, uint64_t offset, int whence,
                                         fuse_file_info /*info*/) {
  // Any hole may have an unsaved store, and it is always right to report a hole as data.
  if (request.node.is_live() && request.mount.cache.may_have_dirty_pages(request.node.inode)) {
    const uint64_t size =
        QFS_CO_TRY(co_await request.mount.client.get_attributes({}, request.node.inode)).size;
    if (offset >= size) co_return ErrorCode::no_such_offset;
    co_return fuse_lseek_out{whence == SEEK_HOLE ? size : offset};
  }
  const uint64_t found_offset = QFS_CO_TRY(co_await request.run_unrestricted_query(
      query::SeekExtent{request.node.get_location(), offset, whence == SEEK_HOLE}));
  co_return fuse_lseek_out{found_offset};
}

}  // namespace quorumfs::mount
