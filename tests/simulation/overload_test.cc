// Real masters and clients, with more load than the masters can serve. The simulator charges no CPU
// time, so the admission limit and a slow network bound the throughput.
#include <gtest/gtest.h>

#include "node/admission_queue.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr size_t kMasterCount = 3;
constexpr size_t kHeavyClientCount = 16;
constexpr size_t kHeavyCallerCount = 1100;  // On each heavy client.
constexpr Duration kTimeout = 300ms;

// The parameter selects mutations instead of queries.
class OverloadTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    simulation.set_network_latency({15ms, 16ms});
    ASSERT_TRUE(cluster.wait_for_convergence());
    while (clients.size() <= kHeavyClientCount) {
      clients.push_back(cluster.create_client(cluster.add_client_machine(), {.timeout = kTimeout}));
      ASSERT_TRUE(simulation.run_task(clients.back()->connect()));
    }
    for (size_t index = 0; index < kHeavyClientCount * kHeavyCallerCount; ++index) {
      callers.spawn(call_until_failure(*clients[index % kHeavyClientCount]));
    }
    simulation.run_for(1500ms);
  }

  static Task<Status> run_call(client::Client& client) {
    if (GetParam()) {
      QFS_CO_TRY(co_await client.mutate({}, operation::SetAttributes{}));
    } else {
      QFS_CO_TRY(co_await client.query({}, query::GetAttributes{}));
    }
    co_return {};
  }

  Task<> call_until_failure(client::Client& client) {
    Status status;
    while ((status = co_await run_call(client))) ++success_count;
    errors.push_back(status.error().code);
  }

  double count_pending_requests() const {
    const std::string_view name = GetParam() ? "pending_mutations" : "pending_queries";
    double count = 0;
    for (const SimulatedNode* master : cluster.get_masters()) {
      const std::vector<Metric> metrics = master->get_status().metrics;
      const auto metric = std::ranges::find(metrics, name, &Metric::name);
      QFS_ASSERT(metric != metrics.end(), "name={}", name);
      count += metric->value;
    }
    return count;
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation,
                           {.master_count = kMasterCount, .slave_count = 0, .cache_count = 0}};
  std::vector<std::unique_ptr<client::Client>> clients;  // The last one is light.
  size_t success_count = 0;
  std::vector<ErrorCode> errors;
  TaskScope callers;
};

TEST_P(OverloadTest, TheBacklogWaitsInTheHeavyClientsAndNoCallFails) {
  success_count = 0;
  const MonotonicTime start_time = simulation.get_time();
  ASSERT_TRUE(simulation.run_task(run_call(*clients.back())));
  EXPECT_LT(simulation.get_time() - start_time, 110ms);
  simulation.run_for(start_time + 500ms - simulation.get_time());

  constexpr size_t kSlotCount = kMasterCount * node::AdmissionQueue::kSlotCount;
  EXPECT_EQ(errors.size(), 0);
  EXPECT_LT(count_pending_requests(), 3 * kSlotCount);
  // A request holds its slot for at most two round trips.
  EXPECT_GT(success_count, kSlotCount * (500ms / 64ms));
}

TEST_P(OverloadTest, TheWholeBacklogFailsWithinTheTimeoutAfterTheQuorumIsLost) {
  ASSERT_EQ(errors.size(), 0);
  for (const size_t index : {0, 1}) cluster.get_masters()[index]->get_machine().lose_power();
  simulation.run_for(kTimeout + 700ms);
  EXPECT_EQ(errors.size(), kHeavyClientCount * kHeavyCallerCount);
  // Most calls never left their client, so their outcome is known.
  if (GetParam()) EXPECT_GT(std::ranges::count(errors, ErrorCode::no_quorum), errors.size() / 2);
}

INSTANTIATE_TEST_SUITE_P(, OverloadTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Mutations" : "Queries";
});

}  // namespace
}  // namespace quorumfs
