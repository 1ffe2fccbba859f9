// Many default clients, while the masters are overloaded or one node is slow.
#include "node/direct_path_budget.h"
#include "protocol/barrier_messages.h"
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr size_t kClientCount = 100;
constexpr size_t kClientsPerMachine = 20;

class FleetTest : public ClientFixture {
 protected:
  FleetTest() : ClientFixture({.slave_count = 2, .cache_count = 4, .node_options = {}}) {
    simulation.set_network_latency({800us, 1200us});
    SimulatedMachine* machine = nullptr;
    for (size_t index = 0; index < kClientCount; ++index) {
      if (index % kClientsPerMachine == 0) machine = &cluster.add_client_machine();
      clients.push_back(cluster.create_client(*machine, {.is_strict = true, .uses_leases = false}));
      files.push_back(create_file({.path = std::to_string(index)}));
    }
  }

  // Each client changes its file after pauses of up to `max_pause`. If it pauses, it also sends a
  // query that its cache cannot answer.
  void start_load(TaskScope& scope, Duration max_pause) {
    for (size_t index = 0; index < kClientCount; ++index) scope.spawn(run_calls(index, max_pause));
  }

  Task<> run_calls(size_t index, Duration max_pause) {
    client::Client& client = *clients[index];
    while (!is_stopping || max_pause > 0s) {
      co_await client.get_runtime().sleep_for(simulation.get_random().draw_duration(0s, max_pause));
      const MonotonicTime start_time = simulation.get_time();
      const auto change =
          co_await client.mutate({}, operation::SetAttributes{.location = {files[index]}});
      EXPECT_TRUE(change) << to_string(change.error());
      if (max_pause > 0s) EXPECT_TRUE(co_await client.query({}, query::GetVolumeUsage{}));
      max_latency = std::max(max_latency, simulation.get_time() - start_time);
      ++change_count;
    }
  }

  // As when a hypervisor withholds half of the machine's time. No pause is a failure.
  Task<> slow_down_node(SimulatedNode& node) {
    for (bool is_paused = true;; is_paused = !is_paused) {
      node.get_machine().set_paused(is_paused);
      co_await writer_machine.sleep_for(is_paused ? 25ms : 2ms);
    }
  }

  double sum_master_metric(std::string_view name) const {
    double sum = 0;
    for (const SimulatedNode* master : cluster.get_masters()) sum += get_metric(*master, name);
    return sum;
  }

  double count_master_requests() const {
    double count = -sum_master_metric("messages_envelope_total");
    for (const SimulatedNode* master : cluster.get_masters()) {
      for (const Metric& metric : master->get_status().metrics) {
        if (metric.name.starts_with("messages_")) count += metric.value;
      }
    }
    return count;
  }

  // Returns the share of `node` in the growth of a counter of all nodes.
  double measure_share(const SimulatedNode& node, std::string_view name) {
    const double initial_count = get_metric(node, name);
    const double initial_sum = sum_metric(name);
    simulation.run_for(2s);
    return (get_metric(node, name) - initial_count) / (sum_metric(name) - initial_sum);
  }

  std::vector<std::unique_ptr<client::Client>> clients;
  std::vector<InodeId> files;
  bool is_stopping = false;
  size_t change_count = 0;
  Duration max_latency{};
  TaskScope tasks;
};

// The parameter is the number of calls that each client keeps in flight.
class FleetOverloadTest : public FleetTest, public testing::WithParamInterface<int> {};

TEST_P(FleetOverloadTest, SlowRepliesCauseFewRequestsAndTheClusterRecovers) {
  constexpr int64_t kFrameRate = 800;
  start_load(tasks, 2s);
  simulation.run_for(3s);
  for (const SimulatedNode* master : cluster.get_masters()) {
    master->get_machine().get_network().set_frame_rate(kFrameRate);
  }
  const double takeover_count = sum_metric("takeovers_total");
  const double session_count = sum_metric("mutations_open_session_total");
  TaskScope overload;
  for (int count = 0; count < GetParam(); ++count) start_load(overload, 0s);
  simulation.run_for(5s);

  change_count = 0;
  const double request_count = count_master_requests();
  const double ping_count = sum_master_metric("messages_ping_total");
  const double mutate_count = sum_master_metric("messages_mutate_total");
  simulation.run_for(3s);
  const auto get_ratio = [&](double count) { return count / static_cast<double>(change_count); };
  EXPECT_LT(get_ratio(sum_master_metric("messages_ping_total") - ping_count), 0.1);
  EXPECT_LT(get_ratio(sum_master_metric("messages_mutate_total") - mutate_count), 1.1);
  EXPECT_LT(get_ratio(count_master_requests() - request_count), 1.25);

  is_stopping = true;
  simulation.run_for(4s);
  max_latency = {};
  simulation.run_for(2s);
  EXPECT_LT(to_milliseconds(max_latency), 100);
  EXPECT_EQ(sum_metric("takeovers_total"), takeover_count);
  EXPECT_EQ(sum_metric("mutations_open_session_total"), session_count);
}

INSTANTIATE_TEST_SUITE_P(, FleetOverloadTest, testing::Values(1, 16),
                         testing::PrintToStringParamName());

TEST_F(FleetTest, ClientsLeaveASlowReadNodeAndReturnOnceItIsFast) {
  SimulatedNode& cache = get_node("cache-1");
  start_load(tasks, 1s);
  simulation.run_for(2s);
  EXPECT_GT(measure_share(cache, "queries_total"), 0.08);
  {
    TaskScope fault;
    fault.spawn(slow_down_node(cache));
    simulation.run_for(15s);
    EXPECT_LT(measure_share(cache, "queries_total"), 0.02);
  }
  cache.get_machine().set_paused(false);
  simulation.run_for(25s);
  EXPECT_GT(measure_share(cache, "queries_total"), 0.08);
}

TEST_F(FleetTest, CachesLeaveASlowSlaveForAnotherSlave) {
  start_load(tasks, 1s);
  tasks.spawn(slow_down_node(get_node("slave-1")));
  simulation.run_for(8s);
  for (const char* name : {"cache-1", "cache-2", "cache-3", "cache-4"}) {
    EXPECT_EQ(get_metric(get_node(name), "upstream_node_id"),
              to_underlying(get_node("slave-2").get_descriptor().id));
  }
}

TEST_F(FleetTest, SlavesThatAreSlowInTurnPassNoCacheToAMaster) {
  start_load(tasks, 1s);
  for (const char* name : {"slave-1", "slave-2"}) {
    TaskScope fault;
    fault.spawn(slow_down_node(get_node(name)));
    simulation.run_for(8s);
    get_node(name).get_machine().set_paused(false);
  }
  for (const char* name : {"cache-1", "cache-2", "cache-3", "cache-4"}) {
    EXPECT_EQ(get_metric(get_node(name), "upstream_node_id"),
              to_underlying(get_node("slave-1").get_descriptor().id));
  }
}

TEST_F(FleetTest, ClientsLeaveAMasterThatGetsItsEntriesLate) {
  SimulatedNode& master = *cluster.get_masters().back();
  ASSERT_NE(&master, cluster.find_sequencer());
  const auto delay_entries = [&]() -> Task<> {
    while (true) {
      simulation.block_link(cluster.find_sequencer()->get_machine(), master.get_machine());
      co_await writer_machine.sleep_for(28ms);
      simulation.unblock_all_links();
      co_await writer_machine.sleep_for(1ms);
    }
  };
  start_load(tasks, 1s);
  TaskScope fault;
  fault.spawn(delay_entries());
  simulation.run_for(15s);
  EXPECT_LT(measure_share(master, "messages_mutate_total"), 0.02);
}

TEST_F(FleetTest, ClientsLeaveASlowMaster) {
  SimulatedNode& master = *cluster.get_masters().back();
  ASSERT_NE(&master, cluster.find_sequencer());
  start_load(tasks, 1s);
  simulation.run_for(2s);
  EXPECT_GT(measure_share(master, "messages_mutate_total"), 0.08);
  tasks.spawn(slow_down_node(master));
  simulation.run_for(15s);
  EXPECT_LT(measure_share(master, "messages_mutate_total"), 0.02);
}

// Clients of all masters write files whose data travels in the log.
class SmallWritesTest : public ClientFixture {
 protected:
  static constexpr size_t kFileSize = 16 * kKiB;
  static constexpr size_t kTasksPerClient = 8;
  static constexpr size_t kFilesPerTask = 50;

  SmallWritesTest() : ClientFixture({.slave_count = 1, .cache_count = 0, .node_options = {}}) {
    simulation.set_network_latency({800us, 1200us});
    sequencer.get_machine().set_utilization(1);  // Keeps the clients off the direct path.
    for (SimulatedNode* master : cluster.get_masters()) {
      if (master == &sequencer) continue;
      followers.push_back(&master->get_machine());
      clients.push_back(cluster.create_client(
          cluster.add_client_machine(),
          {.preferred_node = master->get_descriptor().name, .uses_leases = false}));
      for (size_t count = 0; count < kTasksPerClient; ++count) {
        tasks.spawn(write_files(*clients.back()));
      }
    }
  }

  Task<> write_files(client::Client& client) {
    for (size_t count = 0; count < kFilesPerTask; ++count) {
      const operation::Create create{{.path = std::to_string(file_count++)}, S_IFREG | 0644};
      const Buffer data = Buffer::copy_from(make_random_bytes(simulation.get_random(), kFileSize));
      EXPECT_TRUE(co_await client.mutate({}, create, data));
    }
  }

  void wait_for_sharing() {
    ASSERT_TRUE(simulation.run_until([&] { return file_count > 600; }));
    ASSERT_GT(sum_metric("messages_abbreviated_append_total"), 0);
  }

  void finish_writes() {
    run_task(tasks.join_all());
    simulation.unblock_all_links();
    ASSERT_TRUE(cluster.wait_for_convergence());
  }

  SimulatedNode& sequencer = *cluster.find_sequencer();
  std::vector<SimulatedMachine*> followers;
  std::vector<std::unique_ptr<client::Client>> clients;
  size_t file_count = 0;
  TaskScope tasks;
};

TEST_F(SmallWritesTest, TheSequencerSendsAboutOneCopyInAllToFourFollowers) {
  finish_writes();
  const double sent_size =
      static_cast<double>(sequencer.get_machine().get_network().get_sent_bytes()) -
      get_metric(sequencer, "feed_sent_bytes_total");
  EXPECT_LT(sent_size, 1.5 * static_cast<double>(file_count * kFileSize));
}

TEST_F(SmallWritesTest, FollowersThatCannotReachEachOtherGetTheCommandsFromTheSequencer) {
  wait_for_sharing();
  for (const SimulatedMachine* source : followers) {
    for (const SimulatedMachine* destination : followers) {
      simulation.block_link(*source, *destination);
    }
  }
  finish_writes();
  EXPECT_EQ(sum_metric("takeovers_total"), 0);
}

TEST_F(SmallWritesTest, TheWritesSurviveTheLossOfAProposerAndTheSequencer) {
  wait_for_sharing();
  followers.front()->lose_power();
  simulation.run_for(20ms);
  sequencer.get_machine().lose_power();
  finish_writes();
}

TEST_F(SmallWritesTest, ASlaveWhoseLinkCannotCarryTheDataStillPassesBarriers) {
  SimulatedNode& slave = get_node("slave-1");
  slave.get_machine().get_network().set_access_link(20 * kMiB, 2ms);
  while (file_count < 1500) {
    const MonotonicTime start_time = simulation.get_time();
    const StrictQueryRequest request{{.query = query::GetAttributes{}}};
    for (bool has_answer = false; !has_answer;) {
      has_answer = run_task(cluster.call_node(slave, request)).has_value();
      ASSERT_LT(to_milliseconds(simulation.get_time() - start_time), 300);
    }
  }
  finish_writes();
}

TEST(DirectPathBudgetTest, MuchDataInTheLogEndsTheDirectPath) {
  node::DirectPathBudget budget;
  budget.record_commands(MonotonicTime(1s), 2000, 10 * kMiB);
  EXPECT_EQ(budget.compute_share(0), 1);
  budget.record_commands(MonotonicTime(2s), 2000, 60 * kMiB);
  EXPECT_EQ(budget.compute_share(0), 0);
}

}  // namespace
}  // namespace quorumfs
