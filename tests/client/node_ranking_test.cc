#include "client/routing/node_ranking.h"

#include "client/routing/router.h"
#include "client/scripted_cluster.h"
#include "protocol/barrier_messages.h"

namespace quorumfs::client {
namespace {

constexpr std::array<size_t, 2> kCacheIndexes{5, 6};

class NodeRankingTest : public ScriptedCluster {
 public:
  NodeRankingTest() {
    options.preferred_node.clear();
    options.is_strict = true;
  }

  void serve_strict_queries(size_t index, Duration delay) {
    Node& node = nodes[index];
    node.delay = delay;
    node.server->add_request_handler<GetReadLoadRequest>(
        kAllRoles, [&node](const PeerIdentity&, auto) -> Task<Result<ReadLoad>> {
          co_await node.machine->sleep_for(node.delay);
          co_return ReadLoad{};
        });
    node.server->add_request_handler<StrictQueryRequest>(
        kAllRoles, [this, &node](const PeerIdentity&, auto) -> Task<Result<QueryResponse>> {
          ++node.request_count;
          co_return QueryResponse{txid, QueryAnswer(Attributes{})};
        });
  }

  size_t count_cache_requests() const { return nodes[5].request_count + nodes[6].request_count; }
};

// Like nodes of 0.3.0, the scripted caches answer only QueryRequest.
TEST_F(NodeRankingTest, ANodeWithoutBarriersNeverAnswersAStrictQuery) {
  for (const size_t index : kCacheIndexes) nodes[index].frozen_txid = 1000;
  for (const char* name : {"", "cache-1"}) {
    options.preferred_node = name;
    start_client();
    for (int count = 0; count < 50; ++count) {
      EXPECT_EQ(run_task(client->send_query({})).value().txid, txid);
      simulation.run_for(100ms);
    }
    EXPECT_EQ(count_cache_requests(), 0);
  }
}

TEST_F(NodeRankingTest, SelectsTheNearerReadNode) {
  serve_strict_queries(5, 20ms);
  serve_strict_queries(6, 0ms);
  for (int count = 0; count < 10; ++count) {
    start_client();
    ASSERT_TRUE(run_task(stat_root()));
    EXPECT_EQ(nodes[6].request_count, 1);
  }
}

TEST_F(NodeRankingTest, UsesTheMastersWhileAllReadNodesAreFarMoreDistant) {
  for (size_t index = 0; index < nodes.size(); ++index) {
    serve_strict_queries(index, index < kCacheIndexes[0] ? 0ms : 20ms);
  }
  start_client();
  ASSERT_TRUE(run_task(stat_root()));
  EXPECT_EQ(count_cache_requests(), 0);

  nodes[5].delay = {};
  simulation.run_for(11s);
  ASSERT_TRUE(run_task(stat_root()));
  EXPECT_EQ(nodes[5].request_count, 1);
}

TEST_F(NodeRankingTest, AStrictClientUsesReadNodesOnlyAfterAMasterHasAnswered) {
  options.preferred_node = "cache-1";
  Router router(client_machine, client_machine.get_network(), options);
  EXPECT_FALSE(router.is_lagging());
  for (const bool is_enabled : {false, true}) {
    if (is_enabled) router.enable_read_nodes();
    for (const Destination destination : {Destination::strict_reader, Destination::chunk_holder}) {
      EXPECT_EQ(router.get_links(destination).front()->is_master(), !is_enabled);
    }
  }
}

}  // namespace
}  // namespace quorumfs::client
