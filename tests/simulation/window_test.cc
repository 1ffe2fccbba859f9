// Lookups of a lagging client under windows, and the claims that they cost the writers.
#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

constexpr Duration kWindowLength = 100ms;

// The parameter is the reader's node.
class WindowTest : public ClientFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    directory = create_file({.path = "builds"}, {}, S_IFDIR | 0755);
    create_file({directory, "staging"}, {}, S_IFDIR | 0755);
    start_reader({.preferred_node = GetParam(), .is_writable = true});
    poll_names(500ms);
    ASSERT_EQ(get_sequencer_metric("window_nodes"), 1);
  }

  Result<Attributes> look_up(std::string name, Caller caller = {}) {
    return run_task(reader->look_up_current_name(std::move(caller), {directory, std::move(name)}));
  }

  void poll_names(Duration duration) {
    const MonotonicTime end_time = simulation.get_time() + duration;
    while (simulation.get_time() < end_time) {
      simulation.run_for(10ms);
      ASSERT_TRUE(look_up("staging"));
      ASSERT_TRUE(look_up("42").has_error(ErrorCode::not_found));
    }
  }

  Duration publish_build() {
    const MonotonicTime start_time = simulation.get_time();
    mutate(operation::Rename{{directory, "staging"}, {directory, "42"}});
    return simulation.get_time() - start_time;
  }

  void expect_published_build() {
    EXPECT_TRUE(look_up("staging").has_error(ErrorCode::not_found));
    EXPECT_TRUE(look_up("42"));
  }

  double get_sequencer_metric(std::string_view name) const {
    return get_metric(*cluster.find_sequencer(), name);
  }

  InodeId directory{};
};

TEST_P(WindowTest, StableNamesNeedNoQuery) {
  const double query_count = sum_metric("queries_total");
  poll_names(2s);
  EXPECT_EQ(sum_metric("queries_total"), query_count);
}

TEST_P(WindowTest, ConfirmationEndsTheWaitEarly) {
  EXPECT_LT(publish_build(), kWindowLength / 4);
  expect_published_build();
  EXPECT_EQ(sum_metric("unconfirmed_claim_rounds_total"), 0);
}

TEST_P(WindowTest, WriterWaitsForTheWindowOfAClientThatHearsNothing) {
  simulation.block_link(get_node(GetParam()).get_machine(), reader_machine);
  EXPECT_LT(publish_build(), kWindowLength * 3 / 2);
  expect_published_build();
}

TEST_P(WindowTest, WriterWaitsForTheWindowOfADeadNode) {
  get_node(GetParam()).get_machine().lose_power();
  EXPECT_LT(publish_build(), kWindowLength * 3 / 2);
  expect_published_build();
}

TEST_P(WindowTest, WriterWaitsForTheWindowOfANodeWithoutAFeed) {
  const SimulatedNode& victim = get_node(GetParam());
  for (const SimulatedNode* node : cluster.get_nodes()) {
    if (node != &victim) simulation.block_link(node->get_machine(), victim.get_machine());
  }
  EXPECT_LT(publish_build(), kWindowLength * 3 / 2);
  expect_published_build();
}

TEST_P(WindowTest, ChangedPermissionsApplyAtOnce) {
  const Caller user{.uid = 1000, .gid = 1000};
  ASSERT_TRUE(look_up("staging", user));
  simulation.block_link(get_node(GetParam()).get_machine(), reader_machine);
  mutate(operation::SetAttributes{.location = {directory}, .mode = 0700});
  EXPECT_TRUE(look_up("staging", user).has_error(ErrorCode::access_denied));
}

TEST_P(WindowTest, NewNamesLeaveTheOthersStable) {
  create_file({directory, "first"});
  simulation.run_for(10ms);
  const double query_count = sum_metric("queries_total");
  for (int index = 0; index < 200; ++index) {
    create_file({directory, fmt::format("new-{}", index)});
    simulation.run_for(10ms);
    ASSERT_TRUE(look_up("staging"));
  }
  EXPECT_EQ(sum_metric("queries_total"), query_count);
  EXPECT_EQ(sum_metric("claim_waits_total"), 1);
}

TEST_P(WindowTest, DeletingATreeWaitsOnlyAFewTimes) {
  std::vector<Location> locations;
  for (int index = 0; index < 30; ++index) {
    const Location child{directory, fmt::format("child-{}", index)};
    const InodeId inode = create_file(child, {}, S_IFDIR | 0755);
    for (int file_index = 0; file_index < 20; ++file_index) {
      create_file(locations.emplace_back(inode, std::to_string(file_index)));
    }
  }
  EXPECT_EQ(sum_metric("claim_waits_total"), 1) << "new inodes need no wait";
  poll_names(75s);
  ASSERT_EQ(get_sequencer_metric("claims"), 0);
  for (const Location& location : locations) mutate(operation::Unlink{location});
  EXPECT_LE(sum_metric("claim_waits_total"), 12);
}

TEST_P(WindowTest, TwoWritersShareAClaim) {
  for (int index = 0; index < 20; ++index) {
    create_file({directory, fmt::format("writer-{}", index)});
    const operation::Create create{{directory, fmt::format("reader-{}", index)}, S_IFREG | 0644};
    ASSERT_TRUE(run_task(reader->mutate({}, create)));
  }
  // The first claim, and one wait of each writer's master for the shared one.
  EXPECT_LE(sum_metric("claim_waits_total"), 3);
}

TEST_P(WindowTest, ChangesNeedNoClaimsOnceNobodyUsesWindows) {
  simulation.run_for(13s);
  EXPECT_EQ(get_sequencer_metric("window_nodes"), 0);
  publish_build();
  EXPECT_EQ(sum_metric("claim_waits_total"), 0);
  expect_published_build();
}

TEST_P(WindowTest, PausedNodeIsRemovedAndRegistersAgain) {
  SimulatedMachine& machine = get_node(GetParam()).get_machine();
  simulation.run_for(500ms);  // The reader then requests no window from another node.
  machine.set_paused(true);
  simulation.run_for(2s);
  EXPECT_EQ(get_sequencer_metric("window_nodes"), 0);
  machine.set_paused(false);
  poll_names(20s);
  EXPECT_GT(get_sequencer_metric("window_nodes"), 0);
  publish_build();
  expect_published_build();
}

INSTANTIATE_TEST_SUITE_P(Nodes, WindowTest, testing::Values("slave-1", "cache-1"));

}  // namespace
}  // namespace quorumfs
