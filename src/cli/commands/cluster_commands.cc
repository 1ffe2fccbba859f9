#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/print.h"
#include "base/text.h"
#include "cli/admin/status_report.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/local/local_cluster.h"
#include "client/client_config.h"
#include "protocol/enum_names.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kStartTimeout = 10min;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kProgressInterval = 5s;
// A process that was just killed holds its lock until the kernel has released its memory.
constexpr Duration kExitGracePeriod = 2s;

struct ClusterOptions {
  std::string directory;
  std::string node_name;
  std::string role_name;
  bool prints_json = false;
  LocalClusterOptions new_cluster;
  const CLI::App* parser = nullptr;  // Of `cluster up`.
};

// Starts each process once, also one that was still exiting when this began.
Task<Status> start_until_serving(AdminClient& admin, const LocalCluster& cluster) {
  Runtime& runtime = admin.get_runtime();
  const MonotonicTime deadline = runtime.get_time() + kStartTimeout;
  MonotonicTime next_report_time = runtime.get_time() + kProgressInterval;
  std::set<std::string> started_names;
  while (runtime.get_time() < deadline) {
    for (const std::string& name : cluster.list_node_names()) {
      const NodeProcess process = QFS_CO_TRY(cluster.find_process(name));
      if (process.find_pid()) continue;
      if (!started_names.insert(name).second) {
        co_return make_error(ErrorCode::io_error, "{} exited. The last line of {} is:\n{}", name,
                             process.get_log_path().native(), process.read_last_log_line());
      }
      QFS_CO_TRY(process.start());
    }
    co_await runtime.sleep_for(kPollInterval);
    // This leaves out masters that are not members, which never serve.
    std::vector<NodeStatus> pending = (co_await admin.fetch_cluster_status()).nodes;
    std::erase_if(pending, [](const NodeStatus& node) { return node.state == NodeState::serving; });
    if (pending.empty()) co_return {};
    if (runtime.get_time() < next_report_time) continue;
    next_report_time += kProgressInterval;
    for (const NodeStatus& status : pending) {
      print_to(stderr, "Waiting for {}: {}\n", status.node.name, status.state_reason);
    }
  }
  co_return make_error(ErrorCode::timeout, "some nodes are running but not serving after {}",
                       format_duration(kStartTimeout));
}

Task<Status> print_statuses(AdminClient& admin, const LocalCluster& cluster, bool prints_json) {
  const std::vector<NodeStatus> statuses = co_await admin.fetch_statuses();
  Json nodes = convert_statuses_to_json(statuses);
  std::vector<TableRow> rows = build_status_table(statuses);
  rows.front().insert(rows.front().end(), {"PID", "STATUS PAGE"});
  for (size_t index = 0; index < statuses.size(); ++index) {
    const std::string& name = statuses[index].node.name;
    const NodeConfig config = QFS_CO_TRY(cluster.load_config(name));
    const std::optional<pid_t> pid = QFS_CO_TRY(cluster.find_process(name)).find_pid();
    nodes[index].update({{"pid", pid ? Json(*pid) : Json()},
                         {"data_directory", config.data_directory},
                         {"runtime_directory", config.runtime_directory},
                         {"http_address", config.http_address}});
    rows[index + 1].push_back(pid ? std::to_string(*pid) : "-");
    rows[index + 1].push_back("http://" + config.http_address);
  }
  if (prints_json) {
    print_json({{"nodes", nodes}});
  } else {
    print_table(rows);
  }
  co_return {};
}

std::string to_option_name(std::string_view key) {
  std::string name = fmt::format("--{}", key);
  std::ranges::replace(name, '_', '-');
  return name;
}

// An existing cluster keeps its settings, so an option with another value must not pass silently.
template <typename T>
Status check_settings(std::span<const NodeSetting<T>> settings, const ClusterOptions& options,
                      const NodeConfig& config) {
  for (const NodeSetting<T>& setting : settings) {
    const std::string name = to_option_name(setting.key);
    if (options.parser->count(name) == 0 ||
        options.new_cluster.node_options.*setting.member == config.options.*setting.member) {
      continue;
    }
    return make_error(ErrorCode::invalid_argument,
                      "{} differs from the existing cluster: set {} in each node.toml instead",
                      name, setting.key);
  }
  return {};
}

Status start_cluster(const ClusterOptions& options) {
  const auto cluster =
      QFS_TRY(LocalCluster::open_or_create(options.directory, options.new_cluster));
  const NodeConfig config = QFS_TRY(cluster.load_config(cluster.list_node_names().front()));
  QFS_TRY(check_settings<uint64_t>(kSizeSettings, options, config));
  QFS_TRY(check_settings<Duration>(kDurationSettings, options, config));
  QFS_TRY(run_remote_task(cluster.get_client_config_path(),
                          [&](AdminClient& admin) { return start_until_serving(admin, cluster); }));
  print_to(stdout, "All nodes are serving. Client configuration: {}\n",
           cluster.get_client_config_path());
  return {};
}

Status stop_cluster(const ClusterOptions& options) {
  return stop_processes(QFS_TRY(LocalCluster::open(options.directory)).list_processes());
}

Status report_status(const ClusterOptions& options) {
  const auto cluster = QFS_TRY(LocalCluster::open(options.directory));
  return run_remote_task(cluster.get_client_config_path(), [&](AdminClient& admin) {
    return print_statuses(admin, cluster, options.prints_json);
  });
}

Result<NodeProcess> find_process(const ClusterOptions& options) {
  return QFS_TRY(LocalCluster::open(options.directory)).find_process(options.node_name);
}

Status start_node(const ClusterOptions& options) {
  const NodeProcess process = QFS_TRY(find_process(options));
  if (process.wait_for_exit(kExitGracePeriod)) return process.start();
  print_to(stdout, "{} is already running.\n", options.node_name);
  return {};
}

Status stop_node(const ClusterOptions& options) {
  const NodeProcess process = QFS_TRY(find_process(options));
  return stop_processes({&process, 1});
}

Status print_pid(const ClusterOptions& options) {
  const std::optional<pid_t> pid = QFS_TRY(find_process(options)).find_pid();
  if (!pid) return make_error(ErrorCode::not_found, "{} is not running", options.node_name);
  print_to(stdout, "{}\n", *pid);
  return {};
}

Status add_node(const ClusterOptions& options) {
  const NodeRole role = QFS_TRY(parse_node_role(options.role_name));
  auto cluster = QFS_TRY(LocalCluster::open(options.directory));
  const std::string name = QFS_TRY(cluster.add_node(role));
  print_to(stdout, "{}\n", name);
  return QFS_TRY(cluster.find_process(name)).start();
}

void add_creation_options(CLI::App& parser, LocalClusterOptions& options) {
  parser.add_option("--masters", options.master_count, "Number of masters")
      ->check(CLI::Range(size_t{1}, LocalCluster::kMaxNodeCount))
      ->capture_default_str();
  parser.add_option("--slaves", options.slave_count, "Number of slaves")->capture_default_str();
  parser.add_option("--caches", options.cache_count, "Number of caches")->capture_default_str();
  node::NodeOptions& node = options.node_options;
  for (const auto& [key, member, minimum, description] : kSizeSettings) {
    add_size_option(parser, to_option_name(key), node.*member, description, minimum);
  }
  for (const auto& [key, member, minimum, description] : kDurationSettings) {
    add_duration_option(parser, to_option_name(key), node.*member, description, minimum);
  }
  add_duration_option(parser, "--client-timeout", options.client_timeout,
                      "Time after which a request fails", client::kMinTimeout);
  parser.footer("All options but --dir apply only when the cluster is created.");
}

}  // namespace

void add_cluster_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "cluster", "Run a cluster on this machine");
  const auto add_subcommand = [&](const char* name, const char* description, auto run) {
    const Command<ClusterOptions> command = add_command(group, name, description, run);
    command.parser.add_option("--dir", command.options.directory, "The cluster's directory")
        ->type_name("DIR")
        ->required();
    return command;
  };
  const auto up = add_subcommand("up", "Start all nodes and wait until they serve", start_cluster);
  add_creation_options(up.parser, up.options.new_cluster);
  up.options.parser = &up.parser;
  add_subcommand("down", "Stop all nodes and keep their data", stop_cluster);
  const auto status = add_subcommand("status", "Show each node and its process", report_status);
  status.parser.add_flag("--json", status.options.prints_json, "Print JSON");
  for (auto [parser, options] : {add_subcommand("start", "Start one node", start_node),
                                 add_subcommand("stop", "Stop one node", stop_node),
                                 add_subcommand("pid", "Print a node's process ID", print_pid)}) {
    parser.add_option("NODE", options.node_name, "A name such as master-1")->required();
  }
  const auto add = add_subcommand("add", "Start one more node and print its name", add_node);
  add.parser.add_option("ROLE", add.options.role_name, "master, slave or cache")->required();
  add.parser.footer("A new master votes only after quorumfs node add.");
}

}  // namespace quorumfs::cli
