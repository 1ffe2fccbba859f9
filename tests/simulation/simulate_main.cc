// Runs the random simulation for a range of seeds, and prints one line for each.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "simulation/random_run.h"

int main(int argc, char** argv) {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  if (argc < 2 || argc > 3 || !absl::SimpleAtoi(argv[1], &first_seed) ||
      (argc == 3 && !absl::SimpleAtoi(argv[2], &seed_count))) {
    fmt::print(stderr, "usage: simulate FIRST_SEED [SEED_COUNT]\n");
    return 2;
  }
  int exit_status = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const quorumfs::RunResult result = quorumfs::run_random_simulation(seed);
    fmt::print("seed={} steps={} trace={:016x} {}\n", seed, result.step_count, result.trace_hash,
               result.violations.empty() ? "ok" : "FAILED: " + result.violations.front());
    std::fflush(stdout);
    if (!result.violations.empty()) exit_status = 1;
  }
  return exit_status;
}
