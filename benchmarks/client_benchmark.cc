// The cost of the request path alone: the client library, RPC and TLS, against a node that answers
// at once. The CPU column is the client's thread, and server_seconds is the node's.
#include <benchmark/benchmark.h>

#include "client/client.h"
#include "io/posix_time.h"
#include "io/tls_network.h"
#include "protocol/rpc_server.h"
#include "support/loopback_address.h"

namespace quorumfs::client {
namespace {

template <typename Request>
void add_constant_handler(RpcServer& server, typename Request::Response response) {
  server.add_request_handler<Request>(
      kAllRoles,
      [response](const PeerIdentity&, Request) -> Task<Result<typename Request::Response>> {
        co_return response;
      });
}

class ConstantNode {
 public:
  ConstantNode(const Credential& credential, const std::string& address)
      : thread_([this, credential, address] { serve_requests(credential, address); }) {
    is_listening_.wait(false);
  }
  ~ConstantNode() { loop_.stop(); }

  double get_cpu_seconds() {
    clockid_t clock{};
    pthread_getcpuclockid(thread_.native_handle(), &clock);
    return to_seconds(read_clock(clock));
  }

 private:
  void serve_requests(const Credential& credential, const std::string& address) {
    const auto network = create_tls_network(loop_, credential).value();
    RpcServer server(loop_, *network);
    add_constant_handler<GetTopologyRequest>(server, {});
    add_constant_handler<QueryRequest>(server, {1, QueryAnswer(Attributes{})});
    add_constant_handler<MutateRequest>(server, {.session = SessionGrant{SessionId{1}, 1h}});
    QFS_ASSERT(server.listen(address).has_value());
    is_listening_ = true;
    is_listening_.notify_one();
    loop_.run();
  }

  EventLoop loop_;
  std::atomic<bool> is_listening_ = false;
  std::jthread thread_;
};

Task<> send_requests(benchmark::State& state, Client& client, bool mutates, bool& is_running) {
  const Location location{.path = "project/assets/characters/hero/texture.dat"};
  while ((is_running = is_running && state.KeepRunning())) {
    if (mutates) {
      (co_await client.mutate({}, operation::Unlink{location})).value();
    } else {
      (co_await client.query({}, query::GetAttributes{location})).value();
    }
  }
}

// Argument: requests in flight.
void measure_requests(benchmark::State& state, bool mutates) {
  const Credential credential = issue_credential(create_authority("benchmark", 1h).value(),
                                                 {"node", CredentialRole::master}, 1h)
                                    .value();
  const LoopbackAddress address;
  ConstantNode node(credential, address.to_string());
  EventLoop loop;
  const auto network = create_tls_network(loop, credential).value();
  const ClientOptions options{.nodes = {{NodeId{1}, "node", NodeRole::master, address.to_string()}},
                              .uses_leases = false};
  const auto client = Client::create(loop, *network, options).value();
  QFS_ASSERT(loop.run_task(client->connect()).has_value());

  const double start_seconds = node.get_cpu_seconds();
  bool is_running = true;
  TaskScope senders;
  for (int index = 0; index < state.range(0); ++index) {
    senders.spawn(send_requests(state, *client, mutates, is_running));
  }
  loop.run_task(senders.join_all());
  state.counters["server_seconds"] = {node.get_cpu_seconds() - start_seconds,
                                      benchmark::Counter::kAvgIterations};
}
BENCHMARK_CAPTURE(measure_requests, query, false)->Arg(64)->Arg(1024);
BENCHMARK_CAPTURE(measure_requests, mutation, true)->Arg(64)->Arg(1024);

}  // namespace
}  // namespace quorumfs::client

BENCHMARK_MAIN();
