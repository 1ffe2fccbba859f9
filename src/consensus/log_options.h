#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "protocol/topology.h"

namespace quorumfs::consensus {

struct LogOptions {
  NodeDescriptor self;
  // The configured masters, including `self`. The replicated membership overrides them.
  std::vector<NodeDescriptor> seeds;
  // If true, an empty disk starts a new cluster of `seeds`. Otherwise an empty disk is stale.
  bool bootstraps = false;
  uint64_t log_size = 256 * kMiB;        // An existing log is resized.
  std::vector<Buffer> initial_commands;  // Of the first entry, if this master creates it.
  bool is_state_damaged = false;  // The state machine cannot read its position before a resync.
};

}  // namespace quorumfs::consensus
