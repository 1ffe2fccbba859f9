#include "cli/copy/pruner.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <span>

#include "base/checksum.h"
#include "base/task_scope.h"
#include "cli/copy/directory_index.h"
#include "cli/copy/metadata_copier.h"
#include "protocol/removal_marker.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kMaxTaskCount = 64;  // For the files of one directory.

using InodeSet = absl::flat_hash_set<InodeId>;

Task<Status> remove_files(CopyContext& context, const DirectoryPair& pair,
                          std::span<const TreeFile>& remainder) {
  while (!remainder.empty()) {
    const TreeFile& file = remainder.front();
    remainder = remainder.subspan(1);
    if (!pair.is_in_nested_mount) {
      QFS_CO_TRY(co_await remove_unless_excluded(context, pair.copy, pair.relative_path, file));
    } else if (!context.policy.excludes.excludes_entry(
                   pair.relative_path, file.get_name(), S_ISDIR(file.attributes.mode),
                   pair.copy.attributes.is_case_insensitive())) {
      report_removal_failure(file.path, make_error(ErrorCode::busy, "it is below a mount point"));
      ++context.totals.deleted.failure_count;
    }
  }
  co_return {};
}

// A case-insensitive filesystem keeps the earlier spelling of a name, under which the copy of a
// source entry looks like an extra one. Returns the inodes of such copies.
Task<Result<InodeSet>> find_aliased_copies(CopyContext& context, const DirectoryPair& pair) {
  FileTree& tree = context.destination;
  InodeSet aliased_inodes;
  if (pair.copy.is_in_volume && !pair.copy.attributes.is_case_insensitive())
    co_return aliased_inodes;
  absl::flat_hash_set<Checksum> listed_names;
  InodeSet listed_inodes;
  for (ListingCursor cursor; !cursor.is_finished;) {
    for (const TreeFile& entry : QFS_CO_TRY(co_await tree.read_directory(pair.copy, cursor))) {
      listed_names.insert(compute_checksum(entry.get_name()));
      listed_inodes.insert(entry.attributes.inode);
    }
  }
  for (ListingCursor cursor; !cursor.is_finished;) {
    for (const TreeFile& original :
         QFS_CO_TRY(co_await context.source.read_directory(pair.source, cursor))) {
      const std::string name(original.get_name());
      if (listed_names.contains(compute_checksum(name)) ||
          context.policy.excludes.excludes_entry(pair.relative_path, name,
                                                 S_ISDIR(original.attributes.mode))) {
        continue;
      }
      const auto copy = co_await tree.find_child(pair.copy, name);
      if (copy.has_error(ErrorCode::not_found)) continue;
      const InodeId inode = QFS_CO_TRY(copy).attributes.inode;
      if (!listed_inodes.contains(inode)) {  // Some filesystems number each spelling by itself.
        co_return make_refusal(*copy, "listed under another spelling, which must not be deleted");
      }
      aliased_inodes.insert(inode);
    }
  }
  co_return aliased_inodes;
}

Task<Status> remove_extra_entries(CopyContext& context, const DirectoryPair& pair) {
  DirectoryMatcher matcher(context.destination, pair.copy, {context.source, pair.source});
  std::optional<InodeSet> aliased_inodes;
  while (!matcher.is_finished()) {
    std::vector<TreeFile> directories;
    std::vector<TreeFile> files;
    for (auto& [entry, original] : QFS_CO_TRY(co_await matcher.read_page())) {
      // A case-insensitive source also finds the name of an extra file beside the copy.
      if (original &&
          (original->get_name() == entry.get_name() || pair.copy.attributes.is_case_insensitive()))
        continue;
      if (!aliased_inodes) aliased_inodes = QFS_CO_TRY(co_await find_aliased_copies(context, pair));
      if (aliased_inodes->contains(entry.attributes.inode)) continue;
      (S_ISDIR(entry.attributes.mode) ? directories : files).push_back(std::move(entry));
    }
    if (files.empty() && directories.empty()) continue;
    QFS_CO_TRY(co_await context.check_source_unchanged(pair.source));
    // The removal of a directory is parallel and paced by itself.
    std::span<const TreeFile> remaining_directories = directories;
    std::span<const TreeFile> remaining_files = files;
    std::vector<Task<Status>> tasks;
    tasks.push_back(remove_files(context, pair, remaining_directories));
    while (tasks.size() <= std::min(kMaxTaskCount, files.size())) {
      tasks.push_back(remove_files(context, pair, remaining_files));
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
  }
  co_return {};
}

// The state of one call of remove_unless_excluded.
struct Removal {
  std::shared_ptr<const precondition::NameMapsTo> destination;  // Its TreeFile::root.
  // The top directory, if it is in the cluster. Its removal takes many transactions, and a copy
  // must not take one of them for the whole tree.
  const TreeFile* marked_directory = nullptr;
  bool is_marker_set = false;
};

// As in `rm`, a directory that refuses the xattr is removed without it.
Task<Status> set_marker(FileTree& tree, Removal& removal) {
  if (removal.marked_directory == nullptr || std::exchange(removal.is_marker_set, true))
    co_return {};
  const Status status =
      co_await tree.set_xattr(*removal.marked_directory, {kUnfinishedRemovalXattrName});
  co_return !status && is_outage(status.error().code) ? status : Status();
}

Task<Result<bool>> remove_included_entry(CopyContext& context, const TreeFile& directory,
                                         const std::string& directory_path, const TreeFile& file,
                                         Removal& removal);

// Returns whether no entry is left.
Task<Result<bool>> remove_included_entries(CopyContext& context, TreeFile directory,
                                           const std::string& path, Removal& removal) {
  // The exclude rules are applied to `path`, so a rename of the directory must end its removal.
  if (removal.destination) {
    Location location = removal.destination->location;
    location.path = join_path(location.path, std::string_view(path).substr(1));
    if (location.path.size() <= kMaxPathSize) {
      directory.root = std::make_shared<precondition::NameMapsTo>(std::move(location),
                                                                  directory.attributes.inode);
    }
  }
  const bool is_mode_changed =
      QFS_CO_TRY(co_await grant_owner_access(context.destination, directory));
  bool is_empty = true;
  for (ListingCursor cursor; !cursor.is_finished;) {
    for (const TreeFile& entry :
         QFS_CO_TRY(co_await context.destination.read_directory(directory, cursor))) {
      is_empty &=
          QFS_CO_TRY(co_await remove_included_entry(context, directory, path, entry, removal));
    }
  }
  // An ancestor is the top directory now, but this one may have been that of a killed run.
  if (!is_empty && directory.attributes.has_xattrs && removal.marked_directory != nullptr &&
      !has_same_inode(directory, *removal.marked_directory)) {
    std::ignore = co_await context.destination.remove_xattr(directory, kUnfinishedRemovalXattrName);
  }
  if (is_mode_changed && !is_empty) {
    QFS_CO_TRY(co_await context.destination.set_mode_and_times(directory, directory.attributes));
  }
  co_return is_empty;
}

Task<Result<bool>> remove_included_entry(CopyContext& context, const TreeFile& directory,
                                         const std::string& directory_path, const TreeFile& file,
                                         Removal& removal) {
  QFS_CO_TRY(context.status);
  const ExcludeRules& excludes = context.policy.excludes;
  const bool is_directory = S_ISDIR(file.attributes.mode);
  if (excludes.excludes_entry(directory_path, file.get_name(), is_directory,
                              directory.attributes.is_case_insensitive()))
    co_return false;
  // FileTree::remove_tree refuses a mount point.
  if (is_directory && !excludes.is_empty() && !file.is_mount_root &&
      !QFS_CO_TRY(co_await remove_included_entries(
          context, file, join_path(directory_path, file.get_name()), removal))) {
    co_return false;
  }
  QFS_CO_TRY(co_await set_marker(context.destination, removal));
  client::RemovalTotals& totals = context.totals.deleted;
  const uint64_t failure_count = totals.failure_count;
  QFS_CO_TRY(co_await context.destination.remove_tree(directory, file, totals));
  co_return totals.failure_count == failure_count;
}

}  // namespace

Task<Status> prune_directory(CopyContext& context, const DirectoryPair& pair) {
  FileTree& tree = context.destination;
  const TreeFile before = QFS_CO_TRY(co_await tree.find_child(pair.copy, "."));
  const bool is_mode_changed = QFS_CO_TRY(co_await grant_owner_access(tree, before));
  const Status status = co_await remove_extra_entries(context, pair);
  const TreeFile after = QFS_CO_TRY(co_await tree.find_child(pair.copy, "."));
  if ((is_mode_changed || after.attributes.modify_time != before.attributes.modify_time) &&
      may_change_metadata(before.attributes)) {
    QFS_CO_TRY(co_await tree.set_mode_and_times(pair.copy, before.attributes));
  }
  co_return status;
}

Task<Result<bool>> remove_unless_excluded(CopyContext& context, const TreeFile& directory,
                                          const std::string& directory_path, const TreeFile& file) {
  Removal removal{.destination = directory.root};
  if (!S_ISDIR(file.attributes.mode) || !file.is_in_volume || file.is_mount_root ||
      context.policy.excludes.excludes_entry(directory_path, file.get_name(),
                                             /*is_directory=*/true,
                                             directory.attributes.is_case_insensitive())) {
    co_return co_await remove_included_entry(context, directory, directory_path, file, removal);
  }
  FileTree& tree = context.destination;
  // Setting and removing the xattr need write access.
  const bool is_mode_changed = QFS_CO_TRY(co_await grant_owner_access(tree, file));
  TreeFile root = file;
  if (is_mode_changed) root.attributes.mode |= S_IRWXU;
  removal.marked_directory = &root;
  const Result<bool> is_removed =
      co_await remove_included_entry(context, directory, directory_path, root, removal);
  if (!is_removed.value_or(false) &&
      (!context.status || (!is_removed && affects_all_files(is_removed.error().code)))) {
    co_return is_removed;
  }
  // What stays after a refusal or a move is an ordinary directory again. The xattr may be that of a
  // killed run. After a move, only the cluster's tree still reaches the directory.
  if ((removal.is_marker_set || file.attributes.has_xattrs) &&
      !co_await tree.remove_xattr(root, kUnfinishedRemovalXattrName) && !tree.is_cluster()) {
    std::ignore = co_await context.live_tree.remove_xattr(root, kUnfinishedRemovalXattrName);
  }
  if (is_mode_changed) std::ignore = co_await tree.set_mode_and_times(root, file.attributes);
  co_return is_removed;
}

}  // namespace quorumfs::cli
