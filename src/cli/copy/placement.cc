#include "cli/copy/placement.h"

#include <absl/cleanup/cleanup.h>
#include <mntent.h>
#include <sys/stat.h>

#include "base/text.h"

namespace quorumfs::cli {
namespace {

// Returns the directory part of `path`, and its last component.
std::pair<std::string, std::string> split_path(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  const size_t name_offset = path.rfind('/') + 1;
  return {path.substr(0, name_offset) + ".", path.substr(name_offset)};
}

// The tree of a destination is the live one, so any other view is a snapshot.
Status check_writable(const TreeFile& file) {
  if (file.view_txid == 0) return {};
  return make_error(ErrorCode::read_only, "cannot copy into a snapshot");
}

Result<Placement> place_in_directory(TreeFile directory, std::string name) {
  QFS_TRY(check_writable(directory));
  return Placement{std::move(directory), std::move(name)};
}

Task<Result<Placement>> place_at_path(FileTree& tree, std::string path) {
  auto [parent_path, name] = split_path(std::move(path));
  co_return place_in_directory(QFS_CO_TRY(co_await tree.find_file(parent_path)), std::move(name));
}

Task<Result<std::optional<std::string>>> find_xattr(FileTree& tree, const TreeFile& file,
                                                    std::string_view name) {
  for (Xattr& xattr : QFS_CO_TRY(co_await tree.read_xattrs(file))) {
    if (xattr.name == name) co_return std::move(xattr.value);
  }
  co_return std::nullopt;
}

std::vector<std::string> list_cluster_mount_points() {
  std::vector<std::string> paths;
  FILE* table = setmntent("/proc/self/mounts", "re");
  if (table == nullptr) return paths;
  const absl::Cleanup close_table = [&] { endmntent(table); };
  char line[8 * kMaxPathSize];
  for (mntent entry{}; getmntent_r(table, &entry, line, sizeof line) != nullptr;) {
    if (std::string_view(entry.mnt_type) == "fuse.quorumfs") paths.emplace_back(entry.mnt_dir);
  }
  return paths;
}

}  // namespace

bool is_unfinished_copy(const TreeFile& directory) {
  // A default ACL may have cleared some of the owner's bits.
  return ((directory.attributes.mode | S_IRWXU) & (S_ISVTX | ACCESSPERMS)) == kUnfinishedCopyMode;
}

Xattr make_unfinished_copy_xattr(const TreeFile& source) {
  return {kUnfinishedCopyXattrName, split_path(source.path).second};
}

Task<Result<Placement>> find_placement(FileTree& tree, const std::string& path,
                                       const TreeFile& source) {
  auto directory = co_await tree.find_file(join_path(path, ""));
  if (directory) {
    const std::string name = split_path(source.path).second;
    if (S_ISDIR(source.attributes.mode) && name != "." && is_unfinished_copy(*directory)) {
      const auto source_name =
          QFS_CO_TRY(co_await find_xattr(tree, *directory, kUnfinishedCopyXattrName));
      if (source_name == name) co_return place_in_directory(std::move(*directory), ".");
      if (!source_name) {
        co_return make_error(ErrorCode::invalid_argument,
                             "it has the mode of an unfinished copy; to finish that, copy SOURCE/. "
                             "to it: mode={:04o}",
                             kUnfinishedCopyMode);
      }
    }
    co_return place_in_directory(std::move(*directory), name.empty() || name == ".." ? "." : name);
  }
  if (affects_all_files(directory.error().code)) co_return directory.error();
  if (path.ends_with('/') && !S_ISDIR(source.attributes.mode)) co_return ErrorCode::not_directory;

  Placement placement = QFS_CO_TRY(co_await place_at_path(tree, path));
  if (!S_ISREG(source.attributes.mode)) co_return placement;
  const auto existing = co_await tree.find_child(placement.directory, placement.name);
  if (!existing || !S_ISLNK(existing->attributes.mode)) co_return placement;
  const auto target = co_await tree.find_target(path);
  if (!target) {
    co_return make_error(target.error().code, "not writing through a dangling symbolic link: {}",
                         target.error());
  }
  QFS_CO_TRY(check_writable(*target));
  co_return co_await place_at_path(tree, target->path);
}

Task<Result<DirectoryPath>> find_directory_path(FileTree& tree, std::string path) {
  DirectoryPath found;
  Result<TreeFile> directory;
  while ((directory = co_await tree.find_target(path)).has_error(ErrorCode::not_found)) {
    auto [parent_path, name] = split_path(path);
    if (name.empty() || name == ".." || path == ".") co_return directory.error();
    parent_path.pop_back();
    if (co_await tree.find_file(parent_path + name)) {
      co_return make_error(ErrorCode::not_found, "not writing through a dangling symbolic link");
    }
    if (name != ".") found.missing_names.insert(found.missing_names.begin(), std::move(name));
    path = parent_path.empty() ? "." : std::move(parent_path);
  }
  found.directory = QFS_CO_TRY(std::move(directory));
  QFS_CO_TRY(check_writable(found.directory));
  if (!S_ISDIR(found.directory.attributes.mode)) co_return ErrorCode::not_directory;
  co_return found;
}

Task<Result<Placement>> find_parent(FileTree& tree, const TreeFile& file) {
  return place_at_path(tree, file.path);
}

Task<Result<bool>> is_at_or_below(FileTree& cluster, TreeFile directory, const TreeFile& ancestor) {
  if (!directory.is_in_volume || !ancestor.is_in_volume) co_return false;
  while (!is_same_file(directory, ancestor)) {
    if (directory.attributes.inode == kRootInode) co_return false;
    auto parent = co_await cluster.find_child(directory, "..");
    // The copy cannot pass through a directory that it may not search.
    if (parent.has_error(ErrorCode::access_denied)) co_return false;
    if (parent.has_error(ErrorCode::stale_inode)) co_return false;  // A snapshot in a mount.
    directory = QFS_CO_TRY(std::move(parent));
  }
  co_return true;
}

Task<Status> check_outside_source(FileTree& cluster, TreeFile directory, const TreeFile& source) {
  if (!QFS_CO_TRY(co_await is_at_or_below(cluster, std::move(directory), source))) co_return {};
  co_return make_error(ErrorCode::invalid_argument, "cannot copy {} into itself",
                       escape_bytes(source.path));
}

Task<Status> check_nested_mounts(FileTree& cluster, FileTree& local_tree, const TreeFile& source,
                                 const TreeFile& destination) {
  const std::string prefix =
      join_path(QFS_CO_TRY(co_await local_tree.find_target(source.path)).path, "");
  for (const std::string& path : list_cluster_mount_points()) {
    if (!path.starts_with(prefix)) continue;
    const auto mount = co_await local_tree.find_file(path);
    if (mount && S_ISDIR(mount->attributes.mode) &&
        QFS_CO_TRY(co_await is_at_or_below(cluster, *mount, destination))) {
      co_return make_error(ErrorCode::invalid_argument, "the source {} lies in the destination",
                           escape_bytes(path));
    }
  }
  co_return {};
}

Task<Status> check_not_in_removal(FileTree& tree, const TreeFile& directory) {
  if (!directory.attributes.has_xattrs) co_return {};
  const auto marker = co_await find_xattr(tree, directory, kUnfinishedRemovalXattrName);
  if (!marker && affects_all_files(marker.error().code)) co_return marker.error();
  if (!marker || !*marker) co_return {};
  co_return make_error(ErrorCode::busy,
                       "`quorumfs rm` or `sync --delete` has removed a part of {}; to copy the "
                       "rest, remove its xattr {}",
                       escape_bytes(directory.path), kUnfinishedRemovalXattrName);
}

Task<Status> check_path_not_in_removal(FileTree& tree, TreeFile directory) {
  while (directory.is_in_volume && directory.attributes.inode != kRootInode) {
    QFS_CO_TRY(co_await check_not_in_removal(tree, directory));
    auto parent = co_await tree.find_child(directory, "..");
    if (!parent)
      co_return affects_all_files(parent.error().code) ? Status(parent.error()) : Status();
    if (has_same_inode(*parent, directory)) break;
    directory = std::move(*parent);
  }
  co_return {};
}

}  // namespace quorumfs::cli
