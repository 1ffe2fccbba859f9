#include <ranges>

#include "consensus/cluster_fixture.h"

namespace quorumfs::consensus {
namespace {

using RecoveryTest = ClusterFixture;

TEST_F(RecoveryTest, MajorityServesAfterAllProcessesWereKilled) {
  ASSERT_LT(commit_commands(*sequencer, 10), kCommitDuration);
  for (TestMaster& master : masters) master.kill_process();
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(start_and_open(*followers[index]), DiskState::verified);
  }
  ASSERT_TRUE(wait_until_serving(1s));
  EXPECT_LT(measure_read_barrier(*followers[0]), kCommitDuration);
  EXPECT_EQ(get_applied_membership().epoch, 1);
}

TEST_F(RecoveryTest, RebootedMasterCommitsANewIncarnation) {
  followers[0]->cut_power();
  EXPECT_EQ(start_and_open(*followers[0]), DiskState::unverified);
  ASSERT_TRUE(wait_until_serving(1s));
  EXPECT_EQ(get_applied_membership().epoch, 2);
}

TEST_F(RecoveryTest, RebootedMastersWaitForTheMissingOneOrTheOperator) {
  for (TestMaster& master : masters) master.cut_power();
  for (TestMaster* follower : followers) follower->start_process();
  ASSERT_FALSE(wait_until_serving(5s));
  EXPECT_THAT(get_status(*followers[0]).reason, testing::HasSubstr("trust-disk"));
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(simulation.run_task(followers[index]->get_log()->trust_disk()));
  }
  EXPECT_TRUE(wait_until_serving(1s));
}

TEST_F(RecoveryTest, RecoversFromAPowerCutThatDestroysTwoDisks) {
  ASSERT_LT(commit_commands(*sequencer, 600), kCommitDuration);
  for (TestMaster& master : masters) master.cut_power();
  sequencer->wipe_disk();
  followers[0]->wipe_disk();
  for (TestMaster& master : masters) master.start_process();
  ASSERT_TRUE(wait_until_serving(2s));
  EXPECT_LT(measure_read_barrier(*sequencer), kCommitDuration);
}

TEST_F(RecoveryTest, RestoredDiskCannotHideACommitWhoseOtherHoldersAreUnreachable) {
  TestMaster& restored = *followers[0];
  const SimulatedDisk::Image image = restored.machine.get_disk().save_image();
  followers[2]->kill_process();
  followers[3]->kill_process();
  ASSERT_LT(commit_command(*sequencer), kCommitDuration);

  simulation.isolate_machines({&sequencer->machine, &followers[1]->machine});
  restored.cut_power();
  restored.machine.get_disk().restore_image(image);
  EXPECT_EQ(start_and_open(restored), DiskState::unverified);
  start_and_open(*followers[2]);
  start_and_open(*followers[3]);
  EXPECT_EQ(commit_command(*followers[2]), Duration::max());

  simulation.unblock_all_links();
  ASSERT_TRUE(wait_until_serving());
  EXPECT_LT(measure_read_barrier(restored), kCommitDuration);
}

TEST_F(RecoveryTest, PeersExposeADiskThatWasRestoredDuringAReboot) {
  TestMaster& restored = *followers[0];
  const SimulatedDisk::Image image = restored.machine.get_disk().save_image();
  ASSERT_LT(commit_command(*sequencer), kCommitDuration);
  simulation.run_for(1s);
  restored.cut_power();
  restored.machine.get_disk().restore_image(image);
  restored.start_process();
  restored.process->set_data_missing(true);
  simulation.run_for(2s);
  EXPECT_EQ(get_status(restored).disk_state, DiskState::stale);
}

TEST_F(RecoveryTest, EmptyDiskCountsForNothingUntilItHoldsTheData) {
  TestMaster& wiped = *followers[0];
  wiped.kill_process();
  wiped.wipe_disk();
  wiped.start_process();
  wiped.process->set_data_missing(true);
  ASSERT_FALSE(wait_until_serving(2s));
  EXPECT_TRUE(simulation.run_task(check_read_barrier(wiped)).has_error(ErrorCode::unavailable));
  EXPECT_TRUE(
      simulation.run_task(wiped.get_log()->trust_disk()).has_error(ErrorCode::invalid_argument));

  followers[1]->kill_process();
  followers[2]->kill_process();
  EXPECT_EQ(commit_command(*sequencer), Duration::max());
  wiped.process->set_data_missing(false);
  EXPECT_LT(commit_command(wiped), 100ms);
}

TEST_F(RecoveryTest, IntactLogVotesAsUnverifiedUntilItsDataIsSecured) {
  ASSERT_LT(commit_command(*sequencer), kCommitDuration);
  for (TestMaster* follower : followers | std::views::take(3)) follower->kill_process();
  TestMaster& restarted = *followers[0];
  restarted.start_process();
  restarted.process->set_data_missing(true);
  simulation.run_for(2s);
  EXPECT_EQ(get_status(restarted).disk_state, DiskState::unverified);
  EXPECT_EQ(commit_command(*sequencer), Duration::max());

  restarted.process->set_data_missing(false);
  EXPECT_LT(commit_command(restarted), 1s);
}

TEST_F(RecoveryTest, RebootedMasterStaysUnverifiedUntilItsDataIsSecured) {
  TestMaster& rebooted = *followers[0];
  rebooted.cut_power();
  rebooted.start_process();
  rebooted.process->set_data_missing(true);
  ASSERT_FALSE(wait_until_serving(2s));
  EXPECT_EQ(get_status(rebooted).disk_state, DiskState::unverified);
  EXPECT_TRUE(simulation.run_task(rebooted.get_log()->trust_disk()));
  EXPECT_TRUE(wait_until_serving(2s));
}

TEST_F(RecoveryTest, EmptyDisksNeverStartACluster) {
  for (TestMaster& master : masters) {
    master.cut_power();
    master.wipe_disk();
    master.start_process();
  }
  simulation.run_for(5s);
  EXPECT_EQ(find_sequencer(), nullptr);
}

TEST_F(RecoveryTest, ReplaysAShortGapAndResyncsALongOne) {
  for (const auto& [command_count, resync_count] : {std::pair(20, 0), std::pair(300, 1)}) {
    followers[0]->kill_process();
    ASSERT_LT(commit_commands(*sequencer, command_count, 10 * kKiB), kCommitDuration);
    followers[0]->start_process();
    ASSERT_LT(commit_commands(*sequencer, 1000), kCommitDuration);
    EXPECT_TRUE(followers[0]->is_serving());
    EXPECT_EQ(followers[0]->process->get_resync_bases().size(), resync_count);
  }
}

TEST_F(RecoveryTest, SendsNoAppliedEntriesToAMasterThatNeedsAResync) {
  constexpr size_t kCommandSize = 100 * kKiB;
  followers[0]->kill_process();
  ASSERT_LT(commit_commands(*sequencer, 30, kCommandSize), 1s);
  const uint64_t initial_size = sequencer->machine.get_network().get_sent_bytes();
  followers[0]->start_process();
  ASSERT_TRUE(wait_until_serving());
  EXPECT_EQ(followers[0]->process->get_resync_bases().size(), 1);
  // The first Append, which is rejected, holds the newest entry.
  EXPECT_LT(sequencer->machine.get_network().get_sent_bytes() - initial_size, 2 * kCommandSize);
}

TEST_F(RecoveryTest, AppliesEveryAcknowledgedEntryBeforeAResync) {
  TestMaster& holder = *followers[0];
  followers[1]->kill_process();
  followers[2]->kill_process();
  ASSERT_LT(commit_commands(*sequencer, 100), kCommitDuration);
  holder.kill_process();
  const Txid acknowledged_txid = get_highest_applied_txid();

  // Afterwards no other master holds an entry of that term, in memory or on disk.
  for (int round = 0; round < 2; ++round) {
    for (TestMaster* master : {sequencer, followers[1], followers[2], followers[3]}) {
      master->kill_process();
      start_and_open(*master);
    }
    ASSERT_LT(commit_commands(*sequencer, 300, 10 * kKiB), 1s);
  }
  holder.start_process();
  ASSERT_TRUE(wait_until_serving());
  EXPECT_THAT(holder.process->get_resync_bases(), testing::ElementsAre(acknowledged_txid));
}

TEST_F(RecoveryTest, DamagedStateIsResynced) {
  sequencer->process->damage_state();
  followers[0]->get_log()->request_resync();
  EXPECT_FALSE(followers[0]->is_serving());
  EXPECT_LT(commit_commands(*followers[1], 10), 20ms);
  ASSERT_TRUE(wait_until_serving(1s));
  EXPECT_EQ(sequencer->process->get_resync_bases().size(), 1);
  EXPECT_EQ(followers[0]->process->get_resync_bases().size(), 1);
}

TEST_F(RecoveryTest, MajorityWithIntactLogsRecoversLostState) {
  ASSERT_LT(commit_commands(*sequencer, 600), kCommitDuration);
  for (TestMaster* follower : followers) {
    follower->kill_process();
    follower->remove_checkpoint();
    follower->start_process();
  }
  ASSERT_TRUE(wait_until_serving(2s));
  EXPECT_LT(commit_command(*followers[0]), 20ms);
}

TEST(RestoredSoleVoterTest, YieldsToItsPeersEvenIfItsDiskWasTrusted) {
  TestCluster cluster(1);
  Simulation& simulation = cluster.simulation;
  TestMaster& restored = cluster.get_master(0);
  ASSERT_TRUE(cluster.wait_until_serving());
  const SimulatedDisk::Image image = restored.machine.get_disk().save_image();
  for (int index = 0; index < 2; ++index) {
    cluster.start_new_master();
    ASSERT_TRUE(simulation.run_task(
        restored.get_log()->add_member(cluster.list_nodes().back(), simulation.get_time() + 10s)));
  }
  restored.cut_power();
  restored.machine.get_disk().restore_image(image);
  simulation.isolate_machines({&restored.machine});
  restored.start_process();
  simulation.run_for(2s);
  EXPECT_FALSE(restored.is_serving());

  ASSERT_TRUE(simulation.run_task(restored.get_log()->trust_disk()));
  restored.machine.get_disk().set_stalled(true);  // Keeps it from forking the checked history.
  simulation.unblock_all_links();
  simulation.run_for(5s);
  EXPECT_EQ(restored.get_log()->get_status().disk_state, DiskState::stale);
}

}  // namespace
}  // namespace quorumfs::consensus
