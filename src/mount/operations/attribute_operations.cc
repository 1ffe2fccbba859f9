#include <absl/cleanup/cleanup.h>

#include "client/routing/query_answer.h"
#include "io/posix_time.h"
#include "mount/operations/grant_operations.h"
#include "mount/operations/operations.h"
#include "mount/operations/path_errors.h"
#include "mount/operations/shared_directories.h"
#include "mount/operations/snapshot_list.h"
#include "mount/operations/walk_operations.h"

namespace quorumfs::mount {
namespace {

operation::SetAttributes make_update(const Node& node, const struct stat& values, int field_mask) {
  operation::SetAttributes update{.location = node.get_location()};
  const auto has_field = [&](int field) { return (field_mask & field) != 0; };
  if (has_field(FUSE_SET_ATTR_MODE)) update.mode = values.st_mode & ALLPERMS;
  if (has_field(FUSE_SET_ATTR_UID)) update.uid = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) update.gid = values.st_gid;
  if (has_field(FUSE_SET_ATTR_SIZE)) update.size = values.st_size;
  if (has_field(FUSE_SET_ATTR_ATIME)) update.access_time = to_wall_time(values.st_atim);
  if (has_field(FUSE_SET_ATTR_MTIME)) update.modify_time = to_wall_time(values.st_mtim);
  if (has_field(FUSE_SET_ATTR_ATIME_NOW)) update.access_time = operation::CurrentTime{};
  if (has_field(FUSE_SET_ATTR_MTIME_NOW)) update.modify_time = operation::CurrentTime{};
  return update;
}

// Takes the place of a truncation to `size`, and fails unless the file already has that size. The
// empty change is ordered after any write whose outcome is unknown.
Task<Result<MutationResult>> confirm_size(client::Client& client, client::FileHandle& file,
                                          uint64_t size) {
  const operation::SetAttributes empty_update{.location = file.get_location()};
  const MutationResult result = QFS_CO_TRY(co_await client.mutate_file(file, empty_update));
  const uint64_t file_size = QFS_CO_TRY(client::get_result_attributes(result)).size;
  if (file_size == size) co_return result;
  co_return make_error(ErrorCode::io_error,
                       "refused a truncation to the kernel's cached size after a failed write: "
                       "size={} file_size={}",
                       size, file_size);
}

// A GETATTR with a handle precedes no permission check.
Task<Result<Attributes>> get_live_attributes(Request& request, fuse_file_info info) {
  MountState& mount = request.mount;
  const auto query_attributes = [&] {
    return mount.cache.get_attributes(request.upcall, request.node.inode, request.is_seeking_end());
  };
  const Result<Attributes> result = co_await query_attributes();
  if (result.has_error(ErrorCode::stale_inode))
    co_return mount.special_files.get_reclaimed_file(request.node.inode);
  const Attributes file = QFS_CO_TRY(result);
  co_await mount.link_removals.wait_for_removals(request.upcall.node_id, file);
  if (info.fh != 0 || !mount.permissions.needs_update(request.upcall.node_id, file)) co_return file;
  QFS_CO_TRY(co_await mount.permissions.update_kernel(file));
  co_return co_await query_attributes();
}

}  // namespace

Task<Result<fuse_attr_out>> get_attributes(Request& request, fuse_file_info info) {
  const Node& node = request.node;
  CacheOwner& cache = request.mount.cache;
  if (WindowGrants* grants = request.find_window_grants()) co_await grants->pass_gate(node.inode);
  BarrierChains& chains = request.mount.barrier_chains;
  request.upcall.barrier.is_passed =
      request.previous_link && co_await chains.continues_with_attributes(
                                   *request.previous_link, request.context.pid, node.inode);
  const absl::Cleanup renew_link = [&] { chains.renew_link(request.upcall); };
  if (cache.needs_adoption(request.upcall.node_id)) {
    // A caller that may not read the file still gets its attributes.
    const Status status =
        co_await cache.adopt_node(request.upcall, node.inode, request.get_caller());
    if (!status && !status.has_error(ErrorCode::access_denied)) co_return status.error();
  }
  const auto record_size = [&](Attributes& file) {
    // The kernel must apply the size that a read or an lseek asks for.
    if (info.fh == 0) request.mount.link_removals.prepare_reply(request.upcall.node_id);
    if (!node.is_live() || !S_ISREG(file.mode)) return;
    file.size = cache.record_size_reply(request.upcall, request.upcall.node_id, file.size,
                                        /*returns_entry=*/false);
  };
  if (auto file = co_await find_checked_permissions(request);
      file && !request.mount.permissions.needs_update(request.upcall.node_id, *file)) {
    if (S_ISDIR(file->mode)) {
      QFS_CO_TRY(co_await update_parent_entry(request, *file));
      co_await request.mount.moves.pass_barrier(request.upcall, node.inode);
    }
    record_size(*file);
    co_return make_attribute_reply(request, *file);
  }
  MetadataGrants* grants = info.fh == 0 ? request.find_grants() : nullptr;
  if (grants != nullptr && !grants->get_barriers().allows_attributes(node.inode)) {
    QFS_CO_TRY(co_await grants->get_barriers().pass_barrier(request.activity, node.inode));
  }
  auto query = node.is_live()
                   ? get_live_attributes(request, info)
                   : request.mount.client.get_attributes({}, node.inode, F_OK, node.view_txid);
  Result<Attributes> result = co_await query;
  WorkingDirectories& working_directories = request.mount.working_directories;
  if (node.is_live() && result.has_error(ErrorCode::stale_inode)) {
    if (const auto directory = working_directories.find_reclaimed_directory(node.inode))
      co_return make_attribute_reply(request, *directory);
  }
  if (!result) co_return co_await convert_attribute_error(request, result.error());
  if (S_ISDIR(result->mode)) {
    QFS_CO_TRY(co_await detect_working_directory(request));
    if (node.is_live()) working_directories.record_attributes(*result);
    QFS_CO_TRY(co_await update_parent_entry(request, *result));
    if (node.is_live()) co_await request.mount.moves.pass_barrier(request.upcall, node.inode);
  }
  record_size(*result);
  fuse_attr_out reply = make_attribute_reply(
      request, node.is_snapshot_list() ? make_snapshot_list_attributes(*result) : *result);
  if (info.fh == 0) grant_attributes(request, *result, reply);
  co_return reply;
}

Task<Result<fuse_attr_out>> set_attributes(Request& request, struct stat values, int field_mask,
                                           fuse_file_info info) {
  operation::SetAttributes update = make_update(request.node, values, field_mask);
  update.is_open = update.size && info.fh != 0;
  if (update.size && !update.is_open && request.node.is_live()) {
    co_await wait_for_text_releases(request.mount, request.node.inode, W_OK);
    if (request.mount.cache.is_text_busy(request.node.inode, W_OK)) co_return ErrorCode::busy;
  }
  // A write sets the modification time and clears set-ID bits. A truncation blocks write-back.
  const bool sets_id_bit = (update.mode.value_or(0) & (S_ISUID | S_ISGID)) != 0;
  if (request.node.is_live() && !update.size && (update.modify_time || sets_id_bit)) {
    QFS_CO_TRY(co_await request.mount.cache.commit_dirty_pages(request.upcall.node_id,
                                                               request.node.inode));
  }
  client::Client& client = request.mount.client;
  auto mutation = !update.is_open ? request.run_mutation(update)
                  : request.mount.cache.may_be_rollback(request.upcall.node_id, *update.size)
                      ? confirm_size(client, request.get_file_handle(info), *update.size)
                      : client.mutate_file(request.get_file_handle(info), update);
  Result<Attributes> result = co_await request.mount.cache.change_attributes(
      request.upcall, request.node.inode, update.size.has_value(), std::move(mutation));
  if (result.has_error(ErrorCode::stale_inode)) {
    result = request.mount.special_files.update_reclaimed_file(
        update, request.mount.runtime.get_wall_time());
  }
  const Attributes attributes = QFS_CO_TRY(std::move(result));
  if (update.mode || update.uid || update.gid) {
    request.mount.permissions.record_reply(request.upcall.node_id, attributes, /*is_applied=*/true);
  }
  co_return make_attribute_reply(request, attributes);
}

Task<Result<std::string>> read_symlink(Request& request) {
  return request.run_unrestricted_query(query::ReadSymlink{request.node.get_location()});
}

Task<Result<fuse_statfs_out>> get_volume_statistics(Request& request) {
  client::Client& client = request.mount.client;
  // A file in a snapshot shows the root, which may have a quota.
  const Location location = request.node.is_live() ? request.node.get_location() : Location();
  auto space = co_await client.query({}, query::GetSpaceUsage{location});
  if (space.has_error(ErrorCode::not_supported))  // A node of 0.3.0.
    space = SpaceUsage{QFS_CO_TRY(co_await client.query({}, query::GetVolumeUsage{}))};
  const auto [usage, bytes, files] = QFS_CO_TRY(std::move(space));
  const uint64_t used_bytes = usage.live_bytes + usage.snapshot_bytes + usage.reclaimable_bytes;
  const uint64_t free_bytes = usage.capacity_bytes - std::min(used_bytes, usage.capacity_bytes);
  const QuotaRoom size = bytes.limit != 0 ? bytes : QuotaRoom{usage.capacity_bytes, free_bytes};
  // Without a quota only space limits the number of inodes, so each free block counts as one.
  const uint64_t free_block_count = free_bytes / kDiskBlockSize;
  const QuotaRoom inodes =
      files.limit != 0 ? files : QuotaRoom{usage.inode_count + free_block_count, free_block_count};
  co_return fuse_statfs_out{{.blocks = size.limit / kDiskBlockSize,
                             .bfree = size.remainder / kDiskBlockSize,
                             .bavail = std::min(size.remainder, free_bytes) / kDiskBlockSize,
                             .files = inodes.limit,
                             .ffree = inodes.remainder,
                             .bsize = kDiskBlockSize,
                             .namelen = kMaxNameSize,
                             .frsize = kDiskBlockSize}};
}

}  // namespace quorumfs::mount
