#include <map>

#include "base/print.h"
#include "base/text.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "cli/deployment/deployment.h"
#include "cli/output.h"
#include "consensus/log_limits.h"

namespace quorumfs::cli {
namespace {

struct InitOptions {
  std::string config_path;
  std::string output_directory;
  bool skips_rack_check = false;
};

Status check_master_count(const ClusterConfig& cluster) {
  const auto count = static_cast<size_t>(
      std::ranges::count(cluster.nodes, NodeRole::master,
                         [](const NodeConfig& node) { return node.options.self.role; }));
  if (count <= consensus::kMaxMemberCount) return {};
  return make_error(ErrorCode::invalid_argument, "{} masters exceed the limit of {}", count,
                    consensus::kMaxMemberCount);
}

// The masters outside each rack must form a majority.
Status check_racks(const ClusterConfig& cluster) {
  std::map<std::string, size_t> master_counts;
  size_t total_count = 0;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.options.self.role != NodeRole::master) continue;
    ++master_counts[node.options.self.rack];
    ++total_count;
  }
  for (const auto& [rack, count] : master_counts) {
    if (total_count - count > total_count / 2) continue;
    return make_error(ErrorCode::invalid_argument,
                      R"(rack "{}" holds {} of {} masters, so its loss would stop the cluster: )"
                      "spread the masters over three or more racks, or pass --skip-rack-check",
                      escape_bytes(rack), count, total_count);
  }
  return {};
}

Status initialize_deployment(const InitOptions& options) {
  const ClusterConfig cluster = QFS_TRY(load_cluster_config(options.config_path));
  QFS_TRY(check_master_count(cluster));
  if (!options.skips_rack_check) QFS_TRY(check_racks(cluster));
  const Deployment deployment(options.output_directory);
  const std::vector<NodeDescriptor> nodes = QFS_TRY(deployment.write_files(cluster));
  std::vector<TableRow> rows = {{"NODE", "ADDRESS", "CONFIGURATION"}};
  for (const NodeDescriptor& node : nodes) {
    rows.push_back({node.name, node.address, deployment.get_node_config_path(node.name)});
  }
  print_table(rows);
  print_to(
      stdout,
      "\nCopy each directory in nodes/ to its machine, and give each client one from clients/.\n"
      "Once the cluster runs, delete any remaining nodes/*/bootstrap-token.\n"
      "Keep authority/ secret and backed up: it issues all credentials.\n");
  return {};
}

}  // namespace

void add_init_command(CLI::App& program) {
  auto [parser, options] =
      add_command(program, "init", "Create the credentials and configurations of a cluster",
                  initialize_deployment);
  parser.add_option("--config", options.config_path, "The cluster.toml")
      ->type_name("FILE")
      ->required();
  parser
      .add_option("--output-directory", options.output_directory,
                  "An empty directory, or the output of an earlier run to update")
      ->type_name("DIR")
      ->required();
  parser.add_flag("--skip-rack-check", options.skips_rack_check,
                  "Accept a layout that does not survive the loss of a rack");
}

}  // namespace quorumfs::cli
