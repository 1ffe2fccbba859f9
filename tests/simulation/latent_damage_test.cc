// Damage that nothing has read yet, on every node at once.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "btree/tree_options.h"
#include "simulation/simulated_cluster.h"
#include "simulation/tree_pages.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr int kFileCount = 6000;

// Small pages give the tree several interior ones.
ClusterShape make_shape() {
  ClusterShape shape{.master_count = 3, .slave_count = 1, .cache_count = 0};
  shape.node_options.tree_page_size = btree::kMinPageSize;
  return shape;
}

class LatentDamage : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_TRUE(simulation.run_task(create_file(1000)));
    }
    simulation.run_for(5s);
    for (SimulatedNode* node : nodes) node->get_machine().crash_process();
  }

  Task<Status> create_file(size_t size) {
    const operation::Create create{{.path = std::to_string(file_count++)}, S_IFREG | 0644};
    const Buffer data = Buffer::copy_from(make_random_bytes(simulation.get_random(), size));
    QFS_CO_TRY(co_await client->mutate({}, create, data));
    co_return {};
  }

  // Returns the pages of `level` that hold only files, which a start does not read.
  std::vector<TreePage> list_cold_pages(const SimulatedNode& node, size_t level) {
    std::vector<TreePage> pages = simulation.run_task(list_tree_pages(node.get_machine())).value();
    std::erase_if(pages, [&](const TreePage& page) { return page.level != level; });
    return {pages.begin() + pages.size() / 5, pages.end() - pages.size() / 5};
  }

  static void flip_bit(const SimulatedNode& node, const TreePage& page) {
    node.get_machine().get_disk().flip_bit("tree/pages", page.offset + 100);
  }

  // Keeps a page between those of different nodes intact, since their ranges may differ.
  void damage_distinct_pages(size_t level) {
    for (size_t node_index = 0; node_index < nodes.size(); ++node_index) {
      const std::vector<TreePage> pages = list_cold_pages(*nodes[node_index], level);
      const size_t step = level == 0 ? 4 : 1;
      ASSERT_GE(pages.size(), step * nodes.size());
      for (size_t index = step * node_index; index < pages.size(); index += step * nodes.size()) {
        flip_bit(*nodes[node_index], pages[index]);
      }
    }
  }

  // Returns the number of repairs.
  uint64_t scrub_all_nodes() {
    uint64_t repaired_count = 0;
    const auto scrub_node = [&](const SimulatedNode* node) -> Task<> {
      const ScrubProgress progress = (co_await cluster.scrub_node(*node)).value();
      EXPECT_THAT(progress.problems, testing::IsEmpty()) << node->get_descriptor().name;
      EXPECT_GT(progress.record_count, kFileCount);
      repaired_count += progress.repaired_count;
    };
    TaskScope scrubs;
    for (const SimulatedNode* node : nodes) scrubs.spawn(scrub_node(node));
    simulation.run_task(scrubs.join_all());
    return repaired_count;
  }

  int count_readable_files(const SimulatedNode& node, bool is_offline) {
    int count = 0;
    for (int index = 0; index < kFileCount; ++index) {
      QueryRequest request{.query = query::ReadFile{{.path = std::to_string(index)}, 0, kMiB}};
      request.is_offline = is_offline;
      const auto response = simulation.run_task(cluster.call_node(node, request));
      EXPECT_TRUE(response || !is_offline);
      if (response && response->answer) ++count;
    }
    return count;
  }

  Simulation simulation{GetParam()};
  SimulatedCluster cluster{simulation, make_shape()};
  const std::vector<SimulatedNode*> nodes = cluster.get_nodes();
  const std::unique_ptr<client::Client> client =
      cluster.create_client(cluster.get_admin_machine(), {});
  int file_count = 0;
};

TEST_P(LatentDamage, DistinctLeavesAreRepairedUnderLoad) {
  damage_distinct_pages(0);
  ASSERT_TRUE(cluster.wait_for_convergence());
  const auto create_files = [&]() -> Task<> {
    while (true) EXPECT_TRUE(co_await create_file(100));
  };
  TaskScope load;
  load.spawn(create_files());
  EXPECT_GT(scrub_all_nodes(), 0U);
  EXPECT_EQ(scrub_all_nodes(), 0U);
}

TEST_P(LatentDamage, DistinctInteriorPagesAreRepaired) {
  damage_distinct_pages(1);
  ASSERT_TRUE(cluster.wait_for_convergence());
  scrub_all_nodes();
  EXPECT_EQ(scrub_all_nodes(), 0U);
}

TEST_P(LatentDamage, TwoDamagedTreesFillTheReplacedDisks) {
  damage_distinct_pages(GetParam() % 2);
  for (const size_t index : {2, 3}) nodes[index]->get_machine().get_disk().restore_image({});
  ASSERT_TRUE(cluster.wait_for_convergence());
  scrub_all_nodes();
  EXPECT_EQ(count_readable_files(*nodes[2], /*is_offline=*/false), kFileCount);
}

TEST_P(LatentDamage, MasterAcknowledgesNothingWhileItCopiesItsTree) {
  flip_bit(*nodes[1], list_cold_pages(*nodes[1], 1).front());
  nodes[1]->get_machine().get_network().set_receive_rate(kMiB, /*limits_only_bulk=*/true);
  for (const size_t index : {0, 1}) nodes[index]->start_process();
  simulation.run_for(500ms);
  ASSERT_TRUE(simulation.run_task(cluster.call_node(*nodes[1], ScrubRequest())));
  simulation.run_for(1s);
  // If it finds the damage before the election has ended, it reports the missing quorum instead.
  ASSERT_EQ(nodes[1]->get_status().state, nodes[0]->get_status().state == NodeState::no_quorum
                                              ? NodeState::no_quorum
                                              : NodeState::catching_up);
  const auto is_copying_tree = [&] {
    return std::ranges::count(nodes[1]->get_status().metrics, "resync_progress_ratio",
                              &Metric::name) > 0;
  };
  ASSERT_TRUE(is_copying_tree());
  bool is_committed = false;
  const auto write_file = [&]() -> Task<> {
    is_committed = (co_await create_file(20'000)).has_value();
  };
  TaskScope writes;
  writes.spawn(write_file());
  simulation.run_for(2s);
  EXPECT_FALSE(is_committed);
  ASSERT_TRUE(is_copying_tree());
  nodes[1]->get_machine().get_network().set_receive_rate(0);
  simulation.run_task(writes.join_all());
  EXPECT_TRUE(is_committed);
}

TEST_P(LatentDamage, LeafWithoutAnyCopyCostsOnlyItsFiles) {
  const std::string key = list_cold_pages(*nodes[0], 0).at(20).range.begin;
  for (const SimulatedNode* node : nodes) {
    for (const TreePage& page : list_cold_pages(*node, 0)) {
      if (page.range.contains(key)) flip_bit(*node, page);
    }
  }
  ASSERT_TRUE(cluster.wait_for_convergence());
  for (const SimulatedNode* node : nodes) {
    EXPECT_THAT(count_readable_files(*node, /*is_offline=*/false),
                testing::AllOf(testing::Lt(kFileCount), testing::Gt(kFileCount - 20)));
  }
  EXPECT_THAT(simulation.run_task(cluster.scrub_node(*nodes[0])).value().problems,
              testing::ElementsAre(testing::HasSubstr("good copy of some tree pages")));
  EXPECT_TRUE(simulation.run_task(create_file(100)));
}

TEST_P(LatentDamage, LastSlaveServesItsIntactLeavesOffline) {
  flip_bit(*nodes[3], list_cold_pages(*nodes[3], 0).at(7 * GetParam()));
  nodes[3]->start_process();
  simulation.run_for(1s);
  EXPECT_THAT(count_readable_files(*nodes[3], /*is_offline=*/true),
              testing::AllOf(testing::Lt(kFileCount), testing::Gt(kFileCount - 20)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LatentDamage, testing::Range<uint64_t>(0, 2));

}  // namespace
}  // namespace quorumfs
