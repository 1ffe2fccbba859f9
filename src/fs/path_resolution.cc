#include "fs/path_resolution.h"

#include "fs/permissions.h"

namespace quorumfs::fs {
namespace {

// Removes the first component and the slashes around it from `path`.
std::string_view take_component(std::string_view& path) {
  while (path.starts_with('/')) path.remove_prefix(1);
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(name.size());
  while (path.starts_with('/')) path.remove_prefix(1);
  return name;
}

Result<Inode> resolve_component(Reader& reader, const Caller& caller, const Inode& parent,
                                std::string_view name) {
  if (name.empty()) return parent;
  if (!parent.is_directory()) return ErrorCode::not_directory;
  QFS_TRY(check_access(caller, parent, X_OK));
  if (name.size() > kMaxNameSize) return ErrorCode::name_too_long;
  if (name == "." || (name == ".." && parent.id == kRootInode)) return parent;
  if (name == "..") return reader.get_inode(parent.get_parent());
  if (parent.directory->entry_count == 0) return ErrorCode::not_found;
  return reader.get_child(parent.id, name);
}

// Removes the leading components of `path` that are cached and that `caller` may reach, but not the
// last component. Returns the directory that they lead to from `base`.
InodeId skip_cached_components(Reader& reader, const Caller& caller, const Inode& base,
                               std::string_view& path) {
  DirectoryBinding directory{base.id, base.get_permissions()};
  for (std::string_view remainder = path;; path = remainder) {
    const std::string_view name = take_component(remainder);
    if (remainder.empty() || !has_access(caller, directory.permissions, X_OK)) break;
    const auto child = reader.find_cached_binding(directory.inode, name);
    if (!child) break;
    directory = *child;
  }
  return directory.inode;
}

}  // namespace

Result<Inode> resolve_location(Reader& reader, const Caller& caller, const Location& location) {
  if (location.path.empty()) return reader.get_inode(location.base);
  const ResolvedName resolved = QFS_TRY(resolve_name(reader, caller, location));
  if (!resolved.child) return ErrorCode::not_found;
  return *resolved.child;
}

Result<ResolvedName> resolve_name(Reader& reader, const Caller& caller, const Location& location) {
  std::string_view path = location.path;
  if (path.size() > kMaxPathSize) return ErrorCode::name_too_long;
  Inode parent = QFS_TRY(reader.get_inode(location.base));
  while (true) {
    const InodeId directory = skip_cached_components(reader, caller, parent, path);
    if (directory != parent.id) parent = QFS_TRY(reader.get_inode(directory));

    const std::string_view name = take_component(path);
    const Result<Inode> child = resolve_component(reader, caller, parent, name);
    if (path.empty() && child.has_error(ErrorCode::not_found)) return ResolvedName{parent, name};
    if (!child) return child.error();
    if (path.empty()) return ResolvedName{parent, name, *child};
    parent = *child;
  }
}

Status visit_ancestors(Reader& reader, InodeId directory,
                       absl::FunctionRef<bool(const Inode&)> visitor) {
  InodeId marker{};  // Brent's cycle detection.
  for (uint64_t depth = 1; directory != InodeId{}; ++depth) {
    if (directory == marker) {
      return make_error(ErrorCode::corruption, "directory cycle: inode={}", directory);
    }
    if (std::has_single_bit(depth)) marker = directory;
    const Inode inode = QFS_TRY(reader.get_inode(directory));
    if (!inode.is_directory()) return ErrorCode::not_directory;
    if (!visitor(inode)) break;
    directory = inode.get_parent();
  }
  return {};
}

}  // namespace quorumfs::fs
