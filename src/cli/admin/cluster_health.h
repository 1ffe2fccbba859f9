// Derives from the statuses of the nodes what an administrator needs to know.
#pragma once

#include "cli/admin/admin_client.h"

namespace quorumfs::cli {

enum class HealthLevel : uint8_t { healthy, degraded, unavailable };

struct ClusterHealth {
  HealthLevel level = HealthLevel::unavailable;
  // How many more masters may fail with a majority still serving and a copy left of every chunk.
  int tolerated_failure_count = 0;
  std::string summary;  // One line, in plain words, as is each problem.
  std::vector<std::string> problems;
};

ClusterHealth assess_health(const ClusterStatus& cluster);

std::string_view get_level_name(HealthLevel level);
std::optional<double> find_metric(const NodeStatus& status, std::string_view name);

// Returns how many transactions `status` is behind the most advanced node. That is unknown if the
// node is unreachable, or if no node is serving: the newest transaction may be on a stopped one.
std::optional<Txid> compute_lag(const NodeStatus& status,
                                const std::vector<NodeStatus>& all_statuses);

// Each result continues a sentence that starts with the node's name.
std::vector<std::string> list_node_problems(const NodeStatus& status,
                                            const std::vector<NodeStatus>& all_statuses);

}  // namespace quorumfs::cli
