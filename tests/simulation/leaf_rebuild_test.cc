// A master with a damaged leaf, whose only source is behind it and cannot catch up without it.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "simulation/simulated_cluster.h"
#include "simulation/tree_pages.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

double get_metric(SimulatedNode& node, std::string_view name) {
  const NodeStatus status = node.get_status();
  for (const auto& [metric_name, value] : status.metrics) {
    if (metric_name == name) return value;
  }
  ADD_FAILURE() << "no such metric: name=" << name;
  return 0;
}

class LeafRebuild : public testing::TestWithParam<uint64_t> {
 protected:
  explicit LeafRebuild(const ClusterShape& shape) : cluster(simulation, shape) {}

  // Returns after a checkpoint has released the start of the log.
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    create_files(300);
    simulation.run_for(10s);
  }

  void create_files(int count) {
    for (; count > 0; --count) {
      const operation::Create create{{.path = std::to_string(file_count++)}, S_IFREG | 0644};
      const Buffer data = Buffer::copy_from(make_random_bytes(simulation.get_random(), 1000));
      ASSERT_TRUE(simulation.run_task(client->mutate({}, create, data)));
    }
  }

  // Damages the first leaf, the last or both, by the seed. A start reads those two.
  void damage_leaves() {
    auto pages = simulation.run_task(list_tree_pages(master.get_machine())).value();
    std::erase_if(pages, [](const TreePage& page) { return page.level != 0; });
    SimulatedDisk& disk = master.get_machine().get_disk();
    if (GetParam() % 3 != 1) disk.flip_bit("tree/pages", pages.front().offset + 100);
    if (GetParam() % 3 != 0) disk.flip_bit("tree/pages", pages.back().offset + 100);
  }

  // Returns after a read has found the damage, which does not stop the master.
  void restart_with_damaged_middle_leaf() {
    simulation.run_task(master.shut_down());
    master.get_machine().crash_process();
    auto pages = simulation.run_task(list_tree_pages(master.get_machine())).value();
    std::erase_if(pages, [](const TreePage& page) { return page.level != 0; });
    master.get_machine().get_disk().flip_bit("tree/pages",
                                             pages[pages.size() * 2 / 3].offset + 100);
    master.start_process();
    simulation.run_for(200ms);
    for (int index = 0; index < file_count; ++index) read_file(index);
  }

  bool read_file(int index) {
    const QueryRequest request{.query = query::ReadFile{{.path = std::to_string(index)}, 0, kMiB}};
    const auto response = simulation.run_task(cluster.call_node(master, request));
    return response && response->answer;
  }

  void expect_recovery() {
    simulation.run_for(10s);
    ASSERT_EQ(master.get_status().state, NodeState::serving);
    create_files(1);
    ASSERT_TRUE(cluster.wait_for_convergence());
    const ScrubProgress progress = simulation.run_task(cluster.scrub_node(master)).value();
    EXPECT_THAT(progress.problems, testing::IsEmpty());
    EXPECT_EQ(progress.repaired_count, 0U);
    for (int index = 0; index < file_count; ++index) {
      EXPECT_TRUE(read_file(index)) << "index=" << index;
    }
    EXPECT_THAT(master.get_machine().get_disk().list_paths(),
                testing::Each(testing::Not(testing::StartsWith("tree.tmp"))));
  }

  Simulation simulation{GetParam()};
  SimulatedCluster cluster;
  SimulatedNode& master = *cluster.get_nodes().at(0);
  SimulatedNode& source = *cluster.get_nodes().at(1);
  const std::unique_ptr<client::Client> client =
      cluster.create_client(cluster.get_admin_machine(), {});
  int file_count = 0;
};

class LeafRebuildFromSlave : public LeafRebuild {
 protected:
  LeafRebuildFromSlave() : LeafRebuild({.master_count = 1, .slave_count = 1, .cache_count = 0}) {}
};

TEST_P(LeafRebuildFromSlave, MasterKeepsItsLogUntilTheSlaveReturns) {
  source.get_machine().crash_process();
  create_files(5);
  simulation.run_task(master.shut_down());
  master.get_machine().crash_process();
  damage_leaves();
  for (int count = 0; count < 2; ++count) {
    master.get_machine().crash_process();
    master.start_process();
    simulation.run_for(10s);
    ASSERT_NE(master.get_status().state, NodeState::serving);
  }
  source.start_process();
  expect_recovery();
}

class LeafRebuildWhileServing : public LeafRebuild {
 protected:
  LeafRebuildWhileServing() : LeafRebuild(make_shape()) {}

  // No checkpoint releases the log in the first 30 s, before a read has found the damage.
  static ClusterShape make_shape() {
    ClusterShape shape{.master_count = 1, .slave_count = 1, .cache_count = 0};
    shape.node_options.checkpoint_interval = 60s;
    shape.node_options.log_size = 8 * kMiB;
    return shape;
  }
};

TEST_P(LeafRebuildWhileServing, MasterKeepsItsLogUntilTheSlaveReturns) {
  simulation.run_task(source.shut_down());
  source.get_machine().crash_process();
  create_files(300);
  restart_with_damaged_middle_leaf();
  simulation.run_for(100s);
  ASSERT_EQ(master.get_status().state, NodeState::serving);
  ASSERT_EQ(get_metric(master, "damaged_pages"), 1);
  // Released entries stay in memory until a restart.
  master.get_machine().crash_process();
  master.start_process();
  source.start_process();
  expect_recovery();
  EXPECT_EQ(get_metric(master, "restored_pages_total"), 0);  // It does not count rebuilds.
}

TEST_P(LeafRebuildWhileServing, PageRepairFromACurrentSlaveCopiesNoTree) {
  const double diff_bytes = get_metric(source, "served_diff_bytes_total");
  restart_with_damaged_middle_leaf();
  expect_recovery();
  EXPECT_EQ(get_metric(master, "restored_pages_total"), 1);
  EXPECT_EQ(get_metric(source, "served_diff_bytes_total"), diff_bytes);
}

class LeafRebuildFromMaster : public LeafRebuild {
 protected:
  LeafRebuildFromMaster() : LeafRebuild({.master_count = 3, .slave_count = 0, .cache_count = 0}) {}
};

TEST_P(LeafRebuildFromMaster, OnlyTheDamagedTreeRecordsTheLastCommit) {
  cluster.get_masters().back()->get_machine().crash_process();
  simulation.run_for(10s);
  create_files(1);
  simulation.run_for(10ms);
  // Builds the state of a crash between a checkpoint and the next write of the log.
  SimulatedDisk& disk = master.get_machine().get_disk();
  source.get_machine().crash_process();
  const SimulatedDisk::Image image = disk.save_image();
  const uint64_t write_sequence = master.get_machine().get_runtime_counter().load().value();
  simulation.run_task(master.shut_down());
  master.get_machine().crash_process();
  disk.restore_files(image, [](const std::string& path) { return path.starts_with("log/"); });
  master.get_machine().get_runtime_counter().store(write_sequence);
  damage_leaves();
  master.start_process();
  source.start_process();
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeafRebuildFromSlave, testing::Range<uint64_t>(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, LeafRebuildWhileServing, testing::Range<uint64_t>(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, LeafRebuildFromMaster, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace quorumfs
