// cluster.toml, which an administrator writes, and node.toml, which `init` derives from it.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "client/config/client_options.h"
#include "node/node.h"

namespace quorumfs::cli {

// An empty string selects the default, which load_node_config fills in.
struct NodeConfig {
  node::NodeOptions options;
  std::string credential_directory;
  std::string data_directory;
  std::string log_directory;
  std::string runtime_directory;
  std::string http_address;
};

struct ClusterConfig {
  std::vector<NodeConfig> nodes;  // With no IDs, and with `options.nodes` empty.
  Duration client_timeout = client::ClientOptions().timeout;
};

// A number in NodeOptions. It is a key of both files and an option of `cluster up`.
template <typename T>
struct NodeSetting {
  std::string_view key;
  T node::NodeOptions::* member;
  T minimum;
  const char* description;
};

constexpr NodeSetting<uint64_t> kSizeSettings[] = {
    {"page_cache_size", &node::NodeOptions::page_cache_size, kMiB, "Memory for metadata pages"},
    {"tree_page_size", &node::NodeOptions::tree_page_size, 4 * kKiB, "Page size of a new tree"},
    {"feed_size", &node::NodeOptions::feed_size, kMiB,
     "Memory for the changes that read nodes poll"},
    {"log_size", &node::NodeOptions::log_size, 2 * kMiB, "Size of each master's log"},
    {"capacity", &node::NodeOptions::capacity, kMiB, "Size of the volume; default: from the disks"},
    {"cache_size", &node::NodeOptions::cache_size, kMiB, "Disk space of each cache"},
    {"match_index_size", &node::NodeOptions::match_index_size, 0,
     "Memory for finding repeated data; 0 disables that"},
};

constexpr NodeSetting<Duration> kDurationSettings[] = {
    {"checkpoint_interval", &node::NodeOptions::checkpoint_interval, 10ms,
     "Time between checkpoints"},

};

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);

// Returns absolute directories.
Result<NodeConfig> load_node_config(const std::filesystem::path& path);

// These return TOML text, without the settings that have their default value.
std::string format_cluster_config(const ClusterConfig& cluster);
std::string format_nodes(std::span<const NodeDescriptor> nodes);
std::string format_node_config(const NodeConfig& config);
std::string format_client_config(std::string_view credential_directory, Duration timeout,
                                 std::span<const NodeDescriptor> nodes);

}  // namespace quorumfs::cli
