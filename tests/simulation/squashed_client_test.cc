// A client whose credential does not allow root sends requests that the library never would.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "simulation/simulated_cluster.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

class SquashedClientTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    const operation::Create create{{.path = "secret"}, S_IFREG | 0600};
    const Buffer data = Buffer::copy_from(make_random_bytes(256 * kKiB));
    secret.base = simulation.run_task(admin->mutate({}, create, data)).value().attributes->inode;
    ASSERT_TRUE(cluster.wait_for_convergence());
  }

  template <typename Request>
  Result<typename Request::Response> call_node(const SimulatedNode& node, const Request& request) {
    RpcChannel channel(machine, machine.get_network(), node.get_descriptor(),
                       TrafficClass::control);
    return simulation.run_task(channel.call(request, 20s));
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation, {.master_count = 3, .slave_count = 1, .cache_count = 1}};
  SimulatedMachine& machine = cluster.add_client_machine(CredentialRole::read_write);
  std::unique_ptr<client::Client> admin = cluster.create_client(cluster.add_client_machine(), {});
  Location secret;
};

TEST_F(SquashedClientTest, NoNodeBelievesThatItHasOpenedAPrivateFile) {
  const QueryRequest request{
      .caller = {.capabilities = Capabilities{UINT32_MAX}, .is_checked_by_host = true},
      .query = query::ReadFile{.location = secret, .size = 1, .is_open = true}};
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const QueryResponse response = call_node(*node, request).value();
    EXPECT_TRUE(response.answer.has_error(ErrorCode::access_denied)) << node->get_descriptor().name;
    EXPECT_FALSE(response.is_root_allowed);
  }
  const auto client = cluster.create_client(machine, {});
  const operation::Write write{.location = secret, .is_open = true};
  EXPECT_TRUE(simulation.run_task(client->mutate({}, write, Buffer::copy_from("data")))
                  .has_error(ErrorCode::access_denied));
}

TEST_F(SquashedClientTest, NoNodeServesAChunkOrRevealsItsChecksumWithoutTheChecksum) {
  const query::ReadFile read{.location = secret, .size = 1};
  const ChunkRange range = simulation.run_task(admin->query({}, read)).value().extents.at(0).range;
  ChunkRange guess = range;
  guess.chunk.checksum = 0;
  for (const SimulatedNode* node : cluster.get_nodes()) {
    ASSERT_TRUE(call_node(*node, ReadChunkRequest{range}));
    const Result<ChunkSlice> slice = call_node(*node, ReadChunkRequest{guess});
    ASSERT_FALSE(slice) << node->get_descriptor().name;
    EXPECT_THAT(slice.error().message,
                testing::Not(testing::HasSubstr(fmt::format("{:x}", range.chunk.checksum))));
  }
}

TEST_F(SquashedClientTest, CannotWatchTheRecallsOfAnotherCredential) {
  const SimulatedNode& master = *cluster.find_sequencer();
  const MutateRequest open{.operation = operation::OpenSession{"other"}};
  const SessionId session =
      simulation.run_task(cluster.call_node(master, open)).value().session->session;
  EXPECT_TRUE(call_node(master, WaitForRecallsRequest{session}).has_error(ErrorCode::unauthorized));
}

}  // namespace
}  // namespace quorumfs
