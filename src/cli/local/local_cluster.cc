#include "cli/local/local_cluster.h"

#include <algorithm>

#include "base/text.h"
#include "cli/deployment/text_file.h"
#include "cli/local/port_allocator.h"
#include "protocol/enum_names.h"

namespace quorumfs::cli {
namespace {

constexpr char kClusterConfigName[] = "cluster.toml";
constexpr size_t kRackCount = 3;

}  // namespace

Result<LocalCluster> LocalCluster::open(const std::filesystem::path& directory) {
  if (!has_file(directory / kClusterConfigName)) {
    return make_error(ErrorCode::not_found, "{} holds no cluster: create one with cluster up",
                      escape_bytes(directory.native()));
  }
  ClusterConfig config = QFS_TRY(load_cluster_config(directory / kClusterConfigName));
  return LocalCluster(std::filesystem::absolute(directory), std::move(config));
}

Result<LocalCluster> LocalCluster::open_or_create(const std::filesystem::path& directory,
                                                  const LocalClusterOptions& options) {
  if (has_file(directory / kClusterConfigName)) return open(directory);
  LocalCluster cluster(directory, {.client_timeout = options.client_timeout});
  const std::string host = choose_loopback_host();
  for (const auto& [role, count] : {std::pair(NodeRole::master, options.master_count),
                                    std::pair(NodeRole::slave, options.slave_count),
                                    std::pair(NodeRole::cache, options.cache_count)}) {
    for (size_t index = 0; index < count; ++index) {
      QFS_TRY(cluster.append_node(role, host, options.node_options));
    }
  }
  QFS_TRY(cluster.write_files());
  return open(directory);
}

Result<std::string> LocalCluster::add_node(NodeRole role) {
  const node::NodeOptions first = config_.nodes.front().options;
  QFS_TRY(append_node(role, QFS_TRY(parse_address(first.self.address)).host, first));
  QFS_TRY(write_files());
  return config_.nodes.back().options.self.name;
}

Status LocalCluster::append_node(NodeRole role, const std::string& host,
                                 node::NodeOptions options) {
  std::vector<NodeConfig>& nodes = config_.nodes;
  if (nodes.size() == kMaxNodeCount) {
    return make_error(ErrorCode::invalid_argument, "a local cluster has at most {} nodes",
                      kMaxNodeCount);
  }
  uint16_t previous_port = 0;
  if (!nodes.empty()) previous_port = QFS_TRY(parse_address(nodes.back().http_address)).port;
  const uint16_t port = QFS_TRY(find_free_port(host, previous_port));
  const uint16_t http_port = QFS_TRY(find_free_port(host, port));
  const size_t index = std::ranges::count_if(
      nodes, [role](const NodeConfig& node) { return node.options.self.role == role; });
  const std::string name = fmt::format("{}-{}", to_string(role), index + 1);
  options.self = {.name = name,
                  .role = role,
                  .address = fmt::format("{}:{}", host, port),
                  .rack = fmt::format("rack-{}", index % kRackCount + 1)};
  nodes.push_back({.options = std::move(options),
                   .data_directory = "data",
                   .runtime_directory = fmt::format("/dev/shm/quorumfs-{}/{}", host, name),
                   .http_address = fmt::format("{}:{}", host, http_port)});
  return {};
}

// cluster.toml is written last, because its presence marks the directory as complete.
Status LocalCluster::write_files() const {
  const std::vector<NodeDescriptor> nodes = QFS_TRY(Deployment(directory_).write_files(config_));
  const std::string credential_directory = Deployment("").get_credential_directory(kAdminIdentity);
  QFS_TRY(
      write_text_file(get_client_config_path(),
                      format_client_config(credential_directory, config_.client_timeout, nodes)));
  return write_text_file(directory_ / kClusterConfigName, format_cluster_config(config_));
}

std::vector<std::string> LocalCluster::list_node_names() const {
  std::vector<std::string> names;
  names.reserve(config_.nodes.size());
  for (const NodeConfig& node : config_.nodes) names.push_back(node.options.self.name);
  return names;
}

std::vector<NodeProcess> LocalCluster::list_processes() const {
  std::vector<NodeProcess> processes;
  for (const std::string& name : list_node_names()) processes.push_back(*find_process(name));
  return processes;
}

Result<NodeProcess> LocalCluster::find_process(const std::string& node_name) const {
  const std::vector<std::string> names = list_node_names();
  if (std::ranges::count(names, node_name) == 0) {
    return make_error(ErrorCode::not_found, R"(no node is named "{}": expected one of {})",
                      escape_bytes(node_name), fmt::join(names, ", "));
  }
  return NodeProcess(Deployment(directory_).get_node_config_path(node_name));
}

Result<NodeConfig> LocalCluster::load_config(const std::string& node_name) const {
  return load_node_config(Deployment(directory_).get_node_config_path(node_name));
}

}  // namespace quorumfs::cli
