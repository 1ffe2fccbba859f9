// A client whose credential does not allow root sends requests that the library never would.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "protocol/subscription_messages.h"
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

TEST_F(SquashedClientTest, NoBatchAndNoUpdateRevealsPrivateNamesOrData) {
  const auto create = [&](Location location, uint32_t mode) {
    const operation::Create operation{std::move(location), mode};
    return simulation.run_task(admin->mutate({}, operation)).value();
  };
  const MutationResult closed = create({.path = "closed"}, S_IFDIR | 0711);
  const InodeId directory = closed.attributes->inode;
  create({directory, "hidden"}, S_IFREG | 0644);
  const InodeId unsearchable = create({.path = "unsearchable"}, S_IFDIR | 0744).attributes->inode;
  create({unsearchable, "name"}, S_IFREG | 0644);
  ASSERT_TRUE(cluster.wait_for_convergence());

  const QueryRequest request{.query = query::FetchInodes{.directories = {{kRootInode}, {directory}},
                                                         .files = {secret.base},
                                                         .is_recursive = true,
                                                         .includes_data = true,
                                                         .checks_caller = false}};
  const UpdateSubscriptionRequest watch{
      .subscription = 1,
      .sequence = 1,
      .added = {{directory, compute_fingerprint(closed.attributes), closed.txid}}};
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const auto inodes =
        client::take_answer<std::vector<FetchedInode>>(call_node(*node, request)).value();
    EXPECT_EQ(inodes.size(), 6);  // The two that it names, the root, and the root's children.
    for (const FetchedInode& inode : inodes) {
      const InodeId id = inode.attributes.inode;
      EXPECT_EQ(inode.entries.has_value(), id == kRootInode || id == unsearchable);
      EXPECT_TRUE(inode.extents.empty());
    }
    EXPECT_FALSE(call_node(*node, watch).value().changes.at(0).changed_entries);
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
