#include "cli/deployment/node_config.h"

#include <algorithm>
#include <sstream>

#include "base/text.h"
#include "client/client_config.h"
#include "client/config/node_list.h"
#include "protocol/enum_names.h"

namespace quorumfs::cli {
namespace {

using client::ConfigFile;
using client::ConfigTable;

// The default HTTP port is this far above the node's port.
constexpr int kHttpPortOffset = 1000;

constexpr std::pair<std::string_view, std::string NodeConfig::*> kDirectorySettings[] = {
    {"credential_directory", &NodeConfig::credential_directory},
    {"data_directory", &NodeConfig::data_directory},
    {"log_directory", &NodeConfig::log_directory},
    {"runtime_directory", &NodeConfig::runtime_directory},
};

// Returns `config` with the settings of `table` applied.
NodeConfig read_settings(const ConfigTable& table, std::span<const NodeDescriptor> nodes,
                         NodeConfig config) {
  node::NodeOptions& options = config.options;
  for (const auto& [key, member] : kDirectorySettings) {
    config.*member = table.find_string(key).value_or(config.*member);
  }
  for (const auto& [key, member, minimum, description] : kSizeSettings) {
    options.*member = table.find_size(key, minimum).value_or(options.*member);
  }
  for (const auto& [key, member, minimum, description] : kDurationSettings) {
    options.*member = table.find_duration(key, minimum).value_or(options.*member);
  }
  options.listen_address = table.find_address("listen_address").value_or(options.listen_address);
  config.http_address = table.find_address("http_address").value_or(config.http_address);
  if (const auto upstreams = table.find_strings("upstreams")) {
    options.upstreams = *upstreams;
    for (const std::string& name : *upstreams) {
      if (std::ranges::count(nodes, name, &NodeDescriptor::name) == 0) {
        table.add_error("upstreams", fmt::format(R"(no node is named "{}")", escape_bytes(name)));
      }
    }
  }
  return config;
}

void check_default_http_port(const ConfigTable& table, const NodeDescriptor& node,
                             const NodeConfig& config) {
  const auto address = parse_address(node.address);
  if (!config.http_address.empty() || !address || address->port + kHttpPortOffset <= UINT16_MAX)
    return;
  table.add_error("http_address", fmt::format("required, because its default port {} exceeds {}",
                                              address->port + kHttpPortOffset, UINT16_MAX));
}

NodeConfig apply_defaults(const ConfigFile& file, NodeConfig config) {
  const auto set_default = [](std::string& value, const std::string& default_value) {
    if (value.empty()) value = default_value;
  };
  const NodeDescriptor& self = config.options.self;
  const int port = parse_address(self.address)->port;
  set_default(config.options.listen_address, self.address);
  set_default(config.http_address, fmt::format("127.0.0.1:{}", port + kHttpPortOffset));
  set_default(config.credential_directory, "credential");
  set_default(config.data_directory, "/var/lib/quorumfs/" + self.name);
  set_default(config.log_directory, config.data_directory);
  set_default(config.runtime_directory, "/run/quorumfs/" + self.name);
  for (const auto& [key, member] : kDirectorySettings) {
    config.*member = file.resolve_path(config.*member);
  }
  return config;
}

std::string quote_string(std::string_view value) {
  const toml::value<std::string> node(value);
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::none);
  return text.str();
}

std::string format_setting(std::string_view key, std::string_view value) {
  return value.empty() ? "" : fmt::format("{} = {}\n", key, quote_string(value));
}

std::string format_setting(std::string_view key, uint64_t size) {
  const bool is_exact = parse_size(format_size(size)).value_or(0) == size;
  return format_setting(key, is_exact ? format_size(size) : fmt::format("{} B", size));
}

std::string format_setting(std::string_view key, Duration duration) {
  const bool is_exact = parse_duration(format_duration(duration)).value_or(0s) == duration;
  return format_setting(
      key, is_exact ? format_duration(duration) : fmt::format("{} ms", duration / 1ms));
}

template <typename T>
std::string format_changed_settings(std::span<const NodeSetting<T>> settings,
                                    const node::NodeOptions& options) {
  const node::NodeOptions defaults;
  std::string text;
  for (const auto& [key, member, minimum, description] : settings) {
    if (options.*member != defaults.*member) text += format_setting(key, options.*member);
  }
  return text;
}

std::string format_settings(const NodeConfig& config) {
  const node::NodeOptions& options = config.options;
  std::string text = format_setting("listen_address", options.listen_address) +
                     format_setting("http_address", config.http_address);
  for (const auto& [key, member] : kDirectorySettings) text += format_setting(key, config.*member);
  text += format_changed_settings<uint64_t>(kSizeSettings, options);
  text += format_changed_settings<Duration>(kDurationSettings, options);
  if (!options.upstreams.empty()) {
    text += fmt::format("upstreams = [\"{}\"]\n", fmt::join(options.upstreams, R"(", ")"));
  }
  return text;
}

std::string format_descriptor(const NodeDescriptor& node) {
  return format_setting("name", node.name) + format_setting("role", to_string(node.role)) +
         format_setting("address", node.address) + format_setting("rack", node.rack);
}

}  // namespace

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  ConfigFile file = QFS_TRY(ConfigFile::parse_file(path));
  const ConfigTable root = file.get_root();
  const std::vector<ConfigTable> tables = root.find_tables("nodes");
  const std::vector<NodeDescriptor> nodes = client::read_nodes(root);
  const NodeConfig defaults = read_settings(root, nodes, {});
  ClusterConfig cluster;
  cluster.client_timeout =
      root.find_duration("client_timeout", client::kMinTimeout).value_or(cluster.client_timeout);
  for (size_t index = 0; index < nodes.size(); ++index) {
    cluster.nodes.push_back(read_settings(tables[index], nodes, defaults));
    cluster.nodes.back().options.self = nodes[index];
    check_default_http_port(tables[index], nodes[index], cluster.nodes.back());
  }
  QFS_TRY(file.check_complete());
  return cluster;
}

Result<NodeConfig> load_node_config(const std::filesystem::path& path) {
  ConfigFile file = QFS_TRY(ConfigFile::parse_file(path));
  const ConfigTable root = file.get_root();
  const std::vector<NodeDescriptor> nodes = client::read_nodes_with_ids(root);
  NodeConfig config = read_settings(root, nodes, {});
  const auto self =
      std::ranges::find(nodes, root.find_string("name").value_or(""), &NodeDescriptor::name);
  if (self == nodes.end()) root.add_error("name", "expected the name of one of the [[nodes]]");
  QFS_TRY(file.check_complete());
  config.options.self = *self;
  config.options.nodes = nodes;
  return apply_defaults(file, std::move(config));
}

std::string format_cluster_config(const ClusterConfig& cluster) {
  std::string text = format_setting("client_timeout", cluster.client_timeout);
  for (const NodeConfig& node : cluster.nodes) {
    text += "\n[[nodes]]\n" + format_descriptor(node.options.self) + format_settings(node);
  }
  return text;
}

std::string format_nodes(std::span<const NodeDescriptor> nodes) {
  std::string text;
  for (const NodeDescriptor& node : nodes) {
    text += fmt::format("\n[[nodes]]\nid = {}\n{}", node.id, format_descriptor(node));
  }
  return text;
}

std::string format_node_config(const NodeConfig& config) {
  return format_setting("name", config.options.self.name) + format_settings(config) +
         format_nodes(config.options.nodes);
}

std::string format_client_config(std::string_view credential_directory, Duration timeout,
                                 std::span<const NodeDescriptor> nodes) {
  std::string text = format_setting("credential_directory", credential_directory);
  if (timeout != client::ClientOptions().timeout) text += format_setting("timeout", timeout);
  return text + format_nodes(nodes);
}

}  // namespace quorumfs::cli
