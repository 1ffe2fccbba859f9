// A sequencer that answers late hands over, unless its load is the cause.
#include "consensus/cluster_fixture.h"

namespace quorumfs::consensus {
namespace {

class SlowSequencer : public ClusterFixture {
 protected:
  // The master runs for 1 ms in each 20 ms, which no timeout notices.
  void start_pauses(TestMaster& master) {
    master.machine.set_paused(true);
    simulation.schedule_event(19ms, [this, &master] {
      master.machine.set_paused(false);
      simulation.schedule_event(1ms, [this, &master] { start_pauses(master); });
    });
  }

  // Returns the latency of the last commit.
  Duration commit_for(Duration duration, size_t size = 100) {
    Duration latency{};
    for (const MonotonicTime end = simulation.get_time() + duration; simulation.get_time() < end;) {
      latency = commit_command(*followers[3], size);
    }
    return latency;
  }

  uint64_t count_takeovers() const { return get_status(*followers[3]).takeover_count; }
};

TEST_F(SlowSequencer, HandsOverIfItGetsLittleCpuTime) {
  sequencer->machine.set_utilization(1);
  sequencer->machine.set_cpu_share(0.05);
  start_pauses(*sequencer);
  const MonotonicTime start_time = simulation.get_time();
  while (count_takeovers() == 0 && simulation.get_time() < start_time + 2s) commit_for(1ms);
  RecordProperty("milliseconds",
                 std::to_string(to_milliseconds(simulation.get_time() - start_time)));
  EXPECT_EQ(count_takeovers(), 1);
  EXPECT_LT(commit_for(1s), kCommitDuration);
  EXPECT_NE(find_sequencer(), sequencer);
  EXPECT_EQ(count_takeovers(), 1);
}

TEST_F(SlowSequencer, HandsOverIfItsLinkIsSlow) {
  sequencer->machine.get_network().set_access_link(20'000'000 / 8, 0ms);
  commit_for(2s, 10 * kKiB);
  EXPECT_NE(find_sequencer(), sequencer);
  EXPECT_LT(commit_for(100ms, 10 * kKiB), kCommitDuration);
}

TEST_F(SlowSequencer, StaysIfItIsMerelyBusy) {
  sequencer->machine.set_utilization(1);
  start_pauses(*sequencer);
  commit_for(20s);
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(SlowSequencer, StaysIfMostMastersAreAsSlow) {
  for (TestMaster* master : {sequencer, followers[0], followers[1]}) {
    master->machine.get_network().set_access_link(kGiB, 10ms);
  }
  commit_for(20s);
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(SlowSequencer, StaysThroughShortDelays) {
  for (int round = 0; round < 10; ++round) {
    for (int pause_count = 0; pause_count < 10; ++pause_count) {
      sequencer->machine.set_paused(true);
      simulation.schedule_event(19ms, [this] { sequencer->machine.set_paused(false); });
      commit_for(1ms);
      ASSERT_TRUE(simulation.run_until([this] { return !sequencer->machine.is_paused(); }));
      simulation.run_for(1ms);
    }
    for (int index = 0; index < 20; ++index) {
      commit_for(1ms);
      simulation.run_for(50ms);
    }
  }
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(SlowSequencer, SlowFollowerCausesNoTakeover) {
  start_pauses(*followers[0]);
  EXPECT_LT(commit_for(3s), kCommitDuration);
  EXPECT_EQ(count_takeovers(), 0);
}

}  // namespace
}  // namespace quorumfs::consensus
