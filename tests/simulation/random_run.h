#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace quorumfs {

struct RunResult {
  std::vector<std::string> violations;
  uint64_t step_count = 0;  // Workload steps that succeeded.
  uint64_t trace_hash = 0;
};

// Runs all workloads on a cluster under random faults. Then removes the faults, and checks that
// every client makes progress and every node serves the same, intact tree.
RunResult run_random_simulation(uint64_t seed);

// The same with only the workload of case-insensitive directories.
RunResult run_case_folding_simulation(uint64_t seed);

}  // namespace quorumfs
