#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "consensus/log_status.h"

namespace quorumfs::consensus {

// Rises with every durable write of one master, unless its disk is replaced by an older copy.
struct DiskVersion {
  uint64_t incarnation = 0;
  uint64_t write_sequence = 0;

  auto operator<=>(const DiskVersion&) const = default;
};

// The highest version that a peer has reported for a verified disk.
struct PeerDiskVersion {
  NodeId node{};
  DiskVersion version;

  bool operator==(const PeerDiskVersion&) const = default;
};

inline DiskVersion find_disk_version(const std::vector<PeerDiskVersion>& versions, NodeId node) {
  const auto entry = std::ranges::find(versions, node, &PeerDiskVersion::node);
  return entry == versions.end() ? DiskVersion() : entry->version;
}

// What a master persists besides its entries. It needs no record of its vote, because it never
// votes in the term that it finds at start.
struct HardState {
  Term term = 0;
  DiskState disk_state = DiskState::stale;
  uint64_t incarnation = 0;
  // Random, and nonzero from before this disk first requests an incarnation until it has caught up.
  // It tells an incarnation that an earlier start obtained from one that another disk obtained.
  uint64_t claim_id = 0;
  std::vector<PeerDiskVersion> peer_disk_versions;

  bool operator==(const HardState&) const = default;
};

}  // namespace quorumfs::consensus
