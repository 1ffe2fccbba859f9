#include "simulation/random_run.h"

#include <gmock/gmock.h>

#include "support/seeds.h"

namespace quorumfs {
namespace {

class RandomFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaults, KeepEveryPromise) {
  const RunResult result = run_random_simulation(GetParam());
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.step_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, testing::ValuesIn(list_seeds(0, 96)));

class CaseFoldingFaults : public RandomFaults {};

TEST_P(CaseFoldingFaults, KeepOneEntryForAllSpellings) {
  const RunResult result = run_case_folding_simulation(GetParam());
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.step_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CaseFoldingFaults, testing::ValuesIn(list_seeds(0, 8)));

TEST(RandomRun, ReplaysExactly) {
  const uint64_t trace_hash = run_random_simulation(7).trace_hash;
  EXPECT_NE(run_random_simulation(8).trace_hash, trace_hash);
  EXPECT_EQ(run_random_simulation(7).trace_hash, trace_hash);
}

// A mount releases a directory's lease after the lease of an open file in it was refused.
INSTANTIATE_TEST_SUITE_P(RefusedFileLease, RandomFaults, testing::Values(uint64_t{206847}));

}  // namespace
}  // namespace quorumfs
