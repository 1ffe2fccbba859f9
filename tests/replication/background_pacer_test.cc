#include "replication/chunks/background_pacer.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace quorumfs::replication {
namespace {

struct PacerCase {
  bool are_clients_remote = false;
  Duration request_interval{};
};

void PrintTo(const PacerCase& pacer_case, std::ostream* output) {
  *output << (pacer_case.are_clients_remote ? "remote_" : "local_")
          << pacer_case.request_interval / 1ms << "ms";
}

// Background batches and the requests of clients share one device, which serves them in order.
class BackgroundPacing : public testing::TestWithParam<PacerCase> {
 protected:
  static constexpr double kBytesPerSecond = 1e9;
  static constexpr Duration kRoundTripTime = 1ms;
  static constexpr Duration kQuietLatency = 4ms;

  struct Node {
    Node(Simulation& simulation, const std::string& name, std::vector<NodeDescriptor> sources)
        : machine(simulation.add_machine({name, CredentialRole::master})),
          server(machine, machine.get_network()),
          pacer({machine, machine.get_network(), server, machine.get_disk()},
                [sources] { return sources; }) {
      EXPECT_TRUE(server.listen(name + ":1"));
    }
    ~Node() { server.stop(); }

    SimulatedMachine& machine;
    RpcServer server;
    BackgroundPacer pacer;
  };

  Task<> use_device(uint64_t size) {
    idle_time = std::max(idle_time, simulation.get_time()) +
                std::chrono::duration_cast<Duration>(1s * (size / kBytesPerSecond));
    co_await node.machine.sleep_for(idle_time - simulation.get_time());
  }

  Task<> run_batches() {
    constexpr auto kWork = BackgroundPacer::Work::restoration;
    while (true) {
      const uint64_t size = co_await node.pacer.wait_for_space(kWork);
      node.pacer.start_batch(kWork, size);
      co_await node.machine.sleep_for(kRoundTripTime);
      co_await use_device(size);
      node.pacer.finish_batch(kWork, size);
      transferred_size += size;
    }
  }

  Task<> run_request() {
    const MonotonicTime start_time = simulation.get_time();
    co_await use_device(4 * kKiB);
    co_await node.machine.sleep_for(unrelated_latency);
    latencies.push_back(simulation.get_time() - start_time);
    (GetParam().are_clients_remote ? source : node).pacer.record_client_latency(latencies.back());
  }

  Task<> run_client() {
    while (true) {
      tasks.spawn(run_request());
      co_await node.machine.sleep_for(GetParam().request_interval);
    }
  }

  void start_batches() {
    for (int index = 0; index < 16; ++index) tasks.spawn(run_batches());
  }

  double measure_utilization(Duration duration) {
    transferred_size = 0;
    latencies.clear();
    simulation.run_for(duration);
    return static_cast<double>(transferred_size) / kBytesPerSecond / to_seconds(duration);
  }

  Duration compute_p99() {
    std::ranges::sort(latencies);
    return latencies[latencies.size() * 99 / 100];
  }

  Simulation simulation;
  Node source{simulation, "source", {}};
  Node node{simulation, "node", {{NodeId{1}, "source", NodeRole::master, "source:1"}}};
  MonotonicTime idle_time;
  Duration unrelated_latency = kQuietLatency;
  uint64_t transferred_size = 0;
  std::vector<Duration> latencies;
  TaskScope tasks;
};

// At the highest limit, each request would wait for 32 ms.
TEST_P(BackgroundPacing, FillsTheDeviceWithoutALongQueue) {
  tasks.spawn(run_client());
  start_batches();
  const double utilization = measure_utilization(60s);
  RecordProperty("utilization", std::to_string(utilization));
  RecordProperty("p99_ms", std::to_string(to_milliseconds(compute_p99())));
  EXPECT_GT(utilization, 0.8);
  EXPECT_LT(compute_p99(), 2 * kQuietLatency);
}

TEST_P(BackgroundPacing, ResumesIfTheLatencyHasAnotherCause) {
  tasks.spawn(run_client());
  start_batches();
  simulation.run_for(5s);
  unrelated_latency = 10 * kQuietLatency;
  simulation.run_for(10s);
  EXPECT_GT(measure_utilization(20s), 0.8);
}

TEST_P(BackgroundPacing, YieldsToClientsThatStartLater) {
  start_batches();
  EXPECT_GT(measure_utilization(5s), 0.95);
  tasks.spawn(run_client());
  simulation.run_for(1s);
  EXPECT_GT(measure_utilization(60s), 0.8);
  EXPECT_LT(compute_p99(), 2 * kQuietLatency);
}

INSTANTIATE_TEST_SUITE_P(Clients, BackgroundPacing,
                         testing::Values(PacerCase{false, 2ms}, PacerCase{true, 2ms},
                                         PacerCase{true, 30ms}));

}  // namespace
}  // namespace quorumfs::replication
