#pragma once

#include <memory>

#include "io/stage_thread.h"

namespace quorumfs {

class SimulatedMachine;

// Its callbacks interleave with the events of `machine` in a seeded order, and should_offload
// changes at random.
std::unique_ptr<StageThread> create_simulated_stage_thread(SimulatedMachine& machine);

}  // namespace quorumfs
