#include "consensus/cluster_fixture.h"
#include "consensus/messages.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::consensus {
namespace {

using CommitTest = ClusterFixture;

TEST(ClusterSizeTest, EverySizeCommitsAndSurvivesAPowerCut) {
  for (size_t master_count = 1; master_count <= 7; ++master_count) {
    SCOPED_TRACE(master_count);
    TestCluster cluster(master_count);
    ASSERT_TRUE(cluster.wait_until_serving(200ms));
    EXPECT_LT(cluster.commit_commands(cluster.masters.back(), 600), 5ms);
    for (TestMaster& master : cluster.masters) {
      master.cut_power();
      master.start_process();
    }
    ASSERT_TRUE(cluster.wait_until_serving(1s));
    EXPECT_LT(cluster.measure_read_barrier(cluster.masters.front()), 5ms);
  }
}

TEST_F(CommitTest, AnyMasterCommits) {
  for (TestMaster& master : masters) EXPECT_LT(commit_commands(master, 100), kCommitDuration);
}

TEST_F(CommitTest, CommandsOfOneIterationShareAnEntry) {
  const Txid txid = get_highest_applied_txid();
  for (size_t index = 0; index < kMaxEntryCommandCount; ++index) {
    ASSERT_TRUE(followers[0]->get_log()->propose(make_command(100)));
  }
  EXPECT_LT(commit_command(*followers[0]), kCommitDuration);
  EXPECT_EQ(get_highest_applied_txid(), txid + 2);
  EXPECT_EQ(get_applied_command_count(), kMaxEntryCommandCount + 1);
}

TEST_F(CommitTest, EnforcesTheCommandAndQueueLimits) {
  ReplicatedLog& log = *followers[0]->get_log();
  EXPECT_TRUE(
      log.propose(make_command(kMaxCommandSize + 1)).has_error(ErrorCode::invalid_argument));
  size_t accepted_count = 0;
  while (log.propose(make_command(kMaxCommandSize))) ++accepted_count;
  EXPECT_TRUE(log.propose(make_command(100)).has_error(ErrorCode::overloaded));
  EXPECT_TRUE(simulation.run_until([&] { return get_applied_command_count() == accepted_count; }));
}

TEST_F(CommitTest, OverloadedSequencerReportsTheLoss) {
  for (TestMaster* master : {sequencer, followers[1], followers[2]}) {
    while (master->get_log()->propose(make_command(kMaxCommandSize))) {
    }
  }
  const ReplicatedLog& log = *followers[1]->get_log();
  const uint64_t loss_count = log.get_loss_count();
  EXPECT_TRUE(simulation.run_until([&] { return log.get_loss_count() > loss_count; }, 100ms));
  EXPECT_LT(commit_command(*followers[0]), 1s);
}

TEST_F(CommitTest, TwoPausedFollowersDelayNothing) {
  followers[0]->machine.set_paused(true);
  followers[1]->machine.set_paused(true);
  EXPECT_LT(commit_commands(*followers[2], 400), kCommitDuration);
}

TEST_F(CommitTest, MastersWithStalledDisksKeepServing) {
  sequencer->machine.get_disk().set_stalled(true);
  followers[0]->machine.get_disk().set_stalled(true);
  for (TestMaster* master : {sequencer, followers[0]}) {
    EXPECT_LT(commit_commands(*master, 1000), 2 * kCommitDuration);
    EXPECT_LT(measure_read_barrier(*master), kCommitDuration);
  }
  EXPECT_THAT(find_sequencer(), testing::AnyOf(followers[1], followers[2], followers[3]));
}

TEST_F(CommitTest, RareWritesDoNotKeepAPastStallInTheDiskLatency) {
  TestMaster& stalled = *followers[0];
  stalled.machine.get_disk().set_stalled(true);
  commit_command(*sequencer);
  simulation.run_for(5s);
  stalled.machine.get_disk().set_stalled(false);
  simulation.run_for(100ms);
  EXPECT_GT(get_status(stalled).disk_latency, 100ms);
  for (int index = 0; index < 3; ++index) {
    simulation.run_for(4s);
    commit_command(*sequencer);
  }
  EXPECT_LT(get_status(stalled).disk_latency, 100ms);
}

TEST_F(CommitTest, LongDiskStallBoundsTheBacklog) {
  TestMaster& stalled = *followers[0];
  stalled.machine.get_disk().set_stalled(true);
  constexpr size_t kCommandSize = 64 * kKiB;
  EXPECT_LT(commit_commands(*sequencer, 200, kCommandSize), kCommitDuration);
  EXPECT_TRUE(stalled.has_availability(Availability::catching_up));
  EXPECT_LE(stalled.get_applied_txid() - 1, kMinLogSize / kCommandSize);
  stalled.machine.get_disk().set_stalled(false);
  EXPECT_LT(commit_command(stalled), 1s);
}

TEST_F(CommitTest, MasterThatAppliesLateRefusesUntilItIsCloseAgain) {
  TestMaster& slow = *followers[0];
  slow.process->set_apply_duration(10ms);
  commit_commands(*sequencer, 2000);
  EXPECT_TRUE(slow.has_availability(Availability::catching_up));
  slow.process->set_apply_duration(1ms);
  ASSERT_TRUE(simulation.run_until([&] { return slow.is_serving(); }));
  EXPECT_LT(commit_command(slow), 120ms);
}

TEST_F(CommitTest, MinorityRefusesAndMajorityContinues) {
  simulation.isolate_machines({&sequencer->machine, &followers[0]->machine});
  EXPECT_EQ(commit_command(*sequencer, 100, 1s), Duration::max());
  for (TestMaster* master : {sequencer, followers[0]}) {
    EXPECT_TRUE(master->get_log()->propose(make_command(100)).has_error(ErrorCode::no_quorum));
  }
  EXPECT_LT(commit_command(*followers[1]), kCommitDuration);
  simulation.unblock_all_links();
  EXPECT_LT(commit_command(*sequencer), 1s);
  EXPECT_EQ(get_applied_command_count(), 2);
}

TEST_F(CommitTest, BrokenConnectionReportsTheLoss) {
  simulation.schedule_event(10us,
                            [this] { followers[0]->machine.get_network().reset_connections(); });
  EXPECT_LT(commit_command(*followers[0]), 100ms);
}

TEST_F(CommitTest, IdleClusterSendsFewMessages) {
  ASSERT_LT(commit_command(*followers[0]), kCommitDuration);
  ASSERT_LT(measure_read_barrier(*followers[1]), kCommitDuration);
  simulation.run_for(1s);
  const uint64_t frame_count = count_sent_frames();
  simulation.run_for(1s);
  EXPECT_LE(count_sent_frames() - frame_count, 40 * masters.size());
}

TEST_F(CommitTest, IgnoresASenderThatDiffersFromItsCertificate) {
  const Term term = get_status(*sequencer).term;
  // While their processes answer, any other process is refused as a clone.
  followers[0]->kill_process();
  followers[1]->kill_process();
  simulation.run_for(1s);
  SimulatedMachine& machine = followers[0]->machine;
  RpcChannel channel(machine, machine.get_network(), sequencer->node, TrafficClass::control);
  channel.start_connecting();
  ASSERT_TRUE(simulation.run_until([&] { return channel.is_connected(); }));

  ASSERT_TRUE(channel.send(Envelope{followers[1]->node.id, term + 10, VoteRequest{}}));
  simulation.run_for(10ms);
  EXPECT_EQ(get_status(*sequencer).term, term);

  ASSERT_TRUE(channel.send(Envelope{followers[0]->node.id, term + 10, VoteRequest{}}));
  simulation.run_for(10ms);
  EXPECT_GE(get_status(*sequencer).term, term + 10);
}

}  // namespace
}  // namespace quorumfs::consensus
