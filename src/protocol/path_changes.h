// The differences between two snapshots, as paths.
#pragma once

#include <optional>
#include <vector>

#include "protocol/file_types.h"

namespace quorumfs {

enum class ChangeKind : uint8_t { added, modified, removed, renamed };

// The change of one link of a file. The links below a renamed directory have not changed.
struct PathChange {
  ChangeKind kind = ChangeKind::added;
  std::string path;  // In the target. Empty for a removed link.
  // In the base. For an added link it is any path of the file, and empty if the file is new.
  std::string base_path;
  InodeId directory{};       // The parent of `path`.
  Attributes attributes;     // In the target, unless the link is removed.
  bool is_modified = false;  // A renamed file differs in more than its links and change time.
};

// A position in a diff. It is valid on every node.
struct ChangeCursor {
  std::string key;
  uint64_t link_index = 0;
};

// The changes of one file are consecutive, but may span pages. A page may be empty.
struct ChangePage {
  std::vector<PathChange> changes;
  std::optional<ChangeCursor> next_cursor;  // Absent on the last page.
};

inline std::string_view get_file_name(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

}  // namespace quorumfs
