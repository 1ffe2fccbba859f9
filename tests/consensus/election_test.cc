#include "consensus/cluster_fixture.h"

namespace quorumfs::consensus {
namespace {

using ElectionTest = ClusterFixture;

TEST_F(ElectionTest, ReplacesAKilledSequencerWithoutATimeout) {
  sequencer->kill_process();
  EXPECT_LT(commit_command(*followers[3]), 20ms);
  EXPECT_EQ(get_status(*followers[3]).takeover_count, 1);
}

TEST_F(ElectionTest, ReplacesEachPausedSequencerOnce) {
  for (uint64_t takeover_count = 1; takeover_count <= 10; ++takeover_count) {
    TestMaster& paused = *find_sequencer();
    TestMaster& proposer = *list_followers().back();
    paused.machine.set_paused(true);
    EXPECT_LT(commit_command(proposer), kTakeoverDuration);
    EXPECT_LT(commit_commands(proposer, 2000), kCommitDuration);
    paused.machine.set_paused(false);
    EXPECT_LT(commit_commands(proposer, 500), kCommitDuration);
    EXPECT_TRUE(paused.is_serving());
    EXPECT_EQ(get_status(proposer).takeover_count, takeover_count);
  }
}

TEST_F(ElectionTest, SurvivesTheLossOfTheSequencerAndItsSuccessor) {
  sequencer->cut_power();
  followers[0]->cut_power();
  EXPECT_LT(commit_command(*followers[3]), kTakeoverDuration);
}

TEST_F(ElectionTest, ReplacesASequencerThatCannotReceive) {
  for (TestMaster* follower : followers) {
    simulation.block_link(follower->machine, sequencer->machine);
  }
  EXPECT_LT(commit_command(*followers[0]), 300ms);
}

TEST_F(ElectionTest, ReplacesASequencerThatCannotSend) {
  for (TestMaster* follower : followers) {
    simulation.block_link(sequencer->machine, follower->machine);
  }
  EXPECT_LT(commit_command(*followers[0]), kTakeoverDuration);
}

TEST_F(ElectionTest, OnlyMasterThatReachesAMajorityFetchesTheLogAndTakesOver) {
  TestMaster& center = *followers[3];
  block_both_ways(*sequencer, center);
  ASSERT_LT(commit_commands(*sequencer, 50), kCommitDuration);
  sequencer->cut_power();
  block_both_ways(*followers[0], *followers[1]);
  block_both_ways(*followers[0], *followers[2]);
  block_both_ways(*followers[1], *followers[2]);
  EXPECT_LT(commit_command(center), 150ms);
  EXPECT_EQ(find_sequencer(), &center);
}

TEST_F(ElectionTest, MasterCutOffFromTheSequencerDoesNotDisrupt) {
  block_both_ways(*sequencer, *followers[0]);
  EXPECT_LT(commit_commands(*followers[1], 2000), kCommitDuration);
  EXPECT_EQ(get_status(*followers[0]).reason, "it cannot reach the sequencer");
  simulation.unblock_all_links();
  EXPECT_TRUE(wait_until_serving(1s));
  EXPECT_EQ(get_status(*followers[1]).takeover_count, 0);
}

TEST_F(ElectionTest, CommitsWhileAPartitionFlaps) {
  for (int round = 0; round < 30; ++round) {
    TestMaster& proposer = *list_followers().back();
    simulation.isolate_machines({&find_sequencer()->machine});
    EXPECT_LT(commit_commands(proposer, round + 1), 200ms);
    simulation.unblock_all_links();
    EXPECT_LT(commit_commands(proposer, 30 - round), kCommitDuration);
  }
}

TEST_F(ElectionTest, ToleratesShortPausesOfAllProcesses) {
  Random& random = simulation.get_random();
  for (int round = 0; round < 1000; ++round) {
    SimulatedMachine& machine = get_master(random.draw_index(masters.size())).machine;
    machine.set_paused(true);
    simulation.schedule_event(random.draw_duration(1ms, 35ms), [&] { machine.set_paused(false); });
    ASSERT_LT(commit_command(*followers[0]), 40ms);
  }
  EXPECT_EQ(get_status(*followers[0]).takeover_count, 0);
}

TEST(TakeoverTest, IsFastWhereverTheSequencerStopsBetweenTwoCommands) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    TestCluster cluster(5, seed);
    ASSERT_TRUE(cluster.wait_until_serving());
    Random& random = cluster.simulation.get_random();
    TestMaster& proposer = *cluster.list_followers().back();
    SimulatedMachine& machine = cluster.find_sequencer()->machine;
    cluster.simulation.schedule_event(random.draw_duration(0us, 1ms),
                                      [&] { machine.set_paused(true); });
    ASSERT_TRUE(proposer.get_log()->propose(cluster.make_command(100)));
    cluster.simulation.run_for(random.draw_duration(0us, 500us));
    EXPECT_LT(cluster.commit_command(proposer), kTakeoverDuration) << "seed=" << seed;
  }
}

TEST(SlowNetworkTest, TimeoutsAdapt) {
  for (const Duration delay : {1ms, 10ms, 40ms, 100ms}) {
    SCOPED_TRACE(to_milliseconds(delay));
    TestCluster cluster;
    cluster.simulation.set_network_latency({delay * 3 / 4, delay * 5 / 4});
    ASSERT_TRUE(cluster.wait_until_serving());
    TestMaster& proposer = *cluster.list_followers().back();
    const Term term = proposer.get_log()->get_status().term;
    EXPECT_LT(cluster.commit_commands(proposer, 300), 4 * delay + kCommitDuration);
    EXPECT_EQ(proposer.get_log()->get_status().term, term);

    cluster.find_sequencer()->machine.set_paused(true);
    EXPECT_LT(cluster.commit_command(proposer), 20 * delay + kTakeoverDuration);
  }
}

}  // namespace
}  // namespace quorumfs::consensus
