#include "base/log.h"
#include "base/print.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "cli/deployment/authority.h"
#include "cli/deployment/bootstrap_token.h"
#include "cli/deployment/listen_address.h"
#include "cli/deployment/node_config.h"
#include "cli/http/status_server.h"
#include "io/descriptor_table.h"
#include "io/local_disk.h"
#include "io/mapped_counter.h"
#include "io/termination_signal.h"
#include "io/tls_network.h"
#include "node/start_node.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kShutdownTimeout = 3s;

struct ServeOptions {
  std::string config_path;
  bool is_verbose = false;
  bool lists_directories = false;
};

// A stalled or full disk must not keep the process running.
Task<> stop_node(Runtime& runtime, std::unique_ptr<node::Node> node) {
  Notifier shutdown_finished;
  const auto shut_down = [&]() -> Task<> {
    co_await node->shut_down();
    shutdown_finished.notify_all();
  };
  TaskScope tasks;
  tasks.spawn(shut_down());
  if (!co_await runtime.wait_for(shutdown_finished, kShutdownTimeout)) {
    QFS_LOG(warning, "stopping without a final checkpoint: timeout_seconds={}",
            to_seconds(kShutdownTimeout));
  }
}

Task<Status> run_node(EventLoop& loop, node::Environment environment, const NodeConfig& config,
                      const BootstrapToken& token) {
  Network& network = environment.network;
  std::unique_ptr<node::Node> node;
  StatusServer status_server(loop, network, config.options.nodes, [&] {
    return node ? node->get_status() : NodeStatus{config.options.self, NodeState::catching_up};
  });
  QFS_CO_TRY(status_server.listen(config.http_address));

  node = QFS_CO_TRY(co_await node::start_node(environment, config.options));
  // This blocks the loop on purpose: the node must acknowledge nothing while the token exists.
  if (config.options.bootstraps) QFS_CO_TRY(token.remove_file());
  QFS_LOG(info, "started: node={} version={} address={} http_address={}", config.options.self.name,
          QUORUMFS_VERSION, config.options.listen_address, config.http_address);

  TerminationSignal termination(loop);
  co_await termination.wait();
  QFS_LOG(info, "stopping");
  co_await stop_node(loop, std::move(node));
  co_return {};
}

Status serve_node(const ServeOptions& options) {
  NodeConfig config = QFS_TRY(load_node_config(options.config_path));
  if (options.lists_directories) {
    print_to(stdout, "{}\n{}\n", config.data_directory, config.log_directory);
    return {};
  }
  const BootstrapToken token(std::filesystem::absolute(options.config_path));
  config.options.bootstraps = QFS_TRY(token.check_file(config.options.nodes));
  const Credential credential = QFS_TRY(load_credential(config.credential_directory));
  const CertificateInfo certificate = QFS_TRY(inspect_credential(credential));
  if (certificate.identity.name != config.options.self.name) {
    return make_error(ErrorCode::unauthorized, "the credential in {} belongs to {}, not to {}",
                      config.credential_directory, certificate.identity.name,
                      config.options.self.name);
  }

  reserve_descriptors();
  start_stderr_logging(options.is_verbose ? LogLevel::debug : LogLevel::info);
  if (node::NodeOptions& node = config.options; node.listen_address == node.self.address) {
    node.listen_address = choose_listen_address(node.self, node.nodes);
    if (node.listen_address != node.self.address) {
      QFS_LOG(info, "listening on all interfaces, because {} resolves to loopback on this machine",
              node.self.address);
    }
  }
  EventLoop loop;
  const auto network = QFS_TRY(create_tls_network(loop, credential));
  const std::shared_ptr<Disk> data_disk = QFS_TRY(open_local_disk(loop, config.data_directory));
  std::shared_ptr<Disk> log_disk = data_disk;
  if (config.log_directory != config.data_directory) {
    log_disk = QFS_TRY(open_local_disk(loop, config.log_directory));
  }
  const auto counter =
      QFS_TRY(open_node_counter(config.runtime_directory, config.options.self.name));
  return loop.run_task(
      run_node(loop, {loop, *network, *data_disk, *log_disk, *counter}, config, token));
}

}  // namespace

void add_serve_command(CLI::App& program) {
  auto [parser, options] =
      add_command(program, "serve", "Run one master, slave or cache until SIGTERM", serve_node);
  parser.add_option("--config", options.config_path, "A node.toml that init wrote")
      ->type_name("FILE")
      ->required();
  parser.add_flag("--verbose", options.is_verbose, "Log debug messages too");
  parser.add_flag("--list-directories", options.lists_directories,
                  "Print the data directory and the log directory, and exit");
}

}  // namespace quorumfs::cli
