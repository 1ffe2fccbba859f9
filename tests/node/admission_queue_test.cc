#include "node/admission_queue.h"

#include <gtest/gtest.h>

#include <list>

#include "support/simulation.h"

namespace quorumfs::node {
namespace {

constexpr size_t kMaxRunningCount = AdmissionQueue::kSlotCount;

struct TestConnection {
  void add_requests(size_t count, size_t size = 0) {
    for (size_t index = 0; index < count; ++index) tickets.emplace_back(queue, peer, size);
  }

  void finish_requests(size_t count) {
    for (size_t index = 0; index < count; ++index) tickets.pop_front();
  }

  size_t count_running_requests() const {
    return std::ranges::count_if(tickets, &AdmissionQueue::Ticket::await_ready);
  }

  static inline uint64_t last_connection_number = 0;

  AdmissionQueue& queue;
  PeerIdentity peer{.connection_number = ++last_connection_number};
  std::list<AdmissionQueue::Ticket> tickets;
};

class AdmissionQueueTest : public testing::Test {
 public:
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  AdmissionQueue queue{machine};
  TestConnection first{queue};
  TestConnection second{queue};
};

TEST_F(AdmissionQueueTest, AlwaysRunsOneRequestOfEachConnection) {
  first.add_requests(2 * kMaxRunningCount);
  first.tickets.pop_front();  // It held no slot.
  second.add_requests(3);
  while (!second.tickets.empty()) {
    EXPECT_EQ(first.count_running_requests(), kMaxRunningCount);
    EXPECT_EQ(second.count_running_requests(), 1);
    second.tickets.pop_front();
  }
}

TEST_F(AdmissionQueueTest, AlternatesBetweenWaitingConnections) {
  first.add_requests(4 * kMaxRunningCount);
  second.add_requests(100);
  first.finish_requests(2 * AdmissionQueue::kBurstCount);
  const size_t initial_count = second.count_running_requests();
  first.finish_requests(100);
  EXPECT_EQ(second.count_running_requests(), initial_count + 50);
  EXPECT_EQ(first.count_running_requests() + second.count_running_requests(), kMaxRunningCount + 1);
}

TEST_F(AdmissionQueueTest, GivesTheNextSlotsToALightConnection) {
  first.add_requests(4 * kMaxRunningCount);
  first.finish_requests(1);
  second.add_requests(8);
  first.finish_requests(7);
  EXPECT_EQ(second.count_running_requests(), 8);
}

TEST_F(AdmissionQueueTest, GivesNoNewBurstToAConnectionThatWasIdleBriefly) {
  first.add_requests(4 * kMaxRunningCount);
  second.add_requests(2 * AdmissionQueue::kBurstCount);
  while (!second.tickets.back().await_ready()) first.finish_requests(1);
  second.tickets.clear();
  for (size_t index = 0; index < 2 * AdmissionQueue::kBurstCount; ++index) {
    second.add_requests(1);
    second.finish_requests(1);
  }
  second.add_requests(8);
  first.finish_requests(7);
  EXPECT_LE(second.count_running_requests(), 5);
}

TEST_F(AdmissionQueueTest, ReportsCongestionOnlyAfterALongWait) {
  first.add_requests(kMaxRunningCount + 3);
  simulation.run_for(AdmissionQueue::kCongestionDelay / 2);
  first.finish_requests(2);
  simulation.run_for(AdmissionQueue::kCongestionDelay);
  first.finish_requests(1);
  EXPECT_EQ(std::ranges::count_if(first.tickets, &AdmissionQueue::Ticket::is_congested), 1);
  EXPECT_TRUE(first.tickets.back().is_congested());
}

TEST_F(AdmissionQueueTest, MeasuresOnlyTheCurrentPeriodOfCongestion) {
  first.add_requests(2 * kMaxRunningCount);
  for (int period_index = 0; period_index < 2; ++period_index) {
    simulation.run_for(2 * AdmissionQueue::kMaxCongestionGap);
    EXPECT_EQ(queue.get_congestion_duration(), 0s);
    for (int step_index = 0; step_index < 5; ++step_index) {
      first.finish_requests(2);
      simulation.run_for(500ms);
    }
    EXPECT_EQ(queue.get_congestion_duration(), 2s);
  }
}

TEST_F(AdmissionQueueTest, SequentialConnectionsDoNotStarveABusyOne) {
  std::list<TestConnection> others;
  while (others.size() < 2 * kMaxRunningCount) others.emplace_back(queue).add_requests(1);
  first.add_requests(100);
  EXPECT_EQ(first.count_running_requests(), 100);
}

TEST_F(AdmissionQueueTest, SkipsCancelledRequests) {
  first.add_requests(kMaxRunningCount);
  second.add_requests(2);
  first.add_requests(1);
  second.tickets.pop_back();
  first.tickets.pop_front();
  first.tickets.pop_front();
  EXPECT_TRUE(first.tickets.back().await_ready());
  EXPECT_EQ(queue.get_request_count(), kMaxRunningCount);
}

TEST_F(AdmissionQueueTest, RefusesABacklogThatWouldTakeTooManyRounds) {
  first.add_requests(2 * kMaxRunningCount);
  EXPECT_TRUE(queue.check_capacity(first.peer));
  std::list<TestConnection> others;
  while (others.size() < 100) others.emplace_back(queue).add_requests(20);
  EXPECT_TRUE(queue.check_capacity(first.peer).has_error(ErrorCode::overloaded));
  EXPECT_TRUE(queue.check_capacity(others.back().peer));
}

TEST_F(AdmissionQueueTest, RefusesTheBusiestConnectionFirst) {
  first.add_requests(AdmissionQueue::kMaxRequestBytes / kMiB / 2, kMiB);
  EXPECT_TRUE(queue.check_capacity(first.peer, kMiB).has_error(ErrorCode::overloaded));
  EXPECT_TRUE(queue.check_capacity(second.peer, kMiB));
  first.tickets.clear();
  EXPECT_TRUE(queue.check_capacity(first.peer, kMiB));
}

}  // namespace
}  // namespace quorumfs::node
