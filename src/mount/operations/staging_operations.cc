#include "mount/operations/staging_operations.h"

#include <unistd.h>

#include "client/staging/staging_client.h"

namespace quorumfs::mount {

Status check_staged_changes(const MountState& mount) {
  return mount.staging != nullptr ? mount.staging->get_failure() : Status();
}

Task<Status> wait_for_staged_changes(MountState& mount) {
  if (mount.staging == nullptr) co_return {};
  QFS_CO_TRY(co_await mount.staging->wait_for_changes());
  co_return co_await mount.cache.flush_all_buffers();
}

Task<Status> flush_before_rename(MountState& mount, InodeId old_parent, InodeId new_parent) {
  if (mount.staging == nullptr ||
      (old_parent == new_parent && mount.staging->is_staged(old_parent))) {
    co_return {};
  }
  co_return co_await mount.cache.flush_all_buffers();
}

Task<Status> sync_directory(Request& request, int /*syncs_only_data*/, fuse_file_info /*info*/) {
  return wait_for_staged_changes(request.mount);
}

Result<std::string> describe_lost_changes(const MountState& mount) {
  const Status status = check_staged_changes(mount);
  if (status) return ErrorCode::no_attribute;
  return to_string(status.error());
}

Task<Status> clear_lost_changes(Request& request) {
  QFS_CO_TRY(describe_lost_changes(request.mount));
  if (request.context.uid != 0 && request.context.uid != geteuid())
    co_return ErrorCode::not_permitted;
  co_return co_await request.mount.staging->clear_failure();
}

}  // namespace quorumfs::mount
