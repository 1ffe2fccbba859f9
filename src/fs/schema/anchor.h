#pragma once

#include <vector>

#include "base/ids.h"

namespace quorumfs::fs {

// The fingerprint of the bytes at one offset of a write. It only says where a later write may find
// equal bytes, and changes no record. See replication/matching/anchors.h.
struct Anchor {
  uint32_t offset = 0;
  uint64_t fingerprint = 0;
};

// The anchors of a write that has run at `offset` of `file`.
struct WrittenAnchors {
  InodeId file{};
  uint64_t offset = 0;
  std::vector<Anchor> anchors;
};

}  // namespace quorumfs::fs
