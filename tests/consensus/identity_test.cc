#include "consensus/cluster_fixture.h"
#include "io/process_identity.h"

namespace quorumfs::consensus {
namespace {

using testing::Contains;
using testing::HasSubstr;

class IdentityTest : public ClusterFixture {
 protected:
  static ProcessIdentity& get_identity(const TestMaster& master) {
    return master.machine.get_network().get_process_identity();
  }

  std::vector<std::string> list_refusals(const TestMaster& master) const {
    return get_identity(master).list_refusals(simulation.get_time());
  }

  // Returns another machine with the name and the address of `master`.
  TestMaster& add_twin(const TestMaster& master) {
    return twins_.emplace_back(static_cast<TestCluster&>(*this), master.node.id);
  }

  // Suspends `master`, and returns its replacement once that serves.
  TestMaster& replace_machine(TestMaster& master) {
    master.machine.set_paused(true);
    TestMaster& replacement = add_twin(master);
    replacement.start_process();
    EXPECT_TRUE(simulation.run_until([&] { return replacement.is_serving(); }));
    return replacement;
  }

 private:
  std::deque<TestMaster> twins_;
};

TEST_F(IdentityTest, SupersededProcessCompletesNoQuorum) {
  TestMaster& superseded = *followers[0];
  TestMaster& replacement = replace_machine(superseded);
  simulation.isolate_machines({&superseded.machine, &sequencer->machine, &followers[1]->machine});
  superseded.machine.set_paused(false);

  EXPECT_LT(commit_command(replacement), 5s);
  for (TestMaster* master : {&superseded, sequencer, followers[1]}) {
    EXPECT_EQ(commit_command(*master), Duration::max());
    EXPECT_EQ(measure_read_barrier(*master), Duration::max());
  }
  EXPECT_THAT(get_status(superseded).reason, HasSubstr("superseded"));
  EXPECT_THAT(list_refusals(*sequencer), Contains(HasSubstr(superseded.node.name)));
}

TEST_F(IdentityTest, SupersededProcessCannotHelpAPeerThatMissedTheReplacement) {
  TestMaster& superseded = *followers[0];
  TestMaster& uninformed = *followers[1];
  uninformed.machine.set_paused(true);
  simulation.run_for(1s);
  TestMaster& replacement = replace_machine(superseded);
  simulation.isolate_machines({&superseded.machine, &uninformed.machine, &followers[2]->machine});
  ASSERT_LT(commit_command(replacement), 5s);

  superseded.machine.set_paused(false);
  uninformed.machine.set_paused(false);
  EXPECT_EQ(measure_read_barrier(uninformed), Duration::max());
  EXPECT_EQ(commit_command(uninformed), Duration::max());
}

TEST_F(IdentityTest, SupersededMachineCatchesUpAfterARestartWithoutItsReplacement) {
  TestMaster& superseded = *followers[0];
  replace_machine(superseded).cut_power();
  superseded.machine.set_paused(false);
  simulation.run_for(10s);
  EXPECT_FALSE(superseded.is_serving());
  superseded.kill_process();
  EXPECT_EQ(start_and_open(superseded), DiskState::stale);
  EXPECT_TRUE(wait_until_serving());
}

TEST_F(IdentityTest, CloneIsReportedAndDoesNotDisplaceTheOriginal) {
  TestMaster& clone = add_twin(*followers[0]);
  clone.machine.get_disk().restore_image(followers[0]->machine.get_disk().save_image());
  clone.start_process();
  simulation.run_for(5s);
  EXPECT_FALSE(clone.is_serving());
  EXPECT_THAT(list_refusals(*sequencer), Contains(HasSubstr("clone")));
  EXPECT_LT(commit_commands(*followers[0], 100), kCommitDuration);
  EXPECT_EQ(get_applied_membership().epoch, 1);
}

TEST_F(IdentityTest, DiskRecognizesTheIncarnationThatAnEarlierStartObtained) {
  TestMaster& master = *followers[0];
  master.cut_power();
  master.start_process();
  ASSERT_TRUE(
      simulation.run_until([&] { return get_identity(master).get_stamp().incarnation > 0; }));
  master.cut_power();
  master.start_process();
  master.process->set_apply_duration(1h);
  simulation.run_for(2s);
  EXPECT_EQ(get_status(master).disk_state, DiskState::unverified);
}

TEST_F(IdentityTest, PeersRememberADiskVersionAcrossTheirRestarts) {
  TestMaster& restored = *followers[0];
  const SimulatedDisk::Image image = restored.machine.get_disk().save_image();
  ASSERT_LT(commit_command(*sequencer), kCommitDuration);
  simulation.run_for(1s);
  restored.cut_power();
  simulation.run_for(2s);
  for (TestMaster* peer : {sequencer, followers[1], followers[2], followers[3]})
    peer->kill_process();
  for (TestMaster* peer : {sequencer, followers[1], followers[2], followers[3]})
    start_and_open(*peer);
  restored.machine.get_disk().restore_image(image);
  restored.start_process();
  restored.process->set_data_missing(true);
  simulation.run_for(2s);
  EXPECT_EQ(get_status(restored).disk_state, DiskState::stale);
}

TEST_F(IdentityTest, PeersPassOnADiskVersionDuringAFastRollingRestart) {
  TestMaster& restored = *followers[0];
  const SimulatedDisk::Image image = restored.machine.get_disk().save_image();
  ASSERT_LT(commit_command(*sequencer), kCommitDuration);
  simulation.run_for(1s);
  restored.cut_power();
  for (TestMaster* peer : {followers[1], followers[2], followers[3], sequencer}) {
    peer->kill_process();
    peer->start_process();
    ASSERT_TRUE(simulation.run_until([&] { return peer->is_serving(); }));
  }
  restored.machine.get_disk().restore_image(image);
  restored.start_process();
  restored.process->set_data_missing(true);
  simulation.run_for(2s);
  EXPECT_EQ(get_status(restored).disk_state, DiskState::stale);
}

TEST_F(IdentityTest, StartOnAnEmptyMountPointLeavesTheRealDiskUsable) {
  ASSERT_LT(commit_commands(*sequencer, 10), kCommitDuration);
  for (TestMaster& master : masters) master.cut_power();
  std::map<TestMaster*, SimulatedDisk::Image> images;
  for (TestMaster* master : {sequencer, followers[0], followers[1]}) {
    images[master] = master->machine.get_disk().save_image();
    master->wipe_disk();
  }
  for (TestMaster& master : masters) master.start_process();
  ASSERT_FALSE(wait_until_serving(3s));
  for (const auto& [master, image] : images) master->kill_process();
  for (const auto& [master, image] : images) {
    master->machine.get_disk().restore_image(image);
    master->start_process();
  }
  EXPECT_TRUE(wait_until_serving());
}

TEST_F(IdentityTest, StartOnAnEmptyMountPointWithATokenLeavesTheRealDiskUsable) {
  TestMaster& master = *followers[0];
  master.kill_process();
  const SimulatedDisk::Image image = master.machine.get_disk().save_image();
  master.wipe_disk();
  master.start_process(/*bootstraps=*/true);
  for (const TestMaster& peer : masters) simulation.block_link(peer.machine, master.machine);
  simulation.run_for(1s);
  master.kill_process();
  simulation.unblock_all_links();

  master.machine.get_disk().restore_image(image);
  master.start_process();
  master.process->set_data_missing(true);
  simulation.run_for(5s);
  EXPECT_EQ(get_status(master).disk_state, DiskState::unverified);
}

TEST_F(IdentityTest, ReinstalledMajorityDoesNotOverwriteTheSurvivors) {
  ASSERT_LT(commit_commands(*sequencer, 10), kCommitDuration);
  const Txid txid = get_highest_applied_txid();
  for (TestMaster* master : {followers[0], followers[1], followers[2]}) master->cut_power();
  for (TestMaster* master : {followers[0], followers[1], followers[2]}) {
    master->wipe_disk();
    master->start_process(/*bootstraps=*/true);
    simulation.run_for(1s);
    EXPECT_EQ(get_status(*master).disk_state, DiskState::stale);
  }
  EXPECT_EQ(commit_command(*sequencer), Duration::max());
  EXPECT_EQ(sequencer->get_applied_txid(), txid);
}

TEST_F(IdentityTest, NewVolumeKeepsTheIdOfItsFirstEntry) {
  const VolumeId volume = get_applied_membership().volume;
  EXPECT_NE(volume, kNoVolume);
  EXPECT_TRUE(
      simulation.run_task(followers[0]->get_log()->assign_volume_id(simulation.get_time() + 1s)));
  for (const TestMaster& master : masters) EXPECT_EQ(get_identity(master).get_volume(), volume);
  EXPECT_EQ(get_applied_membership().epoch, 1);
}

}  // namespace
}  // namespace quorumfs::consensus
