#include "fs/schema/confined_tree.h"

#include <absl/algorithm/container.h>

#include <ranges>

#include "base/text.h"

namespace quorumfs::fs {
namespace {

// Returns zero unless `name` is a directory.
InodeId find_subdirectory(Reader& reader, InodeId parent, std::string_view name) {
  const Result<Binding> directory = reader.get_binding(parent);
  if (!directory) return {};
  if (const auto cached = reader.find_cached_binding(*directory, name)) return cached->inode;
  const Result<Inode> child = reader.get_child(*directory, name);
  return child && child->is_directory() ? child->id : InodeId{};
}

}  // namespace

ConfinedTree::ConfinedTree(Reader& reader, const Caller& caller)
    : reader_(reader), caller_(caller) {
  if (!caller.confinement) return;
  for (const auto component : std::views::split(caller.confinement->path, '/')) {
    const std::string_view name(component.begin(), component.end());
    if (name.empty()) continue;
    const InodeId directory = find_subdirectory(reader, path_.back(), name);
    if (directory == InodeId{}) {
      is_complete_ = false;
      missing_name_ = name;
      return;
    }
    path_.push_back(directory);
  }
}

bool ConfinedTree::is_ancestor(InodeId directory) const {
  return directory != get_root() && absl::c_linear_search(path_, directory);
}

Result<InodeId> ConfinedTree::resolve_in_ancestor(InodeId directory, std::string_view name) {
  const size_t depth = absl::c_find(path_, directory) - path_.begin();
  if (name == "..") return path_[std::max<size_t>(depth, 1) - 1];
  if (name == ".") return directory;
  if (depth + 1 < path_.size()) {
    if (name.size() <= kMaxNameSize &&
        find_subdirectory(reader_, directory, name) == path_[depth + 1]) {
      return path_[depth + 1];
    }
  } else if (name == missing_name_) {
    return make_error(ErrorCode::not_found, "the credential's directory does not exist: path={}",
                      escape_bytes(caller_.confinement->path));
  }
  return make_outside_error();
}

Result<Inode> ConfinedTree::get_inode(InodeId id) {
  Result<Inode> inode = reader_.get_inode(id);
  if (inode && !contains_inode(*inode)) inode = Result<Inode>(ErrorCode::stale_inode);
  return inode;
}

Error ConfinedTree::make_outside_error() const {
  return make_error(ErrorCode::access_denied, "the credential is confined to {}",
                    escape_bytes(caller_.confinement->path));
}

bool ConfinedTree::search_links(const Inode& inode) {
  if (!is_complete_) return false;
  if (inode.id == get_root()) return true;
  const Placement placement = locate_directory(inode.get_parent());
  if (placement == Placement::inside) return true;
  if (inode.is_orphan() && placement == Placement::unknown) {
    const auto ancestors =
        reader_.find_value<std::vector<InodeId>>(make_key(inode.id, InodePart::former_ancestors));
    return ancestors && absl::c_linear_search(*ancestors, get_root());
  }
  if (inode.is_directory() || inode.link_count <= 1) return false;

  std::vector<InodeId> directories =
      reader_.list_components<InodeId>(make_key(inode.id, InodePart::link), inode.link_count);
  directories.erase(std::ranges::unique(directories).begin(), directories.end());
  return absl::c_any_of(directories, [&](InodeId directory) {
    return locate_directory(directory) == Placement::inside;
  });
}

ConfinedTree::Placement ConfinedTree::locate_directory(InodeId directory) {
  if (directory == get_root()) return Placement::inside;
  if (const auto known = placements_.find(directory); known != placements_.end()) {
    return known->second;
  }
  InodeId marker{};  // Brent's cycle detection.
  InodeId ancestor = directory;
  for (uint64_t depth = 1; ancestor != InodeId{} && !absl::c_linear_search(path_, ancestor);
       ++depth) {
    const Result<Binding> binding = reader_.get_binding(ancestor);
    if (!binding || ancestor == marker) return Placement::unknown;
    if (std::has_single_bit(depth)) marker = ancestor;
    ancestor = binding->parent;
  }
  return placements_[directory] = ancestor == get_root() ? Placement::inside : Placement::outside;
}

}  // namespace quorumfs::fs
