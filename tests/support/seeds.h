#pragma once

#include <absl/strings/numbers.h>

#include <cstdlib>
#include <numeric>
#include <vector>

#include "base/assert.h"

namespace quorumfs {

inline uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  uint64_t value = default_value;
  QFS_ASSERT(text == nullptr || absl::SimpleAtoi(text, &value), "{} is not a number", name);
  return value;
}

// Returns the seeds of a randomized test. QUORUMFS_TEST_FIRST_SEED and QUORUMFS_TEST_SEED_COUNT
// override the arguments.
inline std::vector<uint64_t> list_seeds(uint64_t first_seed, uint64_t seed_count) {
  std::vector<uint64_t> seeds(read_environment_number("QUORUMFS_TEST_SEED_COUNT", seed_count));
  std::iota(seeds.begin(), seeds.end(),
            read_environment_number("QUORUMFS_TEST_FIRST_SEED", first_seed));
  return seeds;
}

}  // namespace quorumfs
