#include "consensus/cluster_fixture.h"

namespace quorumfs::consensus {
namespace {

constexpr Duration kMonth = 30 * 24h;

class ClusterClockTest : public ClusterFixture {
 protected:
  // Commits an entry, and returns how far its timestamp is ahead of the true time.
  Duration measure_timestamp_error(TestMaster& master) {
    EXPECT_LT(commit_command(master), 5s);
    return get_last_timestamp() - reference_.get_wall_time();
  }

  static auto is_near(Duration expected) {
    return testing::AllOf(testing::Gt(expected - 100ms), testing::Le(expected));
  }

 private:
  SimulatedMachine& reference_ = simulation.add_machine();
};

TEST_F(ClusterClockTest, StepsOfTheSequencersClockHaveNoEffect) {
  for (const Duration step : {kMonth, -2 * kMonth, kMonth}) {
    sequencer->machine.shift_wall_clock(step);
    EXPECT_THAT(measure_timestamp_error(*sequencer), is_near(0s));
    simulation.run_for(10s);
    EXPECT_THAT(measure_timestamp_error(*sequencer), is_near(0s));
  }
}

TEST_F(ClusterClockTest, WrongClockOfABareMajorityHasNoEffect) {
  followers[0]->kill_process();
  followers[1]->kill_process();
  for (const Duration step : {kMonth, -2 * kMonth}) {
    sequencer->machine.shift_wall_clock(step);
    simulation.run_for(10s);
    EXPECT_THAT(measure_timestamp_error(*sequencer), is_near(0s));
  }
}

TEST_F(ClusterClockTest, TimeDoesNotGoBackwardAtATakeover) {
  followers[0]->machine.shift_wall_clock(-60s);
  followers[1]->machine.shift_wall_clock(-900ms);
  std::set<const TestMaster*> sequencers;
  for (int count = 0; count < 10; ++count) {
    ASSERT_LT(commit_command(*find_sequencer()), 5s);
    const WallTime timestamp = get_last_timestamp();
    TestMaster& previous = *find_sequencer();
    sequencers.insert(&previous);
    previous.kill_process();
    ASSERT_TRUE(simulation.run_until([&] { return find_sequencer() != nullptr; }));
    ASSERT_LT(commit_command(*find_sequencer()), 5s);
    EXPECT_GE(get_last_timestamp(), timestamp);
    previous.start_process();
    ASSERT_TRUE(wait_until_serving());
  }
  EXPECT_TRUE(sequencers.contains(followers[0]));
}

TEST_F(ClusterClockTest, OnlyTheWrongClockIsReported) {
  followers[0]->machine.shift_wall_clock(-60s);
  simulation.run_for(1s);
  for (const TestMaster& master : masters) {
    EXPECT_NEAR(to_seconds(get_status(master).clock_error), &master == followers[0] ? -60 : 0, 0.1);
  }
}

TEST_F(ClusterClockTest, TimeReturnsFromTheFutureOnceAMajorityIsCorrected) {
  for (TestMaster& master : masters) master.machine.shift_wall_clock(kMonth);
  simulation.run_for(1s);
  EXPECT_THAT(measure_timestamp_error(*sequencer), is_near(kMonth));
  for (size_t index = 0; index < 3; ++index) followers[index]->machine.shift_wall_clock(-kMonth);
  simulation.run_for(7s);
  EXPECT_THAT(measure_timestamp_error(*sequencer), is_near(0s));
}

}  // namespace
}  // namespace quorumfs::consensus
