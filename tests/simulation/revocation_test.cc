#include <gtest/gtest.h>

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

}  // namespace
}  // namespace quorumfs
