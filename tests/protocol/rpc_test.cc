#include <gmock/gmock.h>

#include "io/process_identity.h"
#include "protocol/health/node_link.h"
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

struct CountRequest {
  static constexpr MessageType kType{3};
  using PartialResponse = int;
  using Response = int;

  int count = 0;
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
  ProcessIdentity& server_identity = server_machine.get_network().get_process_identity();
  ProcessIdentity& client_identity = client_machine.get_network().get_process_identity();
  int handled_count = 0;
  std::unique_ptr<RpcServer> server;
  std::unique_ptr<RpcChannel> channel = create_channel("server");
};

TEST_F(Rpc, ReturnsResponseAndPeerIdentity) {
  EXPECT_EQ(call_server(EchoRequest{"hello"}).value(), "client:hello");
}

TEST_F(Rpc, DeliversPartialResponsesInOrderBeforeTheResponse) {
  server->add_request_handler<CountRequest>(
      kAllRoles,
      [](const PeerIdentity&, CountRequest request,
         RpcServer::PartialResponder<CountRequest> responder) -> Task<Result<int>> {
        for (int value = 0; value < request.count; ++value) responder.send_response(value);
        co_return request.count;
      });
  std::vector<int> values;
  const auto append_value = [&](int value) { values.push_back(value); };
  EXPECT_EQ(simulation.run_task(channel->call(CountRequest{3}, 1s, append_value)).value(), 3);
  EXPECT_THAT(values, testing::ElementsAre(0, 1, 2));
  EXPECT_EQ(call_server(CountRequest{2}).value(), 2);
}

TEST_F(Rpc, HandshakeOfAnotherChannelEndsTheBackOff) {
  server.reset();
  for (int count = 0; count < 8; ++count) {  // Raises the back-off to its maximum.
    simulation.run_for(1s);
    ASSERT_FALSE(call_server(EchoRequest{}));
  }
  start_server();
  simulation.run_for(20ms);
  ASSERT_FALSE(call_server(EchoRequest{}));

  ASSERT_TRUE(simulation.run_task(create_channel("server")->call(EchoRequest{}, 1s)));

  EXPECT_TRUE(call_server(EchoRequest{}));
}

TEST_F(Rpc, EndOfASilenceRevealsTheDeadBulkConnectionsOfARebootedNode) {
  const PeerPolicy policy;
  NodeLink link(client_machine, client_machine.get_network(), channel->get_node(), policy);
  RpcChannel& bulk = link.select_bulk_channel().rpc;
  ASSERT_TRUE(simulation.run_task(bulk.call(EchoRequest{}, 1s)));
  simulation.isolate_machines({&server_machine});
  server_machine.lose_power();
  server.reset();
  link.mark_silent(client_machine.get_time(), Error{ErrorCode::timeout});
  simulation.run_for(1s);
  simulation.unblock_all_links();
  start_server();
  simulation.run_for(1s);
  ASSERT_TRUE(bulk.is_connected());

  link.record_response(client_machine.get_time());
  simulation.run_for(10ms);

  EXPECT_FALSE(bulk.is_connected());
}

TEST_F(Rpc, RefusesRequestOutsideRole) {
  EXPECT_TRUE(call_server(MasterOnlyRequest{}).has_error(ErrorCode::unauthorized));
  EXPECT_EQ(handled_count, 0);
}

TEST_F(Rpc, SendsNothingToServerWithAnotherName) {
  channel = create_channel("other-server");
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::unreachable));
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

TEST_F(Rpc, RefusesPeerWithoutCommonVersionAndSaysWhatToDo) {
  const auto check_versions = [&](VersionRange versions) {
    return check_peer_versions(server_machine, server_machine.get_network(),
                               {"master-2", CredentialRole::master}, encode_to_buffer(versions));
  };
  const VersionRange newer{kWireVersions.maximum + 1, kWireVersions.maximum + 2};
  EXPECT_TRUE(check_versions({1, newer.maximum}));
  EXPECT_TRUE(check_versions(newer).has_error(ErrorCode::version_mismatch));
  EXPECT_TRUE(check_versions({1, 1}).has_error(ErrorCode::version_mismatch));
  EXPECT_THAT(server_identity.list_refusals(simulation.get_time()),
              testing::ElementsAre(testing::ContainsRegex("master-2.*older.*upgrade finalize")));
}

TEST_F(Rpc, RunsNoRequestFromAnotherVolume) {
  ASSERT_TRUE(server_identity.bind_volume(draw_new_volume_id(simulation.get_random())));
  ASSERT_TRUE(client_identity.bind_volume(draw_new_volume_id(simulation.get_random())));
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::volume_mismatch));
  EXPECT_EQ(handled_count, 0);
}

TEST_F(Rpc, ClientAdoptsOnlyAVolumeThatAQuorumServes) {
  ASSERT_TRUE(server_identity.bind_volume(draw_new_volume_id(simulation.get_random())));
  ASSERT_TRUE(call_server(EchoRequest{}));
  EXPECT_EQ(client_identity.get_volume(), kNoVolume);
  server_identity.confirm_volume();
  ASSERT_TRUE(call_server(EchoRequest{}));
  EXPECT_EQ(client_identity.get_volume(), server_identity.get_volume());
}

TEST_F(Rpc, UnnamedVolumeMatchesAnUpgradedOneButNoNewOne) {
  ASSERT_TRUE(client_identity.bind_volume(kUnnamedVolume));
  ASSERT_TRUE(server_identity.bind_volume(draw_new_volume_id(simulation.get_random())));
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::volume_mismatch));
  server_identity.reset();
  ASSERT_TRUE(server_identity.bind_volume(draw_upgraded_volume_id(simulation.get_random())));
  EXPECT_TRUE(call_server(EchoRequest{}));
}

class RpcHistory : public Rpc {
 public:
  // The client sees txid 50 of the term that starts at txid 40.
  RpcHistory() {
    restart_server({{10, 1}, {40, 2}}, 50);
    EXPECT_TRUE(call_server(EchoRequest{}));
    EXPECT_EQ(client_identity.get_history().get_position().txid, 50);
    handled_count = 0;
  }

  void restart_server(std::vector<TermStart> term_starts, Txid txid) {
    channel = create_channel("server");
    server_identity.set_own_incarnation(0);
    server_identity.get_history().load_tree_history(std::move(term_starts), txid);
  }
};

TEST_F(RpcHistory, RunsNoRequestFromAnotherHistory) {
  const std::vector<std::vector<TermStart>> histories{{{10, 1}},
                                                      {{10, 1}, {20, 3}},
                                                      {{10, 1}, {40, 3}},
                                                      {{10, 1}, {40, 2}, {50, 3}},
                                                      {{10, 1}, {60, 3}}};
  for (const std::vector<TermStart>& term_starts : histories) {
    restart_server(term_starts, 70);
    EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::volume_mismatch));
    EXPECT_TRUE(call_server(PingRequest{}));
  }
  EXPECT_EQ(handled_count, 0);
  EXPECT_EQ(client_identity.get_history().get_position().txid, 50);
}

TEST_F(RpcHistory, MasterRunsNoMutationBeforeItReachesTheTermOfTheClient) {
  restart_server({{10, 1}}, 39);
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::unavailable));
  server_identity.get_history().load_tree_history({{10, 1}, {40, 2}}, 40);
  EXPECT_TRUE(call_server(EchoRequest{}));
}

TEST_F(RpcHistory, ClientFollowsLaterTermsOfItsHistory) {
  restart_server({{10, 1}, {40, 2}, {51, 3}, {60, 4}}, 70);
  EXPECT_TRUE(call_server(EchoRequest{}));
  EXPECT_EQ(client_identity.get_history().get_position().term_start, (TermStart{60, 4}));
}

TEST_F(Rpc, MasterRefusesTheResponseOfAnEarlierIncarnation) {
  client_identity.set_own_incarnation(0);
  client_identity.set_member_incarnations({{"server", 5}});
  server_identity.set_own_incarnation(4);
  EXPECT_TRUE(call_server(EchoRequest{}).has_error(ErrorCode::superseded));
  server_identity.set_own_incarnation(5);
  EXPECT_TRUE(call_server(EchoRequest{}));
}

}  // namespace
}  // namespace quorumfs
