#include "fs/schema/path_resolution.h"

#include <absl/container/inlined_vector.h>

#include "fs/schema/confined_tree.h"
#include "fs/schema/permissions.h"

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

Result<Inode> resolve_component(Reader& reader, const Caller& caller, const Binding& parent,
                                std::string_view name) {
  if (name.empty()) return reader.get_inode(parent.inode);
  if (!S_ISDIR(parent.permissions.mode)) return ErrorCode::not_directory;
  QFS_TRY(check_access(reader, caller, parent, X_OK));
  if (name.size() > kMaxNameSize) return ErrorCode::name_too_long;
  if (name == ".." && parent.inode != kRootInode) return reader.get_inode(parent.parent);
  if (name == "." || name == "..") return reader.get_inode(parent.inode);
  return reader.get_child(parent, name);
}

struct LastComponent {
  Binding parent;
  std::string_view name;
};

Result<LastComponent> walk_to_last_component(Reader& reader, const Caller& caller, InodeId base,
                                             std::string_view path) {
  if (path.size() > kMaxPathSize) return ErrorCode::name_too_long;
  Binding parent = QFS_TRY(reader.get_binding(base));
  while (true) {
    const std::string_view name = take_component(path);
    if (path.empty()) return LastComponent{parent, name};
    const std::optional<Binding> cached = reader.find_cached_binding(parent, name);
    if (cached && check_access(reader, caller, parent, X_OK)) {
      parent = *cached;
    } else {
      parent = QFS_TRY(resolve_component(reader, caller, parent, name)).get_binding();
    }
  }
}

Result<Inode> resolve_path(Reader& reader, const Caller& caller, PathCursor cursor) {
  if (cursor.remainder.empty()) return reader.get_inode(cursor.directory);
  const auto [parent, name] =
      QFS_TRY(walk_to_last_component(reader, caller, cursor.directory, cursor.remainder));
  return resolve_component(reader, caller, parent, name);
}

bool has_parent_component(std::string_view path) {
  while (!path.empty()) {
    if (take_component(path) == "..") return true;
  }
  return false;
}

// Resolves the components of `location` that could leave `tree`. The result either starts in the
// tree and only descends, or is one of its ancestors and has no remainder.
Result<PathCursor> enter_tree(Reader& reader, const Caller& caller, ConfinedTree& tree,
                              const Location& location) {
  if (location.path.size() > kMaxPathSize) return ErrorCode::name_too_long;
  PathCursor cursor{location.base, location.path};
  auto& [directory, remainder] = cursor;
  if (!tree.is_ancestor(directory)) QFS_TRY(tree.get_inode(directory));
  while (!remainder.empty() && (tree.is_ancestor(directory) || has_parent_component(remainder))) {
    const std::string_view name = take_component(remainder);
    if (name.empty()) break;
    if (tree.is_ancestor(directory)) {
      directory = QFS_TRY(tree.resolve_in_ancestor(directory, name));
      continue;
    }
    const Binding parent = QFS_TRY(reader.get_binding(directory));
    directory = QFS_TRY(resolve_component(reader, caller, parent, name)).id;
    // A removed directory may be reachable without its parent.
    if (name == ".." && !tree.is_ancestor(directory)) QFS_TRY(tree.get_inode(directory));
  }
  return cursor;
}

Result<PathCursor> confine_location(Reader& reader, const Caller& caller,
                                    const Location& location) {
  if (!caller.confinement) return PathCursor{location.base, location.path};
  ConfinedTree tree(reader, caller);
  Result<PathCursor> cursor = enter_tree(reader, caller, tree, location);
  if (cursor && tree.is_ancestor(cursor->directory)) return tree.make_outside_error();
  return cursor;
}

}  // namespace

Result<Inode> resolve_location(Reader& reader, const Caller& caller, const Location& location) {
  return resolve_path(reader, caller, QFS_TRY(confine_location(reader, caller, location)));
}

Result<Inode> resolve_visible_location(Reader& reader, const Caller& caller,
                                       const Location& location) {
  if (!caller.confinement) return resolve_path(reader, caller, {location.base, location.path});
  ConfinedTree tree(reader, caller);
  const PathCursor cursor = QFS_TRY(enter_tree(reader, caller, tree, location));
  if (!tree.is_ancestor(cursor.directory)) return resolve_path(reader, caller, cursor);
  return Inode{.id = cursor.directory,
               .mode = S_IFDIR | S_IXUSR | S_IXGRP | S_IXOTH,
               .link_count = 1,
               .directory = DirectoryState()};
}

// A confined caller's own directory has no name, like the root.
Result<ResolvedName> resolve_name(Reader& reader, const Caller& caller, const Location& location) {
  const auto [base, path] = QFS_TRY(confine_location(reader, caller, location));
  const auto [binding, name] = QFS_TRY(walk_to_last_component(reader, caller, base, path));
  // Both are read before either is checked, so that their misses load together.
  const Result<Inode> parent = reader.get_inode(binding.inode);
  const Result<Inode> child = resolve_component(reader, caller, binding, name);
  if (!parent) return parent.error();
  if (child) return ResolvedName{*parent, name, *child};
  if (child.has_error(ErrorCode::not_found)) return ResolvedName{*parent, name};
  return child.error();
}

void prefetch_paths(PathCache& cache, std::span<PathCursor> cursors) {
  absl::InlinedVector<std::pair<PathCursor*, std::string_view>, 32> steps;
  for (PathCursor& cursor : cursors) {
    cache.prefetch_binding(cursor.directory);
    steps.emplace_back(&cursor, "");
  }
  while (!steps.empty()) {
    size_t step_count = 0;
    for (auto [cursor, name] : steps) {
      if (!name.empty()) {
        const auto binding = cache.find_binding(cache.get_txid(), cursor->directory, name);
        if (!binding) continue;
        cursor->directory = binding->inode;
      }
      name = take_component(cursor->remainder);
      if (cursor->remainder.empty()) continue;
      cache.prefetch_binding(cursor->directory, name);
      steps[step_count++] = {cursor, name};
    }
    steps.resize(step_count);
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
