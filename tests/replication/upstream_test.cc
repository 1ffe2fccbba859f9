#include "replication/feed/upstream.h"

#include <gmock/gmock.h>

#include <map>

#include "replication/feed/change_feed.h"
#include "replication/feed/upstream_ranking.h"
#include "support/simulation.h"

namespace quorumfs::replication {
namespace {

constexpr NodeId kFollowerId{100};

NodeDescriptor make_node(uint32_t id, NodeRole role, std::string rack = "") {
  return {NodeId{id}, fmt::format("node-{}", id), role, fmt::format("node-{}:1", id), rack};
}

// A master that only serves a feed.
struct FeedServer {
  FeedServer(Simulation& simulation, uint32_t id)
      : node(make_node(id, NodeRole::master)),
        machine(simulation.add_machine({node.name, CredentialRole::master})),
        server(machine, machine.get_network()),
        feed(machine, server, 64 * kKiB, [this] { return route; }) {
    EXPECT_TRUE(server.listen(node.address));
  }
  ~FeedServer() { server.stop(); }

  void publish_transactions(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      feed.publish_entry({.changes = {{feed.get_txid() + 1, {{"key", "value"}}}},
                          .embedded_chunks = {{{}, Buffer::copy_from("data")}}});
    }
  }

  NodeDescriptor node;
  SimulatedMachine& machine;
  RpcServer server;
  FeedRoute route{.is_live = true};
  ChangeFeed feed;
};

// Records the traffic class of each outgoing connection.
struct RecordingNetwork : Network {
  explicit RecordingNetwork(Network& network) : inner_network(network) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    return inner_network.listen(address, std::move(on_accept));
  }

  Future<Result<std::unique_ptr<Connection>>> connect(std::string address,
                                                      TrafficClass traffic_class,
                                                      Duration timeout) override {
    traffic_classes.push_back(traffic_class);
    return inner_network.connect(std::move(address), traffic_class, timeout);
  }

  Network& inner_network;
  std::vector<TrafficClass> traffic_classes;
};

class UpstreamTest : public testing::Test {
 protected:
  UpstreamTest() { upstream.set_candidates({first.node, second.node}); }

  Task<> follow_feed() {
    while (true) {
      const Result<FeedBatch> batch = co_await upstream.poll_feed(txid, is_urgent);
      if (batch.has_value()) txid += batch->transactions.size();
    }
  }

  void start_following() {
    tasks.spawn(follow_feed());
    simulation.run_for(1300ms);
    ASSERT_TRUE(wait_for_upstream(first, 1ms));
  }

  bool wait_for_upstream(const FeedServer& server, Duration timeout) {
    return simulation.run_until(
        [&] { return upstream.get_node() != nullptr && *upstream.get_node() == server.node; },
        timeout);
  }

  Simulation simulation;
  FeedServer first{simulation, 1};
  FeedServer second{simulation, 2};
  SimulatedMachine& machine = simulation.add_machine({"follower", CredentialRole::read_node});
  RecordingNetwork network{machine.get_network()};
  Upstream upstream{machine, network, kFollowerId, /*includes_chunks=*/false};
  Txid txid = 0;
  bool is_urgent = false;
  TaskScope tasks;
};

TEST_F(UpstreamTest, ReturnsTransactionsInOrderAndChunksOnRequest) {
  first.publish_transactions(5);
  Upstream slave_upstream(machine, network, kFollowerId, /*includes_chunks=*/true);
  slave_upstream.set_candidates({first.node});
  Result<FeedBatch> batch = simulation.run_task(slave_upstream.poll_feed(3));
  EXPECT_THAT(network.traffic_classes, testing::Contains(TrafficClass::bulk));
  ASSERT_EQ(batch->transactions.size(), 2);
  const Result<FeedEntry> entry = decode_transaction(batch->transactions[0], 4);
  EXPECT_EQ(entry->changes.change_set.changes.at(0).value, "value");
  EXPECT_EQ(entry->embedded_chunks.size(), 1);
  EXPECT_TRUE(decode_transaction(batch->transactions[1], 4).has_error(ErrorCode::corruption));

  batch = simulation.run_task(upstream.poll_feed(3));
  EXPECT_THAT(batch->transactions.at(0).embedded_chunks, testing::IsEmpty());
}

TEST_F(UpstreamTest, FeedWithoutChunksSharesNoThreadWithChunkTransfers) {
  start_following();
  ASSERT_FALSE(network.traffic_classes.empty());
  EXPECT_THAT(network.traffic_classes, testing::Each(TrafficClass::control));
}

TEST_F(UpstreamTest, ReportsGapOnceFeedHasDroppedTransaction) {
  first.publish_transactions(1000);
  EXPECT_TRUE(simulation.run_task(upstream.poll_feed(0)).has_error(ErrorCode::txid_not_covered));
}

TEST_F(UpstreamTest, PollRateDoesNotGrowWithTransactionRate) {
  start_following();
  const uint64_t frame_count = first.machine.get_network().get_sent_frame_count();
  for (int index = 0; index < 10'000; ++index) {
    first.publish_transactions(1);
    simulation.run_for(100us);
  }
  EXPECT_TRUE(simulation.run_until([&] { return txid == 10'000; }, 5ms));
  EXPECT_LT(first.machine.get_network().get_sent_frame_count() - frame_count, 350);
}

TEST_F(UpstreamTest, UrgencyShortensTheLagAndReachesTheUpstreamNode) {
  is_urgent = true;
  start_following();
  for (int index = 0; index < 100; ++index) {
    first.publish_transactions(1);
    EXPECT_TRUE(simulation.run_until([&] { return txid == first.feed.get_txid(); }, 1ms));
  }
  EXPECT_TRUE(first.feed.is_urgent());
  is_urgent = false;
  simulation.run_for(2s);
  EXPECT_FALSE(first.feed.is_urgent());
}

TEST_F(UpstreamTest, LeavesFrozenNodeAndReturnsLater) {
  start_following();
  first.machine.set_paused(true);
  EXPECT_TRUE(wait_for_upstream(second, 200ms));
  simulation.run_for(10s);
  first.machine.set_paused(false);
  EXPECT_TRUE(wait_for_upstream(first, 5s));
}

TEST_F(UpstreamTest, LeavesFrozenNodeSoonerWhileTransactionsArrive) {
  start_following();
  for (FeedServer* server : {&first, &second}) server->publish_transactions(1);
  simulation.run_for(5ms);
  first.machine.set_paused(true);
  EXPECT_TRUE(wait_for_upstream(second, 90ms));
}

TEST_F(UpstreamTest, LeavesNodeWithoutQuorum) {
  start_following();
  first.route.is_live = false;
  EXPECT_TRUE(wait_for_upstream(second, 200ms));
  EXPECT_TRUE(upstream.get_route().is_live);
  second.route.is_live = false;
  EXPECT_TRUE(simulation.run_until([&] { return !upstream.get_route().is_live; }, 200ms));
}

TEST_F(UpstreamTest, LeavesNodeThatStopsApplying) {
  start_following();
  second.publish_transactions(3);
  EXPECT_TRUE(simulation.run_until([&] { return txid == 3; }, 3s));
}

TEST_F(UpstreamTest, LeavesMasterThatAnswersSlowlyAndReturnsLater) {
  start_following();
  // The delay rises slowly enough for the response timeout to follow it.
  for (Duration delay = 10ms; delay < 120ms; delay += 5ms) {
    first.machine.set_paused(true);
    simulation.run_for(delay);
    first.machine.set_paused(false);
    for (FeedServer* server : {&first, &second}) server->publish_transactions(1);
    simulation.run_for(1ms);
  }
  EXPECT_TRUE(wait_for_upstream(second, 1ms));
  EXPECT_FALSE(wait_for_upstream(first, 20s));
  EXPECT_TRUE(wait_for_upstream(first, 12s));
}

TEST_F(UpstreamTest, ReturnsToBestMasterIfAllAnswerSlowly) {
  start_following();
  simulation.set_network_latency({40ms, 41ms});
  simulation.run_for(10s);
  EXPECT_TRUE(wait_for_upstream(first, 1ms));
  EXPECT_FALSE(wait_for_upstream(second, 15s));
}

TEST_F(UpstreamTest, NeverFollowsItsOwnDescendant) {
  start_following();
  first.route.path = {kFollowerId, first.node.id};
  EXPECT_TRUE(wait_for_upstream(second, 200ms));
  second.machine.set_paused(true);
  EXPECT_FALSE(wait_for_upstream(first, 5s));
}

// Returns the number of read nodes whose first choice has each ID.
std::map<uint32_t, size_t> count_children(uint32_t slave_count) {
  std::vector<NodeDescriptor> nodes;
  for (uint32_t id = 1; id <= 45; ++id) {
    const NodeRole read_role = id <= 5 + slave_count ? NodeRole::slave : NodeRole::cache;
    nodes.push_back(make_node(id, id <= 5 ? NodeRole::master : read_role));
  }
  std::map<uint32_t, size_t> counts;
  for (const NodeDescriptor& node : std::span(nodes).subspan(5)) {
    ++counts[to_underlying(rank_upstreams(node, nodes, {}).front().id)];
  }
  return counts;
}

TEST(UpstreamRankingTest, SpreadsReadNodesWithOrWithoutSlaves) {
  const std::map<uint32_t, size_t> expected{{1, 1}, {2, 1}, {3, 1}, {4, 1},
                                            {6, 9}, {7, 9}, {8, 9}, {9, 9}};
  EXPECT_EQ(count_children(4), expected);
  EXPECT_EQ(count_children(0), expected);
}

TEST(UpstreamRankingTest, SpreadsCachesOverTheSlavesOfTheirRack) {
  std::vector<NodeDescriptor> nodes;
  for (uint32_t index = 0; index < 40; ++index) {
    const NodeRole role = index < 4 ? NodeRole::slave : NodeRole::cache;
    nodes.push_back(make_node(index + 1, role, std::string(1, "abbcc"[index % 5])));
  }
  std::map<uint32_t, size_t> counts;
  for (const NodeDescriptor& node : std::span(nodes).subspan(4)) {
    ++counts[to_underlying(rank_upstreams(node, nodes, {}).front().id)];
  }
  EXPECT_EQ(counts, (std::map<uint32_t, size_t>{{1, 7}, {2, 7}, {3, 7}, {4, 15}}));
}

TEST(UpstreamRankingTest, PrefersConfiguredNodesThenOwnRack) {
  const std::vector nodes{make_node(1, NodeRole::master, "a"), make_node(2, NodeRole::master, "b"),
                          make_node(3, NodeRole::cache, "b"), make_node(4, NodeRole::cache, "a")};
  const std::vector<std::string> names{"node-3", "unknown", "node-4"};
  EXPECT_THAT(rank_upstreams(nodes[2], nodes, names),
              testing::ElementsAre(nodes[3], nodes[1], nodes[0]));
}

}  // namespace
}  // namespace quorumfs::replication
