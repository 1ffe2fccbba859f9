// Chunks that travel in the log must not fill a disk.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>

#include "simulation/simulated_cluster.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kEmbeddedSize = 30'000;

class EmbeddedSpaceTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    for (const SimulatedNode* node : cluster.get_nodes()) get_disk(*node).set_capacity(48 * kMiB);
    ASSERT_TRUE(cluster.wait_for_convergence());
  }

  static SimulatedDisk& get_disk(const SimulatedNode& node) {
    return node.get_machine().get_disk();
  }

  // Creates incompressible files concurrently, until they hold `total_size` or one fails.
  Status create_files(uint64_t total_size, size_t file_size) {
    Status status;
    size_t remaining_count = total_size / file_size;
    const auto run_writer = [&]() -> Task<> {
      while (status && remaining_count > 0) {
        --remaining_count;
        const std::string path = std::to_string(++file_number);
        std::string bytes(file_size, 0);
        for (char& byte : bytes) byte = static_cast<char>(simulation.get_random()());
        const auto result = co_await client->mutate(
            {}, operation::Create{{.path = path}, S_IFREG | 0644}, Buffer::copy_from(bytes));
        if (result) {
          paths.push_back(path);
        } else {
          status = result.error();
        }
      }
    };
    TaskScope writers;
    for (int index = 0; index < 16; ++index) writers.spawn(run_writer());
    simulation.run_task(writers.join_all());
    return status;
  }

  void delete_files() {
    for (const std::string& path : std::exchange(paths, {})) {
      ASSERT_TRUE(simulation.run_task(client->mutate({}, operation::Unlink{{.path = path}})));
    }
  }

  void expect_space_after_deletion() {
    delete_files();
    const Status status = cluster.wait_for_convergence();
    ASSERT_TRUE(status) << to_string(status.error());
    simulation.run_for(60s);
    for (const SimulatedNode* node : cluster.get_nodes()) {
      EXPECT_LT(get_disk(*node).get_allocated_size(), 8 * kMiB) << node->get_descriptor().name;
    }
    EXPECT_TRUE(create_files(kMiB, kEmbeddedSize));
  }

  Simulation simulation{GetParam()};
  SimulatedCluster cluster{simulation, {.master_count = 3, .cache_count = 0}};
  const std::unique_ptr<client::Client> client =
      cluster.create_client(cluster.add_client_machine(), {});
  std::vector<std::string> paths;
  uint64_t file_number = 0;
};

TEST_P(EmbeddedSpaceTest, SmallFilesFollowADeletion) {
  ASSERT_TRUE(create_files(34 * kMiB, 500'000));
  simulation.run_for(2s);
  delete_files();
  for (int round = 0; round < 100; ++round) {
    const Status status = create_files(34 * kMiB, kEmbeddedSize);
    ASSERT_TRUE(status || status.has_error(ErrorCode::no_space)) << to_string(status.error());
    for (const SimulatedNode* master : cluster.get_masters()) {
      ASSERT_LT(get_disk(*master).get_allocated_size(), 47 * kMiB);
    }
    simulation.run_for(100ms);
  }
  expect_space_after_deletion();
}

TEST_P(EmbeddedSpaceTest, SmallerDisksKeepRoomForCheckpoints) {
  const std::array nodes{cluster.get_masters()[GetParam() % 3], cluster.get_nodes().back()};
  for (const SimulatedNode* node : nodes) get_disk(*node).set_capacity(24 * kMiB);
  simulation.run_for(2s);
  ASSERT_TRUE(create_files(32 * kMiB, kEmbeddedSize));
  expect_space_after_deletion();
}

TEST_P(EmbeddedSpaceTest, FullDiskMakesTheVolumeFullOnceAMajorityNeedsIt) {
  get_disk(*cluster.get_masters()[0]).set_capacity(24 * kMiB);
  simulation.run_for(2s);
  ASSERT_TRUE(create_files(26 * kMiB, kEmbeddedSize));
  simulation.run_for(5s);
  cluster.get_masters()[1]->get_machine().crash_process();
  simulation.run_for(40s);
  EXPECT_TRUE(create_files(kMiB, kEmbeddedSize).has_error(ErrorCode::no_space));
  expect_space_after_deletion();
}

TEST_P(EmbeddedSpaceTest, SmallWriteOnNearlyFullDisksBlocksNoDeletion) {
  ASSERT_TRUE(create_files(10 * kMiB, 500'000));
  simulation.run_for(2500ms);
  cluster.get_masters()[1]->get_machine().crash_process();
  SimulatedDisk& disk = get_disk(*cluster.get_masters()[0]);
  disk.set_capacity(disk.get_allocated_size() + 400 * kKiB);
  ASSERT_TRUE(create_files(kEmbeddedSize, kEmbeddedSize));
  delete_files();
  simulation.run_for(60s);
  EXPECT_LT(disk.get_allocated_size(), 8 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EmbeddedSpaceTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace quorumfs
