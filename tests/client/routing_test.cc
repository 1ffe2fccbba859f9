#include "client/scripted_cluster.h"

namespace quorumfs::client {
namespace {

class RoutingTest : public ScriptedCluster {
 public:
  Duration measure_mutation() {
    const MonotonicTime start_time = simulation.get_time();
    EXPECT_TRUE(run_task(unlink_file()));
    return simulation.get_time() - start_time;
  }

  size_t count_requests() const {
    size_t request_count = 0;
    for (const Node& node : nodes) request_count += node.request_count;
    return request_count;
  }

  void set_master_refusal(std::optional<ErrorCode> refusal) {
    for (size_t index = 0; index < 5; ++index) nodes[index].refusal = refusal;
  }
};

TEST_F(RoutingTest, SendsOneCopyToThePreferredNode) {
  options.preferred_node = "master-3";
  start_client();
  for (int index = 0; index < 100; ++index) measure_mutation();
  EXPECT_EQ(nodes[2].request_count, 100);
  EXPECT_EQ(count_requests(), 100);
  EXPECT_EQ(mutations.back().id.sequence_floor, mutations.back().id.sequence);
}

TEST_F(RoutingTest, RejectsAnUnknownPreferredNode) {
  options.preferred_node = "master-9";
  EXPECT_TRUE(Client::create(client_machine, client_machine.get_network(), options)
                  .has_error(ErrorCode::invalid_argument));
}

TEST_F(RoutingTest, FailsOverAtOnceFromAKilledMaster) {
  start_client();
  kill_node(0);
  EXPECT_LT(measure_mutation(), 3ms);
}

TEST_F(RoutingTest, FailsOverBeyondTheHedgeBudgetFromAnyTwoStoppedMasters) {
  for (size_t second = 1; second < 5; ++second) {
    start_client();
    for (const size_t index : {size_t{0}, second}) nodes[index].machine->set_paused(true);
    std::deque<BackgroundCall<Result<MutationResult>>> calls;
    for (int index = 0; index < 200; ++index) calls.emplace_back(unlink_file());
    simulation.run_for(60ms);
    for (auto& call : calls) ASSERT_TRUE(call.get_result() && *call.get_result());
    EXPECT_LT(measure_mutation(), 1ms);
    for (const size_t index : {size_t{0}, second}) nodes[index].machine->set_paused(false);
  }
}

TEST_F(RoutingTest, SpreadsManyConcurrentRequestsOverTheSurvivingMasters) {
  start_client();
  for (Node& node : nodes) node.delay = 2ms;
  for (const size_t index : {0, 1}) kill_node(index);
  for (int round = 0; round < 2; ++round) {
    for (Node& node : nodes) node.request_count = 0;
    std::deque<BackgroundCall<Result<MutationResult>>> calls;
    for (int index = 0; index < 300; ++index) calls.emplace_back(unlink_file());
    simulation.run_for(20ms);
  }
  for (const size_t index : {2, 3, 4}) EXPECT_EQ(nodes[index].request_count, 100);
}

TEST_F(RoutingTest, DetectsAMasterThatStopsBetweenAResponseAndAProbe) {
  // The first probe leaves after 5 ms, and one of these responses crosses it.
  for (Duration delay = 4500us; delay < 5500us; delay += 20us) {
    start_client();
    simulation.run_for(100ms);
    for (Node& node : nodes) node.delay = 1s;
    nodes[0].delay = delay;
    const BackgroundCall answered_call(unlink_file());
    simulation.run_for(1ms);
    nodes[0].delay = 1s;
    const BackgroundCall unanswered_call(unlink_file());
    simulation.run_for(4ms);
    nodes[0].machine->set_paused(true);
    simulation.run_for(60ms);
    for (Node& node : nodes) node.delay = {};
    EXPECT_LT(measure_mutation(), 1ms);
    nodes[0].machine->set_paused(false);
  }
}

TEST_F(RoutingTest, ReturnsToThePreferredNode) {
  start_client();
  nodes[0].machine->set_paused(true);
  for (int index = 0; index < 100; ++index) measure_mutation();
  nodes[0].machine->set_paused(false);
  simulation.run_for(1500ms);
  nodes[0].request_count = 0;
  measure_mutation();
  EXPECT_EQ(nodes[0].request_count, 1);
}

TEST_F(RoutingTest, DemotesAMasterThatAnswersOnlyProbes) {
  start_client();
  nodes[0].delay = 1s;
  for (int index = 0; index < 3; ++index) EXPECT_LT(measure_mutation(), 10ms);
  EXPECT_LT(measure_mutation(), 1ms);
}

TEST_F(RoutingTest, AddsFewCopiesWhenEveryMasterIsSlow) {
  start_client();
  for (Node& node : nodes) node.delay = 500ms;
  std::deque<BackgroundCall<Result<MutationResult>>> calls;
  for (int index = 0; index < 1000; ++index) calls.emplace_back(unlink_file());
  simulation.run_for(600ms);
  for (auto& call : calls) ASSERT_TRUE(call.get_result() && *call.get_result());
  EXPECT_LE(count_requests(), 1030);
}

TEST_F(RoutingTest, SendsNoProbeForARequestOfTheUsualLatency) {
  start_client();
  for (Node& node : nodes) node.delay = 15ms;
  const uint64_t frame_count = client_machine.get_network().get_sent_frame_count();
  for (int index = 0; index < 100; ++index) {
    measure_mutation();
    simulation.run_for(100ms);
  }
  EXPECT_LT(client_machine.get_network().get_sent_frame_count() - frame_count, 130);
}

TEST_F(RoutingTest, SendsFewProbesDuringALongWait) {
  start_client();
  for (Node& node : nodes) node.delay = 1500ms;
  const uint64_t frame_count = nodes[0].machine->get_network().get_sent_frame_count();
  measure_mutation();
  EXPECT_LT(nodes[0].machine->get_network().get_sent_frame_count() - frame_count, 12);
}

TEST_F(RoutingTest, BacksOffWhileOverloaded) {
  start_client();
  set_master_refusal(ErrorCode::overloaded);
  simulation.schedule_event(1s, [&] { set_master_refusal(std::nullopt); });
  EXPECT_LT(measure_mutation(), 1300ms);
  EXPECT_LT(count_requests(), 40);
}

TEST_F(RoutingTest, RetriesOnlyAFewOfManyCallsThatWereRefusedAsOverloaded) {
  start_client();
  set_master_refusal(ErrorCode::overloaded);
  std::deque<BackgroundCall<Result<MutationResult>>> calls;
  for (int index = 0; index < 1000; ++index) calls.emplace_back(unlink_file());
  simulation.run_for(1s);
  EXPECT_LT(count_requests(), 1200);
  set_master_refusal(std::nullopt);
  simulation.run_for(500ms);
  for (auto& call : calls) ASSERT_TRUE(call.get_result() && *call.get_result());
}

TEST_F(RoutingTest, FailsAllCallsAfterTheTimeoutIfEachIsRefusedAsOverloaded) {
  start_client();
  set_master_refusal(ErrorCode::overloaded);
  std::deque<BackgroundCall<Result<MutationResult>>> calls;
  for (int index = 0; index < 1000; ++index) calls.emplace_back(unlink_file());
  simulation.run_for(options.timeout + 500ms);
  for (auto& call : calls) {
    ASSERT_TRUE(call.get_result() && call.get_result()->has_error(ErrorCode::no_quorum));
  }
}

TEST_F(RoutingTest, DoesNotTimeOutWhileACongestedNodeAnswersOtherCalls) {
  for (const bool is_congested : {false, true}) {
    for (Node& node : nodes) node.is_congested = is_congested;
    start_client();
    query_delay = 2 * options.timeout;
    BackgroundCall slow_call(stat_root());
    simulation.run_for(options.timeout / 2);  // Its hedges are slow too.
    query_delay = 10ms;
    while (!slow_call.get_result()) ASSERT_TRUE(run_task(stat_root()));
    EXPECT_EQ(slow_call.get_result()->has_value(), is_congested);
  }
}

TEST_F(RoutingTest, OpensOneSessionWhenCommitsAreSlow) {
  for (Node& node : nodes) node.delay = 50ms;
  start_client();
  simulation.run_for(1s);
  EXPECT_EQ(session_count, 1);
}

TEST_F(RoutingTest, StartsWithTwoMastersDown) {
  kill_node(0);
  nodes[1].machine->set_paused(true);
  start_client();
  EXPECT_LT(measure_mutation(), 50ms);
}

TEST_F(RoutingTest, LearnsOfMastersThatAreNotConfigured) {
  options.nodes.resize(1);
  start_client();
  kill_node(0);
  EXPECT_LT(measure_mutation(), 5ms);
}

TEST_F(RoutingTest, LearnsOfANewMasterFromItsNextMutation) {
  start_client();
  ASSERT_TRUE(run_task(unlink_file()));
  simulation.run_for(10ms);
  add_node("master-6", NodeRole::master);
  ASSERT_TRUE(run_task(unlink_file()));
  simulation.run_for(10ms);
  for (const size_t index : {0, 1, 2, 3, 4}) kill_node(index);
  EXPECT_TRUE(run_task(unlink_file()));
}

TEST_F(RoutingTest, ReportsNoQuorumIfEveryCopyWasRefused) {
  start_client();
  for (const size_t index : {0, 1, 2}) kill_node(index);
  simulation.run_for(10ms);
  set_master_refusal(ErrorCode::no_quorum);
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::no_quorum));
  EXPECT_TRUE(run_task(stat_root()).has_error(ErrorCode::timeout));
}

TEST_F(RoutingTest, ReportsAnUnknownOutcomeIfOneCopyWasNotAnswered) {
  start_client();
  nodes[0].machine->set_paused(true);
  set_master_refusal(ErrorCode::no_quorum);
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::timeout));
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::no_quorum));
}

TEST_F(RoutingTest, ReturnsAStoredVersionMismatchIfOneCopyWasNotAnswered) {
  start_client();
  nodes[0].machine->set_paused(true);
  set_master_refusal(ErrorCode::version_mismatch);
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::version_mismatch));
}

TEST_F(RoutingTest, DoesNotCountItsOwnPauseTowardTheTimeout) {
  start_client();
  set_master_refusal(ErrorCode::retry);
  BackgroundCall call(unlink_file());
  simulation.run_for(10ms);
  client_machine.set_paused(true);
  simulation.run_for(5s);
  set_master_refusal(std::nullopt);
  client_machine.set_paused(false);
  simulation.run_for(200ms);
  EXPECT_TRUE(call.get_result() && *call.get_result());
}

TEST_F(RoutingTest, ReadsWithACredentialThatCannotOpenASession) {
  set_master_refusal(ErrorCode::unauthorized);
  start_client();
  set_master_refusal(std::nullopt);
  EXPECT_TRUE(run_task(client->read_file(*open_file(), 0, 1)));
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::read_only));
}

TEST_F(RoutingTest, LaggingClientReadsWithoutAQuorum) {
  options.preferred_node = "cache-1";
  set_master_refusal(ErrorCode::no_quorum);
  set_contents("text");
  start_client();
  EXPECT_EQ(flatten_chain(run_task(client->read_file(*open_file(), 0, 9)).value()).view(), "text");
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::read_only));
}

TEST_F(RoutingTest, LaggingViewNeverGoesBackward) {
  options.preferred_node = "cache-1";
  txid = 100;
  nodes[5].frozen_txid = 50;
  nodes[6].frozen_txid = 40;
  start_client();
  EXPECT_EQ(run_task(client->send_query({})).value().txid, 50);
  kill_node(5);
  EXPECT_EQ(run_task(client->send_query({})).value().txid, 100);
}

TEST_F(RoutingTest, WritableLaggingClientReadsItsWrites) {
  options.preferred_node = "cache-1";
  options.is_writable = true;
  nodes[5].frozen_txid = txid;
  start_client();
  const Txid write_txid = run_task(unlink_file()).value().txid;
  EXPECT_GE(run_task(client->send_query({})).value().txid, write_txid);
}

TEST_F(RoutingTest, WritableLaggingClientSeesTheCauseOfAnError) {
  options.preferred_node = "cache-1";
  options.is_writable = true;
  for (const ErrorCode code : {ErrorCode::access_denied, ErrorCode::not_permitted,
                               ErrorCode::no_attribute, ErrorCode::already_exists}) {
    start_client();
    nodes[5].frozen_txid = run_task(unlink_file()).value().txid;
    unlink_error = code;
    EXPECT_TRUE(run_task(unlink_file()).has_error(code));
    EXPECT_GT(run_task(client->send_query({})).value().txid, nodes[5].frozen_txid);
    unlink_error.reset();
  }
}

TEST_F(RoutingTest, ListingRestartsIfItsViewIsLost) {
  start_client();
  query_delay = 2ms;
  simulation.schedule_event(1ms, [&] { txid = 77; });
  const auto entries = run_task(client->list_directory({}, {})).value();
  ASSERT_EQ(entries.size(), 3);
  for (const DirectoryEntry& entry : entries) EXPECT_EQ(entry.name, "77");
}

}  // namespace
}  // namespace quorumfs::client
