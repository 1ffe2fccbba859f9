#pragma once

#include "cli/bench/driver.h"
#include "cli/bench/measurements.h"

namespace quorumfs::cli::bench {

// Runs `workload` for the warm-up and the duration in `options`, with its actors in
// `run_directory`.
//
// Closed loop: `concurrency` actors, spread evenly over the clients, each run back to back.
// Open loop: operations arrive as a Poisson process at Zipf-distributed clients, whatever the
// earlier ones are doing. Each takes an idle actor of its client or adds one. Latency counts from
// the arrival, so it includes any wait for one of the `concurrency` workers.
Measurements generate_load(Driver& driver, const Workload& workload, const BenchOptions& options,
                           const std::vector<Location>& run_directories);

}  // namespace quorumfs::cli::bench
