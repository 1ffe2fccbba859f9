#pragma once

#include "cli/deployment/deployment.h"
#include "cli/local/node_process.h"

namespace quorumfs::cli {

struct LocalClusterOptions {
  size_t master_count = 5;
  size_t slave_count = 1;
  size_t cache_count = 1;
  node::NodeOptions node_options;  // Only its sizes and durations are used.
  Duration client_timeout = ClusterConfig().client_timeout;
};

// A Deployment whose nodes all run on this machine. Its directory also holds the cluster.toml that
// describes it and a client.toml for the admin credential.
class LocalCluster {
 public:
  static constexpr size_t kMaxNodeCount = 64;

  // Fails with not_found if `directory` holds no cluster.
  static Result<LocalCluster> open(const std::filesystem::path& directory);

  // `options` apply only if `directory` holds no cluster yet. Starts no process.
  static Result<LocalCluster> open_or_create(const std::filesystem::path& directory,
                                             const LocalClusterOptions& options);

  // Configures one more node, with the settings of the first, and returns its name.
  Result<std::string> add_node(NodeRole role);

  std::vector<std::string> list_node_names() const;
  std::vector<NodeProcess> list_processes() const;
  Result<NodeProcess> find_process(const std::string& node_name) const;
  Result<NodeConfig> load_config(const std::string& node_name) const;
  std::string get_client_config_path() const { return directory_ / "client.toml"; }

 private:
  LocalCluster(std::filesystem::path directory, ClusterConfig config)
      : directory_(std::move(directory)), config_(std::move(config)) {}

  Status append_node(NodeRole role, const std::string& host, node::NodeOptions options);
  Status write_files() const;

  std::filesystem::path directory_;
  ClusterConfig config_;
};

}  // namespace quorumfs::cli
