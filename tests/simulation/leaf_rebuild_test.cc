// A master with a damaged leaf, whose only source is behind it and cannot catch up without it.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "simulation/simulated_cluster.h"
#include "simulation/tree_pages.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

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

  void expect_recovery() {
    simulation.run_for(10s);
    ASSERT_EQ(master.get_status().state, NodeState::serving);
    create_files(1);
    ASSERT_TRUE(cluster.wait_for_convergence());
    const ScrubProgress progress = simulation.run_task(cluster.scrub_node(master)).value();
    EXPECT_THAT(progress.problems, testing::IsEmpty());
    EXPECT_EQ(progress.repaired_count, 0U);
    for (int index = 0; index < file_count; ++index) {
      const QueryRequest request{.query =
                                     query::ReadFile{{.path = std::to_string(index)}, 0, kMiB}};
      const auto response = simulation.run_task(cluster.call_node(master, request));
      EXPECT_TRUE(response && response->answer) << "index=" << index;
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
INSTANTIATE_TEST_SUITE_P(Seeds, LeafRebuildFromMaster, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace quorumfs
