// The text and JSON forms of statuses.
#pragma once

#include "cli/admin/cluster_health.h"
#include "cli/output.h"

namespace quorumfs::cli {

// Returns an array with one object for each status, in order.
Json convert_statuses_to_json(const std::vector<NodeStatus>& statuses);
Json convert_cluster_to_json(const ClusterStatus& cluster);

// Returns the header and one row for each status, in order.
std::vector<TableRow> build_status_table(const std::vector<NodeStatus>& statuses);
void print_cluster_status(const ClusterStatus& cluster);

}  // namespace quorumfs::cli
