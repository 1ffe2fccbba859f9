// The position of a directory is its parent and its name. A lease on it works like one on a file's
// contents: a rename runs at once, and is acknowledged when each holder has confirmed it. It needs
// semantics version 2. See journal/working-directories.md.
//
// A session may also hold the directory's binding or entries. So every operation, record and recall
// names this lease by a position ID, which no inode has. RestoreLeases acquires it.
#pragma once

#include "protocol/file_types.h"

namespace quorumfs {

constexpr uint64_t kPositionIdBit = uint64_t{1} << 63;

constexpr bool is_position_id(InodeId id) { return (to_underlying(id) & kPositionIdBit) != 0; }

constexpr InodeId to_position_id(InodeId directory) {
  return InodeId{to_underlying(directory) | kPositionIdBit};
}

constexpr InodeId to_directory_id(InodeId position_id) {
  return InodeId{to_underlying(position_id) & ~kPositionIdBit};
}

}  // namespace quorumfs
