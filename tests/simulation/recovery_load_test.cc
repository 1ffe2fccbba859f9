// Loads after which nodes once stopped following or serving.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "simulation/simulated_cluster.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

class RecoveryLoad : public testing::Test {
 protected:
  explicit RecoveryLoad(ClusterShape shape = {.master_count = 3,
                                              .slave_count = 0,
                                              .cache_count = 0})
      : cluster(simulation, std::move(shape)) {}

  void SetUp() override { ASSERT_TRUE(cluster.wait_for_convergence()); }

  bool run_mutation(Operation operation, size_t data_size = 0) {
    const Buffer data = Buffer::copy_from(make_random_bytes(simulation.get_random(), data_size));
    return simulation.run_task(client->mutate({}, std::move(operation), data)).has_value();
  }

  bool create_file(std::string path, size_t size) {
    return run_mutation(operation::Create{{.path = std::move(path)}, S_IFREG | 0644}, size);
  }

  double get_metric(size_t index, std::string_view name) const {
    const std::vector<Metric> metrics = nodes[index]->get_status().metrics;
    return std::ranges::find(metrics, name, &Metric::name)->value;
  }

  SimulatedMachine& get_machine(size_t index) const { return nodes[index]->get_machine(); }

  Simulation simulation;
  SimulatedCluster cluster;
  const std::vector<SimulatedNode*> nodes = cluster.get_nodes();
  const std::unique_ptr<client::Client> client =
      cluster.create_client(cluster.get_admin_machine(), {});
};

class LargeTransaction : public RecoveryLoad {
 protected:
  LargeTransaction()
      : RecoveryLoad(
            {.master_count = 3, .cache_count = 1, .node_options = {.log_size = 32 * kMiB}}) {}
};

TEST_F(LargeTransaction, ReadNodesPassOneThatExceedsAFrame) {
  constexpr uint64_t kSize = 256 * kKiB;
  constexpr int kCloneCount = 400;
  ASSERT_TRUE(create_file("source", 0));
  for (uint64_t offset = 0; offset < kSize; offset += 4 * kKiB) {
    for (const uint64_t part_offset : {0, 1000}) {
      ASSERT_TRUE(run_mutation(operation::Write{{.path = "source"}, offset + part_offset}, 1000));
    }
  }
  for (int index = 0; index < kCloneCount; ++index)
    ASSERT_TRUE(create_file(std::to_string(index), 0));
  const double resync_count = get_metric(3, "resyncs_total");
  const auto clone_file = [&](int index) -> Task<> {
    const operation::CloneRange clone{.source = {.path = "source"},
                                      .destination = {.path = std::to_string(index)},
                                      .size = kSize};
    EXPECT_TRUE(co_await client->mutate({}, clone));
  };
  for (const size_t index : {0, 1, 2}) get_machine(index).get_disk().set_latency({20ms, 20ms});
  TaskScope clones;
  for (int index = 0; index < kCloneCount; ++index) clones.spawn(clone_file(index));
  simulation.run_task(clones.join_all());
  EXPECT_TRUE(cluster.wait_for_convergence(10s));
  EXPECT_GT(get_metric(3, "resyncs_total"), resync_count);
}

class BareMajority : public RecoveryLoad {};

TEST_F(BareMajority, ServesAlthoughOneMasterLacksFreedChunks) {
  get_machine(2).get_network().set_receive_rate(kKiB, /*limits_only_bulk=*/true);
  ASSERT_TRUE(create_file("file", kMiB));
  simulation.run_for(3s);
  get_machine(2).crash_process();
  get_machine(2).get_network().set_receive_rate(0);
  ASSERT_TRUE(run_mutation(operation::Write{{.path = "file"}}, kMiB));
  simulation.run_for(60s);
  for (const size_t index : {0, 1}) get_machine(index).crash_process();
  for (const size_t index : {0, 2}) nodes[index]->start_process();
  simulation.run_for(5s);
  EXPECT_TRUE(create_file("other", kMiB));
}

TEST_F(BareMajority, ServesAfterBothRestartWithALostChunk) {
  ASSERT_TRUE(create_file("file", kMiB));
  simulation.run_for(3s);
  for (const size_t index : {0, 1, 2}) {
    get_machine(index).crash_process();
    get_machine(index).get_disk().restore_files(
        {}, [](const std::string& path) { return path.ends_with(".segment"); });
  }
  for (SimulatedNode* node : nodes) node->start_process();
  simulation.run_for(10s);
  for (const size_t index : {0, 1, 2}) get_machine(index).crash_process();
  for (const size_t index : {0, 1}) nodes[index]->start_process();
  simulation.run_for(5s);
  EXPECT_TRUE(create_file("other", kMiB));
  EXPECT_EQ(get_metric(0, "lost_chunks"), 1);
}

class LogScrub : public RecoveryLoad {};

TEST_F(LogScrub, MastersRestartAfterTheirDamagedLogsWereScrubbed) {
  constexpr std::string_view kName = "a name in the last entry";
  ASSERT_TRUE(create_file(std::string(kName), 0));
  simulation.run_for(10ms);
  for (const size_t index : {0, 1, 2}) {
    SimulatedDisk& disk = get_machine(index).get_disk();
    const Buffer bytes = disk.get_contents("log/entries").read(0, kMiB);
    disk.flip_bit("log/entries", bytes.view().find(kName));
  }
  const auto scrub_node = [&](const SimulatedNode* node) -> Task<> {
    const ScrubProgress progress = (co_await cluster.scrub_node(*node)).value();
    EXPECT_THAT(progress.problems, testing::IsEmpty());
    EXPECT_EQ(progress.repaired_count, 1U);
  };
  TaskScope scrubs;
  for (const SimulatedNode* node : nodes) scrubs.spawn(scrub_node(node));
  simulation.run_task(scrubs.join_all());
  for (const size_t index : {0, 1, 2}) get_machine(index).crash_process();
  EXPECT_TRUE(cluster.wait_for_convergence(10s));
}

}  // namespace
}  // namespace quorumfs
