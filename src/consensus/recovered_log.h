#pragma once

#include "consensus/hard_state.h"
#include "consensus/memory_log.h"

namespace quorumfs::consensus {

// What a master finds on its log disk at start.
struct RecoveredLog {
  HardState hard_state;
  MemoryLog log;
  uint64_t log_size = 0;
  bool is_bootstrapped = false;  // The disk was formatted as one of a new cluster.
  DiskVersion disk_version;      // Before this process wrote anything.
};

}  // namespace quorumfs::consensus
