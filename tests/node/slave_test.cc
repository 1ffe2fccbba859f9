#include <gtest/gtest.h>

#include "scripted_cluster.h"

namespace quorumfs::node {
namespace {

class SlaveTest : public testing::Test, public ScriptedCluster {
 protected:
  void start_and_converge() {
    start_all_members();
    simulation.run_for(3s);
    ASSERT_TRUE(wait_for_convergence());
  }

  void expect_readable_without_master(const std::string& path) {
    EXPECT_EQ(slave.node->get_status().root_digest, master.node->get_status().root_digest);
    cut_power(master);
    const QueryAnswer answer =
        run_query(slave, query::ReadFile{{.path = path}, 0, kMiB, kMiB}).value().answer.value();
    EXPECT_TRUE(std::get<FileContents>(answer).extents.at(0).slice.has_value());
  }

  Member& master = add_member(NodeRole::master, "master");
  Member& slave = add_member(NodeRole::slave, "slave");
};

TEST_F(SlaveTest, FollowsFeedWithoutResync) {
  master.options.feed_size = 64 * kMiB;
  start_and_converge();
  create_files("build", 500, 5000);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(slave.get_metric("resyncs_total"), 1);
  expect_readable_without_master("build/250");
}

TEST_F(SlaveTest, ResyncsTreeAndChunksAfterGap) {
  start_and_converge();
  slave.machine.set_paused(true);
  create_files("build", 500, 5000);
  simulation.run_for(1s);
  slave.machine.set_paused(false);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(slave.get_metric("resyncs_total"), 2);
  expect_readable_without_master("build/250");
}

TEST_F(SlaveTest, RestoresADamagedLeafWithoutAWrongAnswer) {
  create_files("build", 2000, 2000);
  start_and_converge();
  cut_power(slave);
  slave.machine.get_disk().flip_bit("tree/pages", 10 * 16 * kKiB + 100);
  start_and_converge();

  const query::ListDirectory listing{{.path = "build"}, 0, 4000, true};
  const auto first_response = run_query(slave, listing);
  EXPECT_TRUE(first_response || first_response.has_error(ErrorCode::unavailable));
  simulation.run_for(100ms);
  const auto response = run_query(slave, listing);
  ASSERT_TRUE(response);
  if (first_response) EXPECT_EQ(encode_to_buffer(*first_response), encode_to_buffer(*response));
  const std::vector<Metric> metrics = slave.node->get_status().metrics;
  EXPECT_EQ(std::ranges::find(metrics, "restored_pages_total", &Metric::name)->value, 1);
  simulation.run_for(60s);
  expect_readable_without_master("build/250");
}

TEST_F(SlaveTest, QueryWaitsOnlyWhileTheFeedAdvances) {
  start_and_converge();
  const auto query_ahead = [&](Txid distance) {
    const Txid txid = slave.node->get_status().applied_txid + distance;
    return simulation.run_task(slave.channel->call(QueryRequest{.minimum_txid = txid}, 5s));
  };
  const MonotonicTime start_time = simulation.get_time();
  EXPECT_TRUE(query_ahead(1).has_error(ErrorCode::unavailable));
  EXPECT_LT(simulation.get_time() - start_time, 50ms);

  for (int index = 0; index < 100; ++index) {
    simulation.schedule_event(index * 20ms,
                              [&] { EXPECT_TRUE(run_mutation(operation::SetAttributes{})); });
  }
  EXPECT_TRUE(query_ahead(10));
  EXPECT_TRUE(query_ahead(1000).has_error(ErrorCode::overloaded));
}

TEST_F(SlaveTest, QueryDoesNotWaitForTheBacklogOfAnOutage) {
  master.options.feed_size = 64 * kMiB;
  start_and_converge();
  slave.machine.set_paused(true);
  create_files("build", 16'000, 1000);  // Inline data, which the feed cannot omit.
  simulation.run_for(2s);
  simulation.set_network_latency({5ms, 5ms});
  slave.machine.set_paused(false);
  const Txid initial_txid = slave.node->get_status().applied_txid;
  ASSERT_TRUE(simulation.run_until(
      [&] { return slave.node->get_status().applied_txid > initial_txid + 100; }));

  const MonotonicTime start_time = simulation.get_time();
  const QueryRequest request{.minimum_txid = entries.size()};
  EXPECT_TRUE(
      simulation.run_task(slave.channel->call(request, 5s)).has_error(ErrorCode::unavailable));
  EXPECT_LT(simulation.get_time() - start_time, 100ms);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_TRUE(simulation.run_task(slave.channel->call(request, 5s)));
}

TEST_F(SlaveTest, MasterEgressDoesNotGrowWithCaches) {
  for (int index = 0; index < 36; ++index) add_member(NodeRole::cache, fmt::format("c{}", index));
  start_and_converge();
  const auto count_upstream_changes = [&] {
    double count = 0;
    for (const Member& member : members) {
      if (&member != &master) count += member.get_metric("upstream_changes_total");
    }
    return count;
  };
  const double change_count = count_upstream_changes();
  for (int index = 0; index < 100; ++index) {
    create_files(std::to_string(index), 3);
    simulation.run_for(2ms);
  }
  for (Member& member : members) {
    EXPECT_TRUE(run_query(member, query::ReadFile{{.path = "99/2"}, 0, kMiB}));
  }
  for (Member& member : members) {
    if (&member == &slave || &member == &master) continue;
    EXPECT_EQ(member.get_metric("upstream_node_id"), to_underlying(slave.options.self.id));
  }
  EXPECT_EQ(count_upstream_changes(), change_count);
  // The caches get no session parts.
  EXPECT_LT(slave.get_metric("feed_sent_bytes_total"),
            36 * master.get_metric("feed_sent_bytes_total"));
  EXPECT_EQ(master.get_metric("served_fills_total"), 0);
}

}  // namespace
}  // namespace quorumfs::node
