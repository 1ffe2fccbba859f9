#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/units.h"
#include "protocol/topology.h"

namespace quorumfs::consensus {

struct Member {
  static constexpr size_t kMinFieldCount = 5;

  NodeDescriptor node;
  uint64_t incarnation = 0;  // Rises each time the master rejoins with a disk that is not verified.
  bool is_voter = true;      // False while a new master catches up, and while one leaves.
  bool is_leaving = false;   // It remains a source of chunks until the voters hold them.
  uint64_t request_id = 0;   // Identifies the request for `incarnation`.
  uint64_t claim_id = 0;     // Identifies the disk that made it; see HardState.

  bool operator==(const Member&) const = default;
};

struct Membership {
  static constexpr size_t kMinFieldCount = 2;

  uint64_t epoch = 0;  // Rises with every change of the members or of an incarnation.
  std::vector<Member> members;
  VolumeId volume{};  // Zero in a volume from the first release, until its upgrade is finalized.

  bool operator==(const Membership&) const = default;
};

struct LogPosition {
  Term term = 0;
  Txid txid = 0;
  Checksum hash = 0;  // Covers this entry and, through the chain, all before it.

  bool operator==(const LogPosition&) const = default;
};

// One transaction.
struct LogEntry {
  LogPosition position;
  WallTime timestamp;                    // From the voters' clocks; see ClusterClock.
  std::optional<Membership> membership;  // Set if it changes, and in the entry with txid 1.
  std::vector<Buffer> commands;          // Opaque to this layer.
};

// What the state machine stores with its state, so that the log can be trimmed.
struct AppliedState {
  LogPosition position;
  Membership membership;
  WallTime
      time;  // At or after the timestamp of `position`. Needed only at start and after a resync.
};

}  // namespace quorumfs::consensus
