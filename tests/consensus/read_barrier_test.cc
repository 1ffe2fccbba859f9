#include "consensus/cluster_fixture.h"

namespace quorumfs::consensus {
namespace {

using ReadBarrierTest = ClusterFixture;

TEST_F(ReadBarrierTest, WaitsForWhatAnotherMasterHasApplied) {
  for (size_t index = 0; index < 500; ++index) {
    ASSERT_LT(commit_command(get_master(index % 5)), kCommitDuration);
    ASSERT_LT(measure_read_barrier(get_master(index / 5 % 5)), kCommitDuration);
  }
}

TEST_F(ReadBarrierTest, ReadersShareOneRoundWithTwoPeers) {
  ASSERT_LT(measure_read_barrier(*followers[0]), kCommitDuration);
  simulation.run_for(1ms);
  const uint64_t frame_count = count_sent_frames();
  std::vector<Task<Status>> readers;
  while (readers.size() < 1000) readers.push_back(check_read_barrier(*followers[0]));
  EXPECT_TRUE(simulation.run_task(run_concurrently(std::move(readers))));
  EXPECT_EQ(count_sent_frames() - frame_count, 4);
}

TEST_F(ReadBarrierTest, NoPausedMasterDelaysIt) {
  for (TestMaster* paused : {followers[1], followers[2], followers[3], sequencer}) {
    paused->machine.set_paused(true);
    for (int round = 0; round < 500; ++round) {
      ASSERT_LT(measure_read_barrier(*followers[0]), kCommitDuration);
    }
    paused->machine.set_paused(false);
  }
}

TEST_F(ReadBarrierTest, ReplacedSequencerFailsInsteadOfReadingStaleState) {
  sequencer->machine.set_paused(true);
  simulation.isolate_machines({&sequencer->machine, &followers[0]->machine});
  ASSERT_LT(commit_command(*followers[1]), kTakeoverDuration);
  sequencer->machine.set_paused(false);
  ASSERT_TRUE(sequencer->is_serving());
  EXPECT_TRUE(simulation.run_task(check_read_barrier(*sequencer)).has_error(ErrorCode::no_quorum));
}

TEST_F(ReadBarrierTest, UncommittedTargetTriggersATakeover) {
  simulation.isolate_machines({&sequencer->machine, &followers[0]->machine});
  ASSERT_EQ(commit_command(*sequencer, 100, 2ms), Duration::max());
  sequencer->cut_power();
  simulation.unblock_all_links();
  simulation.isolate_machines({&sequencer->machine});
  EXPECT_LT(measure_read_barrier(*followers[0]), kTakeoverDuration);
}

}  // namespace
}  // namespace quorumfs::consensus
