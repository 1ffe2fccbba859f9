#pragma once

#include <compare>

#include "consensus/log_status.h"

namespace quorumfs::consensus {

// What a master persists besides its entries. It needs no record of its vote, because it never
// votes in the term that it finds at start.
struct HardState {
  Term term = 0;
  DiskState disk_state = DiskState::stale;
  uint64_t incarnation = 0;

  bool operator==(const HardState&) const = default;
};

// Rises with every durable write of one master, unless its disk is replaced by an older copy.
struct DiskVersion {
  uint64_t incarnation = 0;
  uint64_t write_sequence = 0;

  auto operator<=>(const DiskVersion&) const = default;
};

}  // namespace quorumfs::consensus
