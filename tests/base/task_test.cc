#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/semaphore.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

class Tasks : public testing::Test {
 public:
  Task<> hold_permit(Semaphore& semaphore, uint64_t count, int identifier) {
    const Semaphore::Permit permit = co_await semaphore.acquire(count);
    order.push_back(identifier);
    co_await machine.sleep_for(1ms);
  }

  Task<Status> return_after(Duration delay, Status status) {
    const absl::Cleanup count_exit = [this] { ++exit_count; };
    co_await machine.sleep_for(delay);
    co_return status;
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  std::vector<int> order;
  int exit_count = 0;
};

TEST_F(Tasks, SemaphoreGrantsInArrivalOrder) {
  Semaphore semaphore(3);
  TaskScope scope;
  scope.spawn(hold_permit(semaphore, 2, 1));
  scope.spawn(hold_permit(semaphore, 3, 2));
  scope.spawn(hold_permit(semaphore, 1, 3));
  simulation.run_task(scope.join_all());
  EXPECT_EQ(order, (std::vector{1, 2, 3}));
  EXPECT_EQ(semaphore.get_used_count(), 0);
}

TEST_F(Tasks, CancelledSemaphoreRequestUnblocksItsSuccessor) {
  Semaphore semaphore(2);
  const Semaphore::Permit permit = simulation.run_task(semaphore.acquire());
  TaskScope cancelled_scope;
  TaskScope scope;
  cancelled_scope.spawn(hold_permit(semaphore, 2, 1));
  scope.spawn(hold_permit(semaphore, 1, 2));
  simulation.run_for(1s);
  cancelled_scope.cancel_all();
  simulation.run_task(scope.join_all());
  EXPECT_EQ(order, std::vector{2});
}

TEST_F(Tasks, RunConcurrentlyWaitsForAllAndReturnsFirstError) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(return_after(3ms, ErrorCode::busy));
  tasks.push_back(return_after(2ms, ErrorCode::not_found));
  tasks.push_back(return_after(4ms, {}));
  EXPECT_TRUE(
      simulation.run_task(run_concurrently(std::move(tasks))).has_error(ErrorCode::not_found));
  EXPECT_EQ(exit_count, 3);
}

TEST_F(Tasks, CancellationDestroysLocalsAndNeverResumes) {
  const auto run_parent = [this]() -> Task<> {
    std::ignore = co_await return_after(1s, {});
    order.push_back(1);
  };
  TaskScope scope;
  scope.spawn(run_parent());
  simulation.run_for(1ms);
  scope.cancel_all();
  EXPECT_EQ(exit_count, 1);
  simulation.run_for(2s);
  EXPECT_TRUE(order.empty());
}

}  // namespace
}  // namespace quorumfs
