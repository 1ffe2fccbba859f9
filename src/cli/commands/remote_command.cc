#include "cli/commands/remote_command.h"

#include "base/text.h"
#include "io/tls_network.h"

namespace quorumfs::cli {

Task<Status> print_text(client::Client& client, std::string text) {
  co_return co_await client.get_runtime().offload([text = std::move(text)]() -> Status {
    if (std::fputs(text.c_str(), stdout) >= 0 && std::fflush(stdout) == 0) return {};
    return make_system_error(errno, "write to stdout");
  });
}

Task<Result<NodeDescriptor>> wait_for_sequencer(AdminClient& admin) {
  constexpr Duration kElectionTimeout = 10s;
  constexpr Duration kPollInterval = 200ms;
  Runtime& runtime = admin.get_runtime();
  const MonotonicTime deadline = runtime.get_time() + kElectionTimeout;
  while (runtime.get_time() < deadline) {
    const ClusterStatus cluster = co_await admin.fetch_cluster_status();
    for (const NodeStatus& status : cluster.nodes) {
      if (status.is_sequencer && status.state == NodeState::serving) co_return status.node;
    }
    co_await runtime.sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::no_quorum,
                       "the command needs a majority of the masters; see quorumfs status");
}

Task<Status> require_current_view(client::Client& client) {
  if (client.is_lagging()) QFS_CO_TRY(co_await client.wait_for_newest_txid());
  co_return {};
}

Error add_path_to_error(const Error& error, std::string_view path) {
  return make_error(error.code, "{}: {}", escape_bytes(path), error);
}

Result<std::unique_ptr<Network>> create_client_network(EventLoop& loop,
                                                       const client::ClientConfig& config) {
  return create_tls_network(loop, QFS_TRY(load_credential(config.credential_directory)));
}

Status run_remote_task(const std::string& config_path,
                       const std::function<Task<Status>(AdminClient&)>& create_task) {
  const client::ClientConfig config = QFS_TRY(client::load_client_config(config_path));
  EventLoop loop;
  const auto network = QFS_TRY(create_client_network(loop, config));
  std::vector<std::string> addresses;
  std::ranges::transform(config.options.nodes, std::back_inserter(addresses),
                         &NodeDescriptor::address);
  loop.run_task(resolve_addresses(*network, std::move(addresses)));
  AdminClient admin(loop, *network, config.options.nodes);
  return loop.run_task(create_task(admin));
}

Status run_client_task(EventLoop& loop, client::ClientConfig config,
                       const std::function<Task<Status>(client::Client&)>& create_task) {
  config.options.is_writable = true;
  config.options.uses_leases = false;
  const auto network = QFS_TRY(create_client_network(loop, config));
  const auto client = QFS_TRY(client::Client::create(loop, *network, config.options));
  Status status = loop.run_task(create_task(*client));
  loop.run_task(client->close_session());
  return status;
}

Status run_remote_task(const std::string& config_path,
                       const std::function<Task<Status>(client::Client&)>& create_task) {
  EventLoop loop;
  return run_client_task(loop, QFS_TRY(client::load_client_config(config_path)), create_task);
}

}  // namespace quorumfs::cli
