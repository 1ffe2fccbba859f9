#include "client/routing/write_master_policy.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace quorumfs::client {
namespace {

class WriteMasterPolicyTest : public testing::Test {
 protected:
  // Returns the number of writes that each master took.
  std::array<int, 3> run_writes(int write_count) {
    std::array<int, 3> counts{};
    for (int index = 0; index < write_count; ++index) {
      const size_t master = policy.select_master(masters);
      policy.record_latency(latencies.at(master));
      ++counts.at(master);
    }
    return counts;
  }

  WriteMasterPolicy policy;
  std::vector<size_t> masters{0, 1, 2};
  std::array<Duration, 3> latencies{30ms, 30ms, 20ms};
};

TEST_F(WriteMasterPolicyTest, FewWritesUsePreferredMaster) { EXPECT_EQ(run_writes(16)[0], 16); }

TEST_F(WriteMasterPolicyTest, SimilarMastersDoNotAttractWrites) {
  latencies = {30ms, 28ms, 27ms};
  EXPECT_GT(run_writes(512)[0], 480);
}

TEST_F(WriteMasterPolicyTest, FollowsFastestMaster) {
  EXPECT_GT(run_writes(512)[2], 470);
  latencies[1] = 10ms;
  run_writes(256);
  EXPECT_GT(run_writes(512)[1], 480);
}

TEST_F(WriteMasterPolicyTest, LeavesUnusableMasterAtOnce) {
  run_writes(101);
  masters = {0, 1};
  EXPECT_EQ(run_writes(100)[2], 0);
}

}  // namespace
}  // namespace quorumfs::client
