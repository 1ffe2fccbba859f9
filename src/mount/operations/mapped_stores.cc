#include "mount/operations/mapped_stores.h"

#include <sys/stat.h>

namespace quorumfs::mount {
namespace {

Task<Result<bool>> is_in_subtree(client::Client& client, InodeId directory, InodeId root) {
  if (directory == InodeId{} || directory == root) co_return true;
  const auto positions = QFS_CO_TRY(co_await client.query({}, query::ListPositions{{directory}}));
  co_return std::ranges::count(positions, root, &DirectoryPosition::parent) > 0;
}

// Reports all losses below `root` at once. A file that was deleted since does not count.
Task<Status> take_subtree_status(MountState& mount, InodeId root) {
  LostStores& lost_stores = mount.cache.get_lost_stores();
  std::vector<InodeId> files;
  for (const auto losses = lost_stores.get_losses(); const auto& [inode, loss] : losses) {
    const Result<Attributes> file = co_await mount.client.get_attributes({}, inode);
    if (!file && !file.has_error(ErrorCode::stale_inode)) co_return file.error();
    if (!file || file->link_count == 0) {
      lost_stores.remove_file(inode);
    } else if (QFS_CO_TRY(co_await is_in_subtree(mount.client, loss.directory, root))) {
      files.push_back(inode);
    }
  }
  Status status;
  for (const InodeId file : files) {
    if (const Status loss = lost_stores.take_status(file); !loss) status = loss;
  }
  co_return status;
}

}  // namespace

Task<Status> commit_linked_stores(MountState& mount, InodeId file) {
  QFS_CO_TRY(co_await mount.cache.commit_stores(file));
  co_return mount.cache.get_lost_stores().take_status(file);
}

// The rename itself reports a name that is missing or not accessible. Other hosts move files too,
// so each mapped file may be below a directory.
Task<Status> commit_renamed_stores(const Request& request, Location location) {
  MountState& mount = request.mount;
  if (!mount.cache.may_have_stores() && mount.cache.get_lost_stores().get_losses().empty()) {
    co_return {};
  }
  const Result<Attributes> file =
      co_await mount.client.lookup(request.get_caller(), location.base, location.path);
  if (file.has_error(ErrorCode::timeout)) {
    co_return make_error(ErrorCode::no_quorum, "the rename was not sent: {}", file.error());
  }
  if (file && !S_ISDIR(file->mode)) co_return co_await commit_linked_stores(mount, file->inode);
  QFS_CO_TRY(co_await mount.cache.commit_stores(std::nullopt));
  if (!file) co_return {};
  co_return co_await take_subtree_status(mount, file->inode);
}

}  // namespace quorumfs::mount
