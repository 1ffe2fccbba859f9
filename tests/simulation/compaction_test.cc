#include <gtest/gtest.h>
#include <sys/stat.h>

#include "simulation/simulated_cluster.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kFileCount = 40;
constexpr size_t kFileSize = 256 * kKiB;

ClusterShape make_shape() {
  ClusterShape shape;
  shape.node_options.capacity = 12 * kMiB;
  return shape;
}

class Compaction : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    for (size_t index = 0; index < kFileCount; ++index) {
      const operation::Create create{{.path = std::to_string(index)}, S_IFREG | 0644};
      files.push_back({run_mutation(create, generate_content(index, kFileSize)).attributes->inode});
    }
  }

  MutationResult run_mutation(Operation operation, Buffer data = {}) {
    return simulation.run_task(client->mutate({}, std::move(operation), std::move(data))).value();
  }

  void truncate_files(uint64_t size) {
    for (const Location& file : files) {
      run_mutation(operation::SetAttributes{.location = file, .size = size});
    }
  }

  uint64_t get_used_bytes() {
    const VolumeUsage usage =
        simulation.run_task(client->query({}, query::GetVolumeUsage{})).value();
    return usage.live_bytes + usage.snapshot_bytes;
  }

  void expect_compacted_files(uint64_t size) {
    EXPECT_LT(get_used_bytes(), kFileCount * (size + 512));
    for (size_t index = 0; index < kFileCount; ++index) {
      const auto content = simulation.run_task(client->read_file({}, files[index], 0, kFileSize));
      EXPECT_TRUE(flatten_chain(content.value()) ==
                  generate_content(index, kFileSize).slice(0, size));
    }
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation, make_shape()};
  const std::unique_ptr<client::Client> client =
      cluster.create_client(cluster.add_client_machine(), {});
  std::vector<Location> files;
};

TEST_F(Compaction, ContinuesAfterATakeoverAndReleasesDiskSpace) {
  truncate_files(1000);
  for (const uint64_t initial_bytes = get_used_bytes(); get_used_bytes() == initial_bytes;) {
    simulation.run_for(1ms);
  }
  cluster.find_sequencer()->get_machine().lose_power();
  ASSERT_GT(get_used_bytes(), kFileSize);
  simulation.run_for(5s);
  expect_compacted_files(1000);

  ASSERT_TRUE(cluster.wait_for_convergence());
  simulation.run_for(60s);
  for (const SimulatedNode* master : cluster.get_masters()) {
    uint64_t size = 0;
    for (const auto& [path, contents] : master->get_machine().get_disk().save_image()) {
      if (path.starts_with("chunks/")) size += contents.get_allocated_size();
    }
    EXPECT_LT(size, 2 * kFileCount * kDiskBlockSize);
  }
}

TEST_F(Compaction, ResumesWhenTheSnapshotIsDeleted) {
  run_mutation(operation::CreateSnapshot{"snapshot"});
  const uint64_t initial_bytes = get_used_bytes();
  truncate_files(kFileSize / 4);
  simulation.run_for(10s);
  EXPECT_EQ(get_used_bytes(), initial_bytes);
  run_mutation(operation::DeleteSnapshot{"snapshot"});
  simulation.run_for(5s);
  expect_compacted_files(kFileSize / 4);
}

TEST_F(Compaction, CopiesNothingUntilAFullVolumeHasRoom) {
  const auto count_written_bytes = [&] {
    return cluster.get_masters()[0]->get_machine().get_disk().get_statistics().written_bytes;
  };
  run_mutation(operation::CreateSnapshot{"snapshot"});
  const Location filler{.path = "filler"};
  run_mutation(operation::Create{filler, S_IFREG | 0644});
  uint64_t size = 0;
  while (simulation.run_task(
      client->mutate({}, operation::Write{filler, size}, generate_content(size, 8 * kKiB)))) {
    size += 8 * kKiB;
  }
  truncate_files(kFileSize / 10);
  simulation.run_for(20s);
  const uint64_t written_bytes = count_written_bytes();
  simulation.run_for(20s);
  const uint64_t full_volume_bytes = count_written_bytes() - written_bytes;
  EXPECT_LT(full_volume_bytes, 2 * kFileCount * kFileSize / 10);  // Two rounds of copies.

  run_mutation(operation::Unlink{filler});
  simulation.run_for(20s);
  const VolumeUsage usage = simulation.run_task(client->query({}, query::GetVolumeUsage{})).value();
  EXPECT_LT(usage.live_bytes, kFileCount * kFileSize / 8);
}

TEST_F(Compaction, FreesSpaceUnderOverlappingSnapshotsAndIsNoChangeInTheirDiff) {
  truncate_files(1000);
  const Txid base_txid = run_mutation(operation::CreateSnapshot{"base"}).txid;
  simulation.run_for(5s);
  run_mutation(operation::Rename{{.path = "0"}, {.path = "renamed"}});
  const Txid target_txid = run_mutation(operation::CreateSnapshot{"target"}).txid;
  ASSERT_GT(get_used_bytes(), kFileCount * kFileSize);

  const query::ListChanges diff{.base_txid = base_txid, .path = "/"};
  ChangePage page = simulation.run_task(client->query({}, diff, target_txid)).value();
  std::erase_if(page.changes, [](const PathChange& change) { return change.path == "/"; });
  ASSERT_EQ(page.changes.size(), 1U);
  EXPECT_EQ(page.changes[0].kind, ChangeKind::renamed);
  EXPECT_FALSE(page.changes[0].is_modified);

  run_mutation(operation::DeleteSnapshot{"base"});
  simulation.run_for(1s);
  expect_compacted_files(1000);
}

}  // namespace
}  // namespace quorumfs
