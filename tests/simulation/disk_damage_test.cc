// Whole nodes on disks that were rolled back in part or have unreadable sectors.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "simulation/simulated_cluster.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

using Image = SimulatedDisk::Image;

class DiskDamage : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.wait_for_convergence()); }

  void create_file(std::string_view data) {
    const operation::Create create{{.path = std::to_string(file_count++)}, S_IFREG | 0644};
    ASSERT_TRUE(simulation.run_task(client->mutate({}, create, Buffer::copy_from(data))));
  }

  void create_files(int count, size_t size) {
    for (; count > 0; --count) create_file(make_random_bytes(simulation.get_random(), size));
  }

  bool serves_within(const SimulatedNode& node, Duration timeout) {
    const MonotonicTime deadline = simulation.get_time() + timeout;
    while (node.get_status().state != NodeState::serving && simulation.get_time() < deadline) {
      simulation.run_for(10ms);
    }
    return node.get_status().state == NodeState::serving;
  }

  void expect_nothing_to_repair() {
    ASSERT_TRUE(cluster.wait_for_convergence());
    for (const SimulatedNode* node : cluster.get_nodes()) {
      const ScrubProgress progress = simulation.run_task(cluster.scrub_node(*node)).value();
      EXPECT_THAT(progress.problems, testing::IsEmpty());
      EXPECT_EQ(progress.repaired_count, 0U) << node->get_descriptor().name;
    }
  }

  static SimulatedDisk& get_disk(const SimulatedNode& node) {
    return node.get_machine().get_disk();
  }

  static void set_bulk_rate(const SimulatedNode& node, uint64_t bytes_per_second) {
    node.get_machine().get_network().set_receive_rate(bytes_per_second, /*limits_only_bulk=*/true);
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation, {.slave_count = 0, .cache_count = 0}};
  const std::vector<SimulatedNode*> masters = cluster.get_masters();
  SimulatedNode& victim = *masters[0];
  const std::unique_ptr<client::Client> client =
      cluster.create_client(cluster.get_admin_machine(), {});
  int file_count = 0;
};

enum class Rollback : uint8_t { data_directory, empty_data_directory, whole_disk_after_reboot };

class RollbackBehindBacklog : public DiskDamage, public testing::WithParamInterface<Rollback> {};

TEST_P(RollbackBehindBacklog, MasterServesOnlyOnceItHoldsWhatOnlyABareMajorityHad) {
  const Image image =
      GetParam() == Rollback::empty_data_directory ? Image() : get_disk(victim).save_image();
  for (const size_t index : {3, 4}) set_bulk_rate(*masters[index], 10 * kKiB);
  create_files(20, 512 * kKiB);

  const bool keeps_log = GetParam() != Rollback::whole_disk_after_reboot;
  keeps_log ? victim.get_machine().crash_process() : victim.get_machine().lose_power();
  get_disk(victim).restore_files(
      image, [&](const std::string& path) { return !keeps_log || !path.starts_with("log/"); });
  set_bulk_rate(victim, kMiB);
  victim.start_process();
  EXPECT_FALSE(serves_within(victim, 5s));
  ASSERT_TRUE(serves_within(victim, 20s));

  for (const size_t index : {1, 2}) {
    masters[index]->get_machine().crash_process();
    get_disk(*masters[index]).restore_image({});
  }
  for (const SimulatedNode* master : masters) set_bulk_rate(*master, 0);
  expect_nothing_to_repair();
}

INSTANTIATE_TEST_SUITE_P(Kinds, RollbackBehindBacklog,
                         testing::Values(Rollback::data_directory, Rollback::empty_data_directory,
                                         Rollback::whole_disk_after_reboot));

// Until the epoch has changed, a write can commit that counts the copy that the master has lost.
TEST_F(DiskDamage, MasterWithAnOlderTreeServesOnlyUnderANewIncarnation) {
  const auto get_epoch = [&] {
    const std::vector<Metric> metrics = victim.get_status().metrics;
    return std::ranges::find(metrics, "membership_epoch", &Metric::name)->value;
  };
  const Image image = get_disk(victim).save_image();
  create_files(2000, 2 * kKiB);  // The log no longer reaches back to the image.
  const double epoch = get_epoch();
  victim.get_machine().crash_process();
  get_disk(victim).restore_files(image,
                                 [](const std::string& path) { return path.starts_with("tree/"); });
  // The renewal then has to wait for an election, and for a slow commit.
  for (const size_t index : {3, 4}) masters[index]->get_machine().crash_process();
  for (const size_t index : {1, 2}) get_disk(*masters[index]).set_latency({20ms, 20ms});
  simulation.run_for(1s);
  victim.start_process();
  ASSERT_TRUE(serves_within(victim, 20s));
  EXPECT_GT(get_epoch(), epoch);
}

TEST_F(DiskDamage, RebootedMasterBesideCompletePeersServesBeforeItHasBackfilled) {
  victim.get_machine().lose_power();
  create_files(20, 512 * kKiB);
  set_bulk_rate(victim, kMiB);
  victim.start_process();
  EXPECT_TRUE(serves_within(victim, 2s));
  EXPECT_FALSE(victim.get_status().data_complete);
}

// The parameter says whether the log is restored too.
class TornTree : public DiskDamage, public testing::WithParamInterface<bool> {};

// The copy read the superblocks first, and a page only after it had been reused.
TEST_P(TornTree, IsRepairedBeforeTheMasterServes) {
  constexpr std::string_view kMarker = "in a leaf that never changes";
  create_files(500, 100);
  create_file(kMarker);
  create_files(500, 100);
  simulation.run_for(3s);
  Image image = get_disk(victim).save_image();
  create_files(100, 100);
  simulation.run_for(3s);
  victim.get_machine().crash_process();
  SparseBytes& pages = image.at("tree/pages");
  const Buffer bytes = pages.read(0, pages.get_size());
  for (size_t offset = 0;
       (offset = bytes.view().find(kMarker, offset + 1)) != std::string_view::npos;) {
    pages.write(offset, "reused");
  }
  get_disk(victim).restore_files(
      image, [&](const std::string& path) { return GetParam() || !path.starts_with("log/"); });
  expect_nothing_to_repair();
}

INSTANTIATE_TEST_SUITE_P(Logs, TornTree, testing::Bool());

struct Sector {
  std::string path;
  uint64_t offset = 0;
};

class UnreadableSector : public DiskDamage,
                         public testing::WithParamInterface<std::vector<Sector>> {};

TEST_P(UnreadableSector, NodeStartsAndRepairsIt) {
  create_files(300, 5000);
  simulation.run_for(3s);
  victim.get_machine().crash_process();
  for (const auto& [path, offset] : GetParam()) get_disk(victim).fail_sector(path, offset);
  victim.start_process();
  ASSERT_TRUE(serves_within(victim, 10s));
  create_files(300, 5000);
  EXPECT_THAT(simulation.run_task(cluster.scrub_node(victim)).value().problems, testing::IsEmpty());
  EXPECT_FALSE(victim.get_machine().take_abort_error());
  expect_nothing_to_repair();
}

std::vector<Sector> list_sectors(const std::string& path, uint64_t begin, uint64_t end) {
  std::vector<Sector> sectors;
  for (; begin < end; begin += kDiskBlockSize) sectors.push_back({path, begin});
  return sectors;
}

INSTANTIATE_TEST_SUITE_P(
    Files, UnreadableSector,
    testing::Values(std::vector<Sector>{{"tree/pages", 0}},
                    std::vector<Sector>{{"tree/pages", 16 * kKiB}},
                    list_sectors("tree/pages", 32 * kKiB, 256 * kKiB),
                    std::vector<Sector>{{"tree/manifest.0"}, {"tree/manifest.1"}},
                    std::vector<Sector>{{"log/entries", 0}},
                    std::vector<Sector>{{"log/entries", kDiskBlockSize}},
                    list_sectors("log/entries", 2 * kDiskBlockSize, 2 * kMiB),
                    list_sectors("chunks/0000000000000001.segment", 0, 64 * kKiB),
                    std::vector<Sector>{{"chunks/reclaim.state"}},
                    std::vector<Sector>{{"volume"}}));

}  // namespace
}  // namespace quorumfs
