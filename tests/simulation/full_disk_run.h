#pragma once

#include "simulation/random_run.h"

namespace quorumfs {

// Fills small disks with files of mixed sizes, snapshots and changes of every file, with restarts
// in between. No deletion may fail, and in the end the disks must be nearly empty again.
RunResult run_full_disk_simulation(uint64_t seed);

}  // namespace quorumfs
