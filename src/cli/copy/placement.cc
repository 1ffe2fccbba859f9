#include "cli/copy/placement.h"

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

}  // namespace

Task<Result<Placement>> find_placement(FileTree& tree, const std::string& path,
                                       const TreeFile& source) {
  auto directory = co_await tree.find_file(join_path(path, ""));
  if (directory) {
    const std::string name = split_path(source.path).second;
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

}  // namespace quorumfs::cli
