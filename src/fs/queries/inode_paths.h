// Translates inodes into paths. It checks no permission.
#pragma once

#include "fs/schema/reader.h"

namespace quorumfs::fs {

struct PathSegment {
  bool is_absolute() const { return next_link.directory == InodeId{}; }

  std::string path;  // Starts with a slash.
  Link next_link;    // Of the directory at which `path` starts.
};

// Returns the path of `link`, or only its end if it is longer than kMaxChangePathSize.
Result<PathSegment> read_link_path(Reader& reader, Link link);

}  // namespace quorumfs::fs
