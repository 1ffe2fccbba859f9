#include "base/print.h"
#include "base/text.h"
#include "cli/admin/cluster_health.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "protocol/enum_names.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kRetryInterval = 200ms;
// How long the command waits for a master that was just started.
constexpr Duration kStartupTimeout = 10s;

struct NodeCommandOptions {
  std::string config_path;
  std::string node_name;
};

bool is_retryable(const Error& error) {
  switch (error.code) {
    case ErrorCode::unreachable:
    case ErrorCode::disconnected:
    case ErrorCode::timeout:
    case ErrorCode::no_quorum:
    case ErrorCode::unavailable:
    case ErrorCode::overloaded:
    case ErrorCode::retry:
    case ErrorCode::busy:
      return true;
    default:
      return false;
  }
}

Task<Status> wait_until_reachable(AdminClient& admin, const NodeDescriptor& node) {
  Runtime& runtime = admin.get_runtime();
  const MonotonicTime deadline = runtime.get_time() + kStartupTimeout;
  while (true) {
    const auto status = co_await admin.get_channel(node).call(GetStatusRequest{}, kAttemptTimeout);
    if (status) co_return {};
    if (runtime.get_time() >= deadline) co_return status.error();
    co_await runtime.sleep_for(kRetryInterval);
  }
}

// Has no time limit, because the change completes only after file data has been copied.
template <typename Request>
Task<Status> change_membership(AdminClient& admin, Request request) {
  Runtime& runtime = admin.get_runtime();
  const MonotonicTime start_time = runtime.get_time();
  MonotonicTime next_report_time = start_time + kAttemptTimeout;
  while (true) {
    const NodeDescriptor sequencer = QFS_CO_TRY(co_await wait_for_sequencer(admin));
    const Result<EmptyResponse> response =
        co_await admin.get_channel(sequencer).call(request, kAttemptTimeout);
    if (response) co_return {};
    if (!is_retryable(response.error())) co_return response.error();
    if (runtime.get_time() >= next_report_time) {
      next_report_time += kAttemptTimeout;
      print_to(stderr, "In progress after {}: {}\n",
               format_duration(runtime.get_time() - start_time), response.error());
      const ClusterHealth health = assess_health(co_await admin.fetch_cluster_status());
      for (const std::string& problem : health.problems) print_to(stderr, "  - {}\n", problem);
    }
    co_await runtime.sleep_for(kRetryInterval);
  }
}

Result<NodeDescriptor> find_master(const AdminClient& admin, std::string_view name) {
  NodeDescriptor node = QFS_TRY(admin.find_node(name));
  if (node.role == NodeRole::master) return node;
  return make_error(ErrorCode::invalid_argument,
                    "{} is a {}, which is not a voting member: only start or stop its process",
                    node.name, to_string(node.role));
}

Task<Status> add_master(AdminClient& admin, const NodeCommandOptions& options) {
  const NodeDescriptor master = QFS_CO_TRY(find_master(admin, options.node_name));
  // A member that does not run would raise the majority and contribute nothing to it.
  QFS_CO_TRY(co_await wait_until_reachable(admin, master));
  QFS_CO_TRY(co_await change_membership(admin, AddMasterRequest{master}));
  print_to(stdout, "{} is a member.\n", master.name);
  co_return {};
}

Task<Status> remove_master(AdminClient& admin, const NodeCommandOptions& options) {
  if (!admin.find_node(options.node_name)) co_await admin.fetch_cluster_status();
  const NodeDescriptor master = QFS_CO_TRY(find_master(admin, options.node_name));
  QFS_CO_TRY(co_await change_membership(admin, RemoveMasterRequest{master.name}));
  print_to(stdout, "{} is no longer a member.\n", master.name);
  co_return {};
}

Task<Status> trust_disk(AdminClient& admin, const NodeCommandOptions& options) {
  if (!admin.find_node(options.node_name)) co_await admin.fetch_cluster_status();
  const NodeDescriptor master = QFS_CO_TRY(find_master(admin, options.node_name));
  QFS_CO_TRY(co_await admin.get_channel(master).call(TrustDiskRequest{}, kAttemptTimeout));
  print_to(stdout, "The disk of {} counts as verified.\n", master.name);
  co_return {};
}

}  // namespace

void add_node_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "node", "Change the set of masters");
  for (auto [parser, options] : {
           add_remote_command(group, "add", "Make a running master a voting member", add_master),
           add_remote_command(group, "remove", "Remove a master, running or not", remove_master),
           add_remote_command(group, "trust-disk",
                              "State that a master's disk was not restored from an older copy",
                              trust_disk),
       }) {
    parser.add_option("NODE", options.node_name, "The name of the master")->required();
  }
}

}  // namespace quorumfs::cli
