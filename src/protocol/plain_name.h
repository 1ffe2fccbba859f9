#pragma once

#include "protocol/file_types.h"

namespace quorumfs {

// Returns true if `path` is one ordinary name, so that its parent is known without resolving it.
inline bool is_plain_name(std::string_view path) {
  return !path.empty() && path.size() <= kMaxNameSize && path != "." && path != ".." &&
         path != kSnapshotDirectoryName && path.find('/') == std::string_view::npos;
}

}  // namespace quorumfs
