#include "mount/operations/mapped_stores.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

namespace quorumfs::mount {
namespace {

// Bounds the cost of each rename of a directory while a loss is unreported.
constexpr size_t kMaxSearchedPageCount = 64;

struct SubtreeSearch {
  absl::flat_hash_set<InodeId> found_files;
  bool is_complete = false;
};

// Finds those of `files` that have a link below `root`. No query maps a file to its directories.
Task<SubtreeSearch> search_subtree(const Request& request, InodeId root,
                                   absl::flat_hash_set<InodeId> files) {
  SubtreeSearch search;
  std::vector<DirectoryCursor> cursors{{root}};
  for (size_t page_count = 0; !cursors.empty() && !files.empty(); ++page_count) {
    if (page_count == kMaxSearchedPageCount) co_return search;
    const query::ListDirectory list{.location = {cursors.back().directory, ""},
                                    .after_offset = cursors.back().begin_offset};
    cursors.pop_back();
    const auto page = co_await request.mount.client.query(request.get_caller(), list);
    if (!page) co_return search;
    for (const DirectoryEntry& entry : page->entries) {
      if (S_ISDIR(entry.file_type)) cursors.push_back({entry.inode});
      if (files.erase(entry.inode) > 0) search.found_files.insert(entry.inode);
    }
    if (!page->is_last && !page->entries.empty()) {
      cursors.push_back({page->directory, page->entries.back().offset});
    }
  }
  search.is_complete = true;
  co_return search;
}

Task<Result<bool>> is_in_subtree(client::Client& client, InodeId directory, InodeId root) {
  if (directory == root) co_return true;
  const auto positions = QFS_CO_TRY(co_await client.query({}, query::ListPositions{{directory}}));
  co_return std::ranges::count(positions, root, &DirectoryPosition::parent) > 0;
}

// Returns the files with a loss, and removes the losses of files that were deleted since.
Task<Result<absl::flat_hash_set<InodeId>>> list_incomplete_files(MountState& mount) {
  LostStores& lost_stores = mount.cache.get_lost_stores();
  absl::flat_hash_set<InodeId> files;
  for (const auto losses = lost_stores.get_losses(); const auto& [inode, loss] : losses) {
    const Result<Attributes> file = co_await mount.client.get_attributes({}, inode);
    if (!file && !file.has_error(ErrorCode::stale_inode)) co_return file.error();
    if (!file || file->link_count == 0) {
      lost_stores.remove_file(inode);
    } else {
      files.insert(inode);
    }
  }
  co_return files;
}

// Reports all losses below `root` at once. After an incomplete search it also reports those that
// may be there, but keeps them for the file's own rename.
Task<Status> take_subtree_status(const Request& request, InodeId root) {
  MountState& mount = request.mount;
  LostStores& lost_stores = mount.cache.get_lost_stores();
  auto files = QFS_CO_TRY(co_await list_incomplete_files(mount));
  const SubtreeSearch search = co_await search_subtree(request, root, std::move(files));
  std::vector<InodeId> reported_files;
  for (const auto losses = lost_stores.get_losses(); const auto& [file, loss] : losses) {
    bool is_reported = search.found_files.contains(file);
    if (!is_reported && !search.is_complete) {
      is_reported = loss.directory == InodeId{};
      if (!is_reported) {
        is_reported = QFS_CO_TRY(co_await is_in_subtree(mount.client, loss.directory, root));
      }
    }
    if (is_reported) reported_files.push_back(file);
  }
  Status status;
  for (const InodeId file : reported_files) {
    const Status loss = lost_stores.take_status(file);
    if (loss) continue;
    status = loss;
    // kRootInode is below no directory, so a repeated rename of `root` succeeds.
    if (!search.found_files.contains(file)) lost_stores.add_file(file, {kRootInode, loss.error()});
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
  co_return co_await take_subtree_status(request, file->inode);
}

}  // namespace quorumfs::mount
