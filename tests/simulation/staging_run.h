#pragma once

#include "simulation/random_run.h"

namespace quorumfs {

// StagingClients build and delete trees under random faults, while another client changes and reads
// them. The cluster must always hold a state that the builder has had, and none before its last
// barrier. Each local result must be the committed one, and no loss may go unreported.
RunResult run_staging_simulation(uint64_t seed);

}  // namespace quorumfs
