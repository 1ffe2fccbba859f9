#include "node/admission_queue.h"

#include <gtest/gtest.h>

#include <list>

namespace quorumfs::node {
namespace {

constexpr size_t kMaxRunningCount = AdmissionQueue::kMaxRunningCount;

struct TestConnection {
  void add_requests(size_t count, size_t size = 0) {
    for (size_t index = 0; index < count; ++index) tickets.emplace_back(queue, peer, size);
  }

  size_t count_running_requests() const {
    return std::ranges::count_if(tickets, &AdmissionQueue::Ticket::await_ready);
  }

  AdmissionQueue& queue;
  PeerIdentity peer;
  std::list<AdmissionQueue::Ticket> tickets;
};

class AdmissionQueueTest : public testing::Test {
 public:
  AdmissionQueue queue;
  TestConnection first{queue};
  TestConnection second{queue};
};

TEST_F(AdmissionQueueTest, AlwaysRunsOneRequestOfEachConnection) {
  first.add_requests(2 * kMaxRunningCount);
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
  for (int index = 0; index < 101; ++index) first.tickets.pop_front();
  EXPECT_EQ(second.count_running_requests(), 51);
  EXPECT_EQ(first.count_running_requests(), kMaxRunningCount - 51);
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

TEST_F(AdmissionQueueTest, RefusesTheBusiestConnectionFirst) {
  first.add_requests(AdmissionQueue::kMaxRequestBytes / kMiB / 2, kMiB);
  EXPECT_TRUE(queue.check_capacity(first.peer, kMiB).has_error(ErrorCode::overloaded));
  EXPECT_TRUE(queue.check_capacity(second.peer, kMiB));
  first.tickets.clear();
  EXPECT_TRUE(queue.check_capacity(first.peer, kMiB));
}

}  // namespace
}  // namespace quorumfs::node
