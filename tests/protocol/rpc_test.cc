#include <gtest/gtest.h>

#include "protocol/rpc_channel.h"
#include "protocol/rpc_server.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

struct EchoRequest {
  static constexpr MessageType kType{1};
  using Response = std::string;

  std::string text;
  Duration delay{};
};

struct MasterOnlyRequest {
  static constexpr MessageType kType{2};
  using Response = EmptyResponse;
};

struct MalformedEchoRequest {
  static constexpr MessageType kType = EchoRequest::kType;
  using Response = std::string;

  uint64_t text_size = 1000;
};

class Rpc : public testing::Test {
 public:
  Rpc() { start_server(); }

  void start_server() {
    server = std::make_unique<RpcServer>(server_machine, server_machine.get_network());
    server->add_request_handler<EchoRequest>(
        kAllRoles,
        [this](const PeerIdentity& peer, EchoRequest request) -> Task<Result<std::string>> {
          ++handled_count;
          co_await server_machine.sleep_for(request.delay);
          co_return peer.name + ":" + request.text;
        });
    server->add_request_handler<MasterOnlyRequest>(
        kMasterRoles,
        [this](const PeerIdentity&, MasterOnlyRequest) -> Task<Result<EmptyResponse>> {
          ++handled_count;
          co_return {};
        });
    ASSERT_TRUE(server->listen("server:1"));
  }

  template <typename Request>
  Result<typename Request::Response> call_server(const Request& request) {
    return simulation.run_task(channel->call(request, 1s));
  }

  std::unique_ptr<RpcChannel> create_channel(std::string name) {
    return std::make_unique<RpcChannel>(
        client_machine, client_machine.get_network(),
        NodeDescriptor{.name = std::move(name), .address = "server:1"}, TrafficClass::control);
  }

  Simulation simulation;
  SimulatedMachine& server_machine = simulation.add_machine({"server", CredentialRole::master});
  SimulatedMachine& client_machine = simulation.add_machine({"client", CredentialRole::read_write});
  int handled_count = 0;
  std::unique_ptr<RpcServer> server;
  std::unique_ptr<RpcChannel> channel = create_channel("server");
};

TEST_F(Rpc, ReturnsResponseAndPeerIdentity) {
  EXPECT_EQ(call_server(EchoRequest{"hello"}).value(), "client:hello");
}

TEST_F(Rpc, RefusesRequestOutsideRole) {
  EXPECT_TRUE(call_server(MasterOnlyRequest{}).has_error(ErrorCode::unauthorized));
  EXPECT_EQ(handled_count, 0);
}

TEST_F(Rpc, SendsNothingToServerWithAnotherName) {
  channel = create_channel("other-server");
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::unauthorized));
  EXPECT_EQ(handled_count, 0);
}

TEST_F(Rpc, UnreachableRequestNeverRuns) {
  simulation.isolate_machines({&server_machine});
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::unreachable));
  simulation.unblock_all_links();
  simulation.run_for(10s);
  EXPECT_EQ(handled_count, 0);
}

TEST_F(Rpc, ReportsTimeoutForSentRequest) {
  EXPECT_TRUE(call_server(EchoRequest{.delay = 2s}).has_error(ErrorCode::timeout));
  EXPECT_EQ(handled_count, 1);
}

TEST_F(Rpc, ReconnectsAfterPowerLoss) {
  ASSERT_TRUE(call_server(EchoRequest{}));
  server_machine.lose_power();
  start_server();
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::disconnected));
  simulation.run_for(1s);
  EXPECT_TRUE(call_server(EchoRequest{}));
}

TEST_F(Rpc, ClosesConnectionOnMalformedRequest) {
  EXPECT_TRUE(call_server(MalformedEchoRequest{}).has_error(ErrorCode::disconnected));
  EXPECT_EQ(handled_count, 0);
}

TEST_F(Rpc, DestroyingChannelFailsCallInProgress) {
  simulation.schedule_event(100ms, [this] { channel.reset(); });
  EXPECT_TRUE(call_server(EchoRequest{.delay = 2s}).has_error(ErrorCode::disconnected));
}

TEST(RpcFrame, RefusesPeerWithoutCommonVersion) {
  const VersionRange newer{kWireVersions.maximum + 1, kWireVersions.maximum + 2};
  EXPECT_TRUE(check_peer_versions(encode_to_buffer(newer)).has_error(ErrorCode::version_mismatch));
  EXPECT_TRUE(check_peer_versions(encode_to_buffer(VersionRange{1, newer.maximum})));
}

}  // namespace
}  // namespace quorumfs
