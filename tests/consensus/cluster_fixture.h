#pragma once

#include <gmock/gmock.h>

#include "consensus/test_cluster.h"

namespace quorumfs::consensus {

// The simulator's defaults are at most 250 µs per message and 500 µs per disk write. A commit takes
// three messages and a write, which may wait for one earlier write.
constexpr Duration kCommitDuration = 2500us;
constexpr Duration kTakeoverDuration = 70ms;

// Five serving masters, named by the roles that they have at the start of the test.
class ClusterFixture : public testing::Test, protected TestCluster {
 protected:
  void SetUp() override {
    ASSERT_TRUE(wait_until_serving());
    simulation.run_for(1s);
    sequencer = find_sequencer();
    followers = list_followers();
  }

  static LogStatus get_status(const TestMaster& master) { return master.get_log()->get_status(); }

  // Starts a stopped master and returns the disk state with which its log opens.
  DiskState start_and_open(TestMaster& master) {
    master.start_process();
    EXPECT_TRUE(simulation.run_until([&] { return master.get_log() != nullptr; }));
    return get_status(master).disk_state;
  }

  void block_both_ways(const TestMaster& first, const TestMaster& second) {
    simulation.block_link(first.machine, second.machine);
    simulation.block_link(second.machine, first.machine);
  }

  uint64_t count_sent_frames() {
    uint64_t count = 0;
    for (TestMaster& master : masters) count += master.machine.get_network().get_sent_frame_count();
    return count;
  }

  TestMaster* sequencer = nullptr;
  std::vector<TestMaster*> followers;
};

}  // namespace quorumfs::consensus
