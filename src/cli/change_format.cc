#include "cli/change_format.h"

#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace quorumfs::cli {
namespace {

std::string_view get_kind_name(ChangeKind kind) {
  switch (kind) {
    case ChangeKind::added:
      return "added";
    case ChangeKind::modified:
      return "modified";
    case ChangeKind::removed:
      return "removed";
    case ChangeKind::renamed:
      return "renamed";
  }
  return "unknown";
}

std::string_view get_type_name(uint32_t mode) {
  if (S_ISREG(mode)) return "file";
  if (S_ISDIR(mode)) return "directory";
  return S_ISLNK(mode) ? "symlink" : "special";
}

std::string escape_path(const PathChange& change) {
  return escape_bytes(change.kind == ChangeKind::removed ? change.base_path : change.path);
}

}  // namespace

Json convert_change_to_json(const PathChange& change) {
  Json object = {{"event", get_kind_name(change.kind)},
                 {"path", escape_path(change)},
                 {"type", get_type_name(change.attributes.mode)},
                 {"inode", change.attributes.inode},
                 {"size", change.attributes.size}};
  if (change.kind == ChangeKind::renamed) {
    object["old_path"] = escape_bytes(change.base_path);
    object["is_modified"] = change.is_modified;
  }
  return object;
}

std::string format_change(const PathChange& change) {
  return fmt::format(
      "{:<8} {}{}{}\n", get_kind_name(change.kind),
      change.kind == ChangeKind::renamed ? escape_bytes(change.base_path) + " -> " : "",
      escape_path(change), change.is_modified ? " (modified)" : "");
}

}  // namespace quorumfs::cli
