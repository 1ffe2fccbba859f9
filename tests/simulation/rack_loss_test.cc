// Thousands of sessions lose two masters at once. The simulator charges no CPU time, so the test
// bounds what costs it on real machines: the frames that the surviving masters must handle.
#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr size_t kSessionsPerMachine = 500;

// The parameter is the number of sessions.
class RackLossTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    simulation.set_network_latency({800us, 1200us});
    ASSERT_TRUE(cluster.wait_for_convergence());
    SimulatedMachine* machine = nullptr;
    while (clients.size() < GetParam()) {
      if (clients.size() % kSessionsPerMachine == 0) machine = &cluster.add_client_machine();
      clients.push_back(cluster.create_client(*machine, {.uses_leases = false}));
    }
    run_call_on_each_client();
  }

  Task<Status> run_call(client::Client& client) {
    co_await client.get_runtime().sleep_for(simulation.get_random().draw_duration(0ms, 100ms));
    const MonotonicTime start_time = simulation.get_time();
    QFS_CO_TRY(co_await client.mutate({}, operation::SetAttributes{}));
    max_latency = std::max(max_latency, simulation.get_time() - start_time);
    co_return {};
  }

  void run_call_on_each_client() {
    max_latency = {};
    std::vector<Task<Status>> calls;
    calls.reserve(clients.size());
    for (const auto& client : clients) calls.push_back(run_call(*client));
    EXPECT_TRUE(simulation.run_task(run_concurrently(std::move(calls))));
  }

  uint64_t count_client_frames() const {
    uint64_t frame_count = 0;
    for (const auto& machine : simulation.get_machines()) {
      if (machine->get_identity().role == CredentialRole::master) continue;
      frame_count += machine->get_network().get_sent_frame_count();
    }
    return frame_count;
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation, {.slave_count = 0, .cache_count = 0}};
  std::vector<std::unique_ptr<client::Client>> clients;
  Duration max_latency{};
};

TEST_P(RackLossTest, EachSessionFailsOverSoonAndWithFewFrames) {
  const std::string rack = cluster.find_sequencer()->get_descriptor().rack;
  std::vector<SimulatedMachine*> lost_machines;
  for (const SimulatedNode* master : cluster.get_masters()) {
    if (master->get_descriptor().rack == rack) lost_machines.push_back(&master->get_machine());
  }
  ASSERT_EQ(lost_machines.size(), 2);
  simulation.isolate_machines(lost_machines);

  const uint64_t frame_count = count_client_frames();
  run_call_on_each_client();
  RecordProperty("max_latency_ms", static_cast<int>(max_latency / 1ms));
  RecordProperty("frame_count", static_cast<int>(count_client_frames() - frame_count));
  EXPECT_LE(to_milliseconds(max_latency), 300);
  EXPECT_LE(count_client_frames() - frame_count, 6 * clients.size());
}

INSTANTIATE_TEST_SUITE_P(, RackLossTest, testing::Values(1800, 5000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace quorumfs
