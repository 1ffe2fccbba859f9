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

// Returns how many transactions `status` is behind the most advanced node, or 0 if unreachable.
Txid compute_lag(const NodeStatus& status, const std::vector<NodeStatus>& all_statuses);

}  // namespace quorumfs::cli
