#pragma once

#include "simulation/random_run.h"

namespace quorumfs {

// Races writes of repeated data against the deletion and the compaction of their source, snapshots,
// lost copies and resyncs. Each acknowledged write must be on the disks of a majority, and in the
// end every node must serve every file.
RunResult run_matching_simulation(uint64_t seed);

}  // namespace quorumfs
