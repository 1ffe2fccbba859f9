#include <gtest/gtest.h>
#include <sys/stat.h>

#include "replication/feed/feed_messages.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

// The requests arrive faster than any timer of the node runs.
TEST(Revocation, ReturningNodeNeverAnswersARevokedCredential) {
  Simulation simulation;
  SimulatedCluster cluster(simulation);
  ASSERT_TRUE(cluster.wait_for_convergence());
  constexpr uint64_t kSerialNumber = 1234;
  SimulatedMachine& machine = simulation.add_machine(
      {.name = "artist", .role = CredentialRole::read_write, .serial_number = kSerialNumber});
  const auto admin = cluster.create_client(cluster.add_client_machine(), {});
  const std::vector<SimulatedNode*>& nodes = cluster.get_nodes();
  const std::vector<SimulatedNode*> absent_nodes{nodes[0], nodes[5], nodes[6]};
  const auto send_query = [&](const SimulatedNode& node) {
    RpcChannel channel(machine, machine.get_network(), node.get_descriptor(),
                       TrafficClass::control);
    return simulation.run_task(channel.call(QueryRequest{.query = query::GetAttributes{}}, 5s));
  };
  for (SimulatedNode* node : absent_nodes) {
    ASSERT_TRUE(send_query(*node));
    node->get_machine().crash_process();
  }
  ASSERT_TRUE(
      simulation.run_task(admin->mutate({}, operation::RevokeCredentials{{kSerialNumber}})));
  simulation.run_for(5s);

  for (SimulatedNode* node : absent_nodes) {
    node->start_process();
    while (true) {
      const Result<QueryResponse> response = send_query(*node);
      ASSERT_FALSE(response) << node->get_descriptor().name;
      if (response.has_error(ErrorCode::unauthorized)) break;
      simulation.run_for(1ms);
    }
  }
}

// The nodes cannot catch up, because they reach no other node.
TEST(Revocation, NodeThatHasNotCaughtUpSendsNoChunkAndNoFeed) {
  Simulation simulation;
  SimulatedCluster cluster(simulation);
  ASSERT_TRUE(cluster.wait_for_convergence());
  SimulatedMachine& machine =
      simulation.add_machine({.name = "operator", .role = CredentialRole::admin});
  const auto admin = cluster.create_client(cluster.add_client_machine(), {});
  const Location file{.path = "file"};
  ASSERT_TRUE(simulation.run_task(admin->mutate({}, operation::Create{file, S_IFREG | 0644},
                                                Buffer::copy_from(std::string(8 * kKiB, 'x')))));
  const auto contents = simulation.run_task(admin->query({}, query::ReadFile{file, 0, kMiB}));
  const ReadChunkRequest read{contents.value().extents.at(0).range};
  const replication::PollFeedRequest poll{.after_txid = admin->get_observed_txid()};
  const auto call_node = [&](const SimulatedNode& node, const auto& request) {
    RpcChannel channel(machine, machine.get_network(), node.get_descriptor(),
                       TrafficClass::control);
    return simulation.run_task(channel.call(request, 5s));
  };
  simulation.run_for(1min);  // Each node takes a checkpoint.

  const std::vector<SimulatedNode*>& nodes = cluster.get_nodes();
  for (SimulatedNode* node : nodes) {
    ASSERT_TRUE(call_node(*node, read));
    ASSERT_TRUE(call_node(*node, poll));
  }
  for (SimulatedNode* node : nodes) node->get_machine().crash_process();
  for (SimulatedNode* node : {nodes[0], nodes[5]}) {
    node->start_process();
    simulation.run_for(1s);
    EXPECT_TRUE(call_node(*node, read).has_error(ErrorCode::unavailable));
    EXPECT_FALSE(call_node(*node, poll));
    EXPECT_TRUE(call_node(*node, ReadChunkRequest{read.range, /*is_offline=*/true}));
  }
}

}  // namespace
}  // namespace quorumfs
