#include "cli/admin/cluster_health.h"

#include <gmock/gmock.h>

namespace quorumfs::cli {
namespace {

using testing::ElementsAre;

ClusterStatus make_cluster(const std::vector<std::string>& master_racks) {
  ClusterStatus cluster;
  for (const std::string& rack : master_racks) {
    cluster.nodes.push_back(
        {.node = {.name = fmt::format("master-{}", cluster.nodes.size() + 1), .rack = rack},
         .state = NodeState::serving,
         .applied_txid = 50'000,
         .data_complete = true});
  }
  cluster.nodes.push_back({.node = {.name = "cache-1", .role = NodeRole::cache},
                           .state = NodeState::serving,
                           .applied_txid = 49'990});
  return cluster;
}

TEST(ClusterHealthTest, CountsToleratedFailuresDownToNoQuorum) {
  ClusterStatus cluster = make_cluster({"a", "a", "b", "b", "c"});
  EXPECT_EQ(assess_health(cluster).summary,
            "Healthy: 5 of 5 masters are serving. The cluster can lose 2 more masters, or any one "
            "rack.");
  cluster.nodes[0].state = NodeState::unreachable;
  EXPECT_EQ(assess_health(cluster).summary,
            "Degraded: 4 of 5 masters are serving. The cluster can lose 1 more master.");
  cluster.nodes[1].state = NodeState::catching_up;
  EXPECT_EQ(assess_health(cluster).summary,
            "Degraded: 3 of 5 masters are serving. One more master failure stops the cluster.");
  cluster.nodes[2].state = NodeState::no_quorum;
  EXPECT_EQ(assess_health(cluster).level, HealthLevel::unavailable);
}

TEST(ClusterHealthTest, DoesNotPromiseToSurviveARackThatHoldsAMajority) {
  EXPECT_EQ(assess_health(make_cluster({"a", "a", "a", "b", "c"})).summary,
            "Healthy: 5 of 5 masters are serving. The cluster can lose 2 more masters.");
}

TEST(ClusterHealthTest, ToleratesOnlyWhatTheLeastReplicatedDataSurvives) {
  ClusterStatus cluster = make_cluster({"a", "b", "c", "d", "e"});
  auto add_incomplete_master = [&, index = 0]() mutable {
    cluster.nodes[index++].data_complete = false;
    return assess_health(cluster);
  };
  EXPECT_EQ(add_incomplete_master().level, HealthLevel::degraded);
  EXPECT_EQ(add_incomplete_master().tolerated_failure_count, 2);
  EXPECT_EQ(add_incomplete_master().tolerated_failure_count, 1);
  EXPECT_EQ(add_incomplete_master().summary,
            "Degraded: 5 of 5 masters are serving. One more master failure may lose file data.");
  EXPECT_EQ(add_incomplete_master().tolerated_failure_count, 0);
}

TEST(ClusterHealthTest, DescribesMissingLostAndUnprovenData) {
  ClusterStatus cluster = make_cluster({"a", "b", "c"});
  for (NodeStatus& status : cluster.nodes) status.data_complete = false;
  cluster.nodes[0].metrics = {
      {"missing_chunks", 9}, {"missing_bytes", 3.0 * kGiB}, {"backfill_remaining_seconds", 41.7}};
  cluster.nodes[1].metrics = {{"missing_chunks", 2}, {"lost_chunks", 2}};
  cluster.nodes[2].metrics = {{"unproven_segments", 70}};
  EXPECT_THAT(
      assess_health(cluster).problems,
      ElementsAre(
          "master-1 is still fetching file data that it missed (3 GiB left, about 42 s)",
          "master-2 lacks 2 chunks of file data that no master has",
          "master-3 is verifying file data that an earlier release wrote (70 segments left)"));
  EXPECT_EQ(assess_health(cluster).summary,
            "Degraded: 3 of 3 masters are serving. Some file data is lost.");
}

TEST(ClusterHealthTest, SaysWhichMastersToStartAndThatTheLagIsUnknown) {
  ClusterStatus cluster = make_cluster({"a", "b", "c"});
  for (NodeStatus& status : cluster.nodes) status.state = NodeState::no_quorum;
  cluster.nodes[1].state = cluster.nodes[2].state = NodeState::unreachable;
  const ClusterHealth health = assess_health(cluster);
  EXPECT_EQ(health.summary,
            "Unavailable: writes and strict reads are refused. 1 of 3 masters answer, and 2 "
            "must serve. Start or reconnect 1 of master-2, master-3. Slaves and caches that were "
            "serving still answer lagging reads.");
  EXPECT_THAT(health.problems, ElementsAre("master-2 is unreachable", "master-3 is unreachable"));
  EXPECT_EQ(compute_lag(cluster.nodes[3], cluster.nodes), std::nullopt);
}

TEST(ClusterHealthTest, CountsOnlyVoters) {
  ClusterStatus cluster = make_cluster({"a", "b", "c", "d"});
  cluster.nodes[2].state = NodeState::unreachable;
  cluster.nodes[3].state = NodeState::unreachable;
  cluster.nodes[3].is_voter = false;
  EXPECT_EQ(assess_health(cluster).summary,
            "Degraded: 2 of 3 masters are serving. One more master failure stops the cluster.");
}

TEST(ClusterHealthTest, IsDegradedByAProblemThatANodeReports) {
  ClusterStatus cluster = make_cluster({"a", "b", "c"});
  cluster.nodes[3].problems = {"cannot write to its disk"};
  EXPECT_EQ(assess_health(cluster).level, HealthLevel::degraded);
  EXPECT_THAT(assess_health(cluster).problems, ElementsAre("cache-1 cannot write to its disk"));
}

TEST(ClusterHealthTest, NamesWhatIsSlowBehindOrFull) {
  ClusterStatus cluster = make_cluster({"a", "b", "c"});
  cluster.nodes[0].metrics = {{"log_write_seconds", 2.5}};
  cluster.nodes[1].metrics = {{"disk_total_bytes", 100.0 * kGiB}, {"disk_available_bytes", kGiB}};
  cluster.nodes[2].data_complete = false;
  cluster.nodes[3].applied_txid = 1000;
  cluster.usage = {.capacity_bytes = 100, .live_bytes = 60, .snapshot_bytes = 35};
  EXPECT_THAT(assess_health(cluster).problems,
              ElementsAre("master-1 has a slow disk: a log write takes 2.5 s",
                          "master-2 has a nearly full disk: 1 GiB free",
                          "master-3 is still fetching file data that it missed",
                          "cache-1 is 49000 transactions behind", "the volume is 95% full"));
}

TEST(ClusterHealthTest, ReportsOverloadButNotABurst) {
  ClusterStatus cluster = make_cluster({"a", "b", "c"});
  cluster.nodes[0].metrics = {{"query_congestion_seconds", 1}, {"mutation_congestion_seconds", 1}};
  cluster.nodes[1].metrics = {{"mutation_congestion_seconds", 20}};
  cluster.nodes[3].metrics = {{"query_congestion_seconds", 5}};
  EXPECT_THAT(assess_health(cluster).problems, ElementsAre("master-2 has been overloaded for 20 s",
                                                           "cache-1 has been overloaded for 5 s"));
}

}  // namespace
}  // namespace quorumfs::cli
