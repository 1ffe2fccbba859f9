// Segments with few survivors are reopened, and their files stay truthful.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "chunk/segment.h"
#include "simulation/simulated_cluster.h"
#include "support/random_bytes.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kFileSize = 40 * kKiB;
constexpr Duration kSealDuration = 12s;

bool is_aligned_path(const std::string& path) {
  return path.ends_with(".segment") && !path.starts_with("chunks/0");
}

class SegmentReuse : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.wait_for_convergence()); }

  void create_file(const std::string& path) {
    const std::string& data = files[path] = make_random_bytes(random, kFileSize);
    ASSERT_TRUE(simulation.run_task(client->mutate(
        {}, operation::Create{{.path = path}, S_IFREG | 0644}, Buffer::copy_from(data))));
  }

  void remove_file(const std::string& path) {
    ASSERT_TRUE(simulation.run_task(client->mutate({}, operation::Unlink{{.path = path}})));
    files.erase(path);
  }

  // Each build takes one generation of a segment, of which one file survives.
  void write_builds(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      create_file("build");
      create_file(std::to_string(build_count++));
      remove_file("build");
      simulation.run_for(kSealDuration);
    }
  }

  void check_files() {
    ASSERT_TRUE(cluster.wait_for_convergence());
    for (const SimulatedNode* node : nodes) {
      const ScrubProgress progress = simulation.run_task(cluster.scrub_node(*node)).value();
      EXPECT_THAT(progress.problems, testing::IsEmpty());
      EXPECT_EQ(progress.repaired_count, 0U);
      EXPECT_EQ(progress.chunk_count, files.size());
    }
    for (const auto& [path, data] : files) {
      const auto pieces = simulation.run_task(client->read_file({}, {.path = path}, 0, kFileSize));
      EXPECT_TRUE(flatten_chain(pieces.value()).view() == data) << path;
    }
  }

  static size_t count_segment_files(const SimulatedNode& node) {
    return std::ranges::count_if(node.get_machine().get_disk().list_paths(), is_aligned_path);
  }

  Simulation simulation{GetParam()};
  Random& random = simulation.get_random();
  SimulatedCluster cluster{simulation, {.master_count = 3, .slave_count = 1, .cache_count = 0}};
  const std::vector<SimulatedNode*> nodes = cluster.get_nodes();
  const std::unique_ptr<client::Client> client =
      cluster.create_client(cluster.get_admin_machine(), {});
  std::map<std::string, std::string> files;
  size_t build_count = 0;
};

TEST_P(SegmentReuse, FilesAndSpaceFollowTheStoredBytes) {
  write_builds(60);
  check_files();
  for (const SimulatedNode* node : nodes) {
    EXPECT_LE(count_segment_files(*node), 24U);
    uint64_t size = 0;
    const SimulatedDisk& disk = node->get_machine().get_disk();
    for (const std::string& path : disk.list_paths()) {
      if (is_aligned_path(path)) size += disk.get_contents(path).get_allocated_size();
    }
    EXPECT_LE(size, files.size() * (kFileSize + 3 * kDiskBlockSize));
  }
  while (!files.empty()) remove_file(std::string(files.begin()->first));
  simulation.run_for(kSealDuration);
  // Each master may keep a spare one.
  for (const SimulatedNode* node : nodes) EXPECT_LE(count_segment_files(*node), 3U);
}

TEST_P(SegmentReuse, NodesRefillLaterGenerationsThatTheirFilesLack) {
  write_builds(20);
  for (int round = 0; round < 10; ++round) {
    SimulatedNode& node = *nodes[random.draw_index(nodes.size())];
    SimulatedDisk& disk = node.get_machine().get_disk();
    const SimulatedDisk::Image older = disk.save_image();
    const uint64_t fault = random.draw_index(4);
    if (fault == 0) node.get_machine().lose_power();
    write_builds(2);
    create_file(fmt::format("unsealed-{}", round));
    simulation.run_for(random.draw_duration(0s, 3s));
    node.get_machine().lose_power();
    SimulatedDisk::Image image = fault == 1 ? older : disk.save_image();
    for (auto& [path, contents] : image) {
      if (fault == 2 && is_aligned_path(path)) {
        contents.truncate(chunk::kAlignedSegmentSize + 2 * kDiskBlockSize);
      }
    }
    disk.restore_files(image, is_aligned_path);
    check_files();
  }
}

// At 5 ms for each disk operation, it takes 3 s to read the stamps.
TEST_P(SegmentReuse, MasterServesBeforeItHasReadAllStamps) {
  write_builds(2);
  SimulatedNode& node = *nodes[0];
  SimulatedDisk& disk = node.get_machine().get_disk();
  node.get_machine().crash_process();
  SimulatedDisk::Image image = disk.save_cached_image();
  for (uint64_t index = 0; index < 10'000; ++index) {
    image[fmt::format("chunks/{:016x}.segment", chunk::kAlignedSegmentBit + index)];
  }
  disk.restore_files(image, is_aligned_path);
  disk.set_latency({5ms, 5ms});
  node.start_process();
  EXPECT_TRUE(
      simulation.run_until([&] { return node.get_status().state == NodeState::serving; }, 2s));
  EXPECT_FALSE(node.get_status().data_complete);
  create_file("early");
  EXPECT_TRUE(cluster.wait_for_convergence());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SegmentReuse, testing::ValuesIn(list_seeds(1, 2)));

}  // namespace
}  // namespace quorumfs
