// Sends requests to a simulated master, slave and cache, none of which may stop.
#include "chunk/chunk_codec.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/requests.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

struct Step {
  AnyRequest request;
  uint8_t node_index = 0;
};

class RequestSender {
 public:
  RequestSender() {
    QFS_ASSERT(cluster_.wait_for_convergence());
    const MutateRequest open{.operation = operation::OpenSession{"fuzzer"}};
    session_ = send_request(cluster_.get_admin_machine(), 0, open).value().session->session;
  }

  // A request that an admin may not send comes from a master.
  void run_step(Step step) {
    auto* mutation = std::get_if<MutateRequest>(&step.request);
    if (mutation != nullptr && mutation->id.session == SessionId()) mutation->id.session = session_;
    const auto send_with_role = [&](const auto& request) {
      const auto response = send_request(cluster_.get_admin_machine(), step.node_index, request);
      if (response.has_error(ErrorCode::unauthorized)) {
        std::ignore = send_request(peer_, step.node_index, request);
      }
    };
    std::visit(send_with_role, step.request);
    for (const SimulatedNode* node : cluster_.get_nodes()) {
      const std::optional<Error> error = node->get_machine().take_abort_error();
      QFS_ASSERT(!error.has_value(), "{}", *error);
    }
  }

 private:
  template <typename Request>
  Result<typename Request::Response> send_request(SimulatedMachine& sender, size_t node_index,
                                                  const Request& request) {
    const SimulatedNode& node = *cluster_.get_nodes()[node_index % cluster_.get_nodes().size()];
    RpcChannel channel(sender, sender.get_network(), node.get_descriptor(), TrafficClass::control);
    return simulation_.run_task(channel.call(request, 50ms));
  }

  Simulation simulation_;
  SimulatedCluster cluster_{simulation_, {.master_count = 1, .cache_count = 1}};
  SimulatedMachine& peer_ = cluster_.add_client_machine(CredentialRole::master);
  SessionId session_{};
};

void run_steps(const std::vector<Step>& steps) {
  RequestSender sender;
  for (const Step& step : steps) sender.run_step(step);
}

std::vector<Step> make_client_steps() {
  std::vector<Step> steps;
  for (const Operation& operation : list_example_operations()) {
    const size_t data_size = std::holds_alternative<operation::Write>(operation) ? 5000 : 0;
    steps.push_back({MutateRequest{{.sequence = steps.size() + 1},
                                   {},
                                   operation,
                                   chunk::encode_chunk(std::string(data_size, 'a'))}});
  }
  for (const Query& query : list_example_queries()) steps.push_back({QueryRequest{{}, query}, 2});
  return steps;
}

std::vector<Step> make_peer_steps(uint8_t node_index) {
  using namespace replication;
  const Buffer encoded = chunk::encode_chunk("data");
  ChunkReference chunk = chunk::describe_chunk(encoded.view()).value();
  chunk.id.segment = SegmentId{UINT64_MAX};
  std::vector<Step> steps{
      {StoreChunkRequest{chunk, encoded}},
      {ReadChunkRequest{{chunk, 0, 4}}},
      {ReadSmallChunksRequest{{chunk, chunk}}},
      {FetchChunkRequest{chunk, true}},
      {FetchChunkBatchRequest{{chunk}}},
      {PollFeedRequest{1, 1ms, true}},
      {FillRequest{"key", 1, StaleRange{{"a", "z"}, 1}}},
      {PinRootRequest{}},
      {DiffRequest{.root_txid = 3}},
      {SplitRangeRequest{.root_txid = 3}},
      {FetchRangeRequest{{.range = {"a", "z"}, .txid = 3}}},
      {WaitForRecallsRequest{}},
      {ScrubRequest{}},
      {RemoveMasterRequest{"master-2"}},
      {AddMasterRequest{{NodeId{9}, "master-9", NodeRole::master, "master-9:7000"}}}};
  for (Step& step : steps) step.node_index = node_index;
  return steps;
}

}  // namespace

FuzzTarget create_fuzz_target() {
  return make_fuzz_target(
      run_steps, {make_client_steps(), make_peer_steps(0), make_peer_steps(1), make_peer_steps(2)});
}

}  // namespace quorumfs
