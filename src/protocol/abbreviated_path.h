// Nothing limits the depth of a tree, so a PathChange abbreviates a path above kMaxChangePathSize
// as "PREFIX//DIRECTORY/NAME". PREFIX is the path of an ancestor, and DIRECTORY the inode number of
// the parent. No other path has two slashes in a row.
#pragma once

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "protocol/path_changes.h"

namespace quorumfs {

constexpr size_t kMaxChangePathSize = 64 * kKiB;

inline std::string abbreviate_path(std::string_view prefix, InodeId directory,
                                   std::string_view name) {
  return fmt::format("{}//{}/{}", prefix, to_underlying(directory), name);
}

// Returns DIRECTORY and NAME, or nothing if `path` is not abbreviated.
inline std::optional<Location> parse_abbreviated_path(std::string_view path) {
  const size_t index = path.find("//");
  if (index == std::string_view::npos) return std::nullopt;
  path.remove_prefix(index + 2);
  uint64_t directory = 0;
  if (!absl::SimpleAtoi(std::string(path.substr(0, path.find('/'))), &directory))
    return std::nullopt;
  return Location{InodeId{directory}, std::string(get_file_name(path))};
}

}  // namespace quorumfs
