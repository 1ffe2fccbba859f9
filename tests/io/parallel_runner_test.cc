#include "io/parallel_runner.h"

#include <gmock/gmock.h>

#include "io/event_loop.h"

namespace quorumfs {
namespace {

TEST(ParallelRunnerTest, RunsEachJobOnceBeforeItReturns) {
  EventLoop loop;
  ParallelRunner runner(loop, "runner");
  for (size_t round = 0; round < 2000; ++round) {
    std::vector<int> run_counts(round % 200);
    runner.run_jobs(run_counts.size(), [&](size_t index) { ++run_counts[index]; });
    ASSERT_THAT(run_counts, testing::Each(1));
  }
}

TEST(ParallelRunnerTest, RunsJobsAtTheSameTime) {
  EventLoop loop;
  ParallelRunner runner(loop, "runner");
  std::atomic<int> started_count = 0;
  runner.run_jobs(100, [&](size_t) {
    for (++started_count; started_count < 2;) std::this_thread::yield();
  });
  EXPECT_EQ(started_count, 100);
}

}  // namespace
}  // namespace quorumfs
