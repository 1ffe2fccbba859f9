#include "mount/operations.h"
#include "mount/snapshot_list.h"

namespace quorumfs::mount {
namespace {

bool is_special_file(uint32_t mode) { return !S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode); }

// The kernel opens FIFOs, sockets and devices by itself, and checks their mode only with
// default_permissions. The lookup is the only request that can refuse such an open.
Task<Status> check_special_file_access(Request& request, const Attributes& file) {
  const uint32_t default_mask =
      request.context.uid == file.uid || request.context.uid == 0 ? 0 : R_OK | W_OK;
  const uint32_t access_mask =
      (co_await find_required_access(request.mount.runtime, request.context.pid))
          .value_or(default_mask);
  if (access_mask == 0) co_return {};
  QFS_CO_TRY(co_await request.run_query(query::GetAttributes{{file.inode}, access_mask}));
  co_return {};
}

EntryTask look_up_file(Request& request, const char* name) {
  auto result = convert_stale_directory(co_await request.mount.client.lookup(
      request.get_caller(), request.node.inode, name, request.node.view_txid));
  if (result.has_error(ErrorCode::not_found) && request.node.has_cacheable_entries) {
    co_return fuse_entry_out{.nodeid = 0, .entry_valid = kSnapshotCacheSeconds};
  }
  const Attributes attributes = QFS_CO_TRY(std::move(result));
  if (is_special_file(attributes.mode) && !request.mount.kernel_checks_permissions) {
    QFS_CO_TRY(co_await check_special_file_access(request, attributes));
  }
  co_return make_entry_reply(request, make_node(request.node, attributes), attributes);
}

}  // namespace

EntryTask look_up_name(Request& request, const char* name) {
  if (request.node.is_snapshot_list()) return look_up_snapshot(request, name);
  if (request.node.is_live() && name == kSnapshotDirectoryName) {
    return look_up_snapshot_list(request);
  }
  return look_up_file(request, name);
}

}  // namespace quorumfs::mount
