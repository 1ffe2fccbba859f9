#include <gtest/gtest.h>
#include <sys/stat.h>

#include <ranges>
#include <set>

#include "client/pins/tree_pin.h"
#include "simulation/simulated_cluster.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kFileSize = 256 * kKiB;

class Pins : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.wait_for_convergence()); }

  Txid run_mutation(Operation operation, Buffer data = {}) {
    return simulation.run_task(writer->mutate({}, std::move(operation), std::move(data)))
        .value()
        .txid;
  }

  Txid create_file() {
    return run_mutation(operation::Create{file, S_IFREG | 0644}, generate_content(0, kFileSize));
  }

  // Frees the chunk of create_file.
  void truncate_file() { run_mutation(operation::SetAttributes{.location = file, .size = 0}); }

  std::unique_ptr<client::Client> create_reader(const SimulatedNode& node) {
    return cluster.create_client(cluster.add_client_machine(CredentialRole::read_only),
                                 {.preferred_node = node.get_descriptor().name});
  }

  // A new client has cached no chunk.
  Status verify_file(const SimulatedNode& node, Txid txid) {
    const auto reader = create_reader(node);
    const BufferChain data =
        QFS_TRY(simulation.run_task(reader->read_file({}, file, 0, kFileSize, txid)));
    EXPECT_TRUE(flatten_chain(data) == generate_content(0, kFileSize));
    return {};
  }

  Result<QueryResponse> query_node(const SimulatedNode& node, Query query, Txid txid) {
    return simulation.run_task(
        cluster.call_node(node, QueryRequest{.query = std::move(query), .view_txid = txid}));
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation};
  const std::unique_ptr<client::Client> writer =
      cluster.create_client(cluster.add_client_machine(), {});
  const Location file{.path = "file"};
};

TEST_F(Pins, EveryNodeAnswersAtEachRecentTxid) {
  std::map<Txid, std::set<std::string>> listings;
  std::set<std::string> names;
  for (int index = 0; index < 60; ++index) {
    const std::string name = std::to_string(simulation.get_random().draw_index(10));
    const bool is_removal = names.erase(name) > 0;
    if (!is_removal) names.insert(name);
    const Txid txid = is_removal ? run_mutation(operation::Unlink{{.path = name}})
                                 : run_mutation(operation::Create{{.path = name}, S_IFREG | 0644});
    listings[txid] = names;
    simulation.run_for(30ms);
  }
  for (const SimulatedNode* node : cluster.get_nodes()) {
    for (const auto& [txid, expected_names] : std::views::reverse(listings)) {
      const QueryResponse response = query_node(*node, query::ListDirectory{}, txid).value();
      std::set<std::string> actual_names;
      for (const DirectoryEntry& entry : std::get<DirectoryPage>(*response.answer).entries) {
        actual_names.insert(entry.name);
      }
      EXPECT_EQ(response.txid, txid);
      EXPECT_EQ(actual_names, expected_names);
    }
  }
}

TEST_F(Pins, ViewInUseKeepsItsChunksUntilItsAgeLimit) {
  const SimulatedNode& slave = *cluster.get_nodes()[5];
  ASSERT_EQ(slave.get_descriptor().role, NodeRole::slave);
  const Txid txid = create_file();
  simulation.run_for(2s);
  truncate_file();
  const auto use_view_for = [&](Duration duration) {
    for (; duration > 0s && query_node(slave, query::GetAttributes{}, txid); duration -= 2s) {
      simulation.run_for(2s);
    }
  };
  use_view_for(2min);
  EXPECT_TRUE(verify_file(slave, txid));
  EXPECT_TRUE(query_node(*cluster.get_masters()[0], query::GetAttributes{}, txid)
                  .has_error(ErrorCode::txid_not_covered));
  use_view_for(9min);
  EXPECT_TRUE(verify_file(slave, txid).has_error(ErrorCode::txid_not_covered));
}

TEST_F(Pins, UnusedViewEndsAndItsChunksAreReleased) {
  const Txid txid = create_file();
  truncate_file();
  ASSERT_TRUE(verify_file(*cluster.get_nodes().back(), txid));
  simulation.run_for(60s);
  for (const SimulatedNode* node : cluster.get_nodes()) {
    EXPECT_TRUE(
        query_node(*node, query::GetAttributes{}, txid).has_error(ErrorCode::txid_not_covered));
    if (node->get_descriptor().role == NodeRole::cache) continue;
    uint64_t size = 0;
    for (const auto& [path, contents] : node->get_machine().get_disk().save_image()) {
      if (path.starts_with("chunks/")) size += contents.get_allocated_size();
    }
    EXPECT_LT(size, kFileSize / 2);
  }
}

TEST_F(Pins, TreePinOfAReadOnlyClientSurvivesARestartOfEveryNode) {
  create_file();
  const auto reader = create_reader(*cluster.get_nodes().back());
  const auto pin = simulation.run_task(client::TreePin::acquire(*reader)).take_value();
  EXPECT_TRUE(pin->is_replicated());
  truncate_file();
  simulation.run_for(3min);
  for (SimulatedNode* node : cluster.get_nodes()) node->get_machine().crash_process();
  ASSERT_TRUE(cluster.wait_for_convergence());
  for (const SimulatedNode* node : cluster.get_nodes()) {
    EXPECT_TRUE(verify_file(*node, pin->get_txid()));
  }
  simulation.run_task(pin->release());
  EXPECT_TRUE(simulation.run_task(writer->query({}, query::ListSnapshots{true}))->empty());
}

TEST_F(Pins, TreePinWithoutAQuorumLastsOnItsNodeAfterTheQuorumReturns) {
  create_file();
  ASSERT_TRUE(cluster.wait_for_convergence());
  for (SimulatedNode* master : cluster.get_masters()) master->get_machine().crash_process();
  const SimulatedNode& slave = *cluster.get_nodes()[5];
  const auto reader = create_reader(slave);
  const auto pin = simulation.run_task(client::TreePin::acquire(*reader)).take_value();
  EXPECT_FALSE(pin->is_replicated());
  ASSERT_TRUE(cluster.wait_for_convergence());
  truncate_file();
  simulation.run_for(1min);
  EXPECT_TRUE(verify_file(slave, pin->get_txid()));
}

}  // namespace
}  // namespace quorumfs
