#include "cli/admin/status_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/print.h"
#include "base/text.h"
#include "protocol/enum_names.h"

namespace quorumfs::cli {
namespace {

bool awaits_finalization(const NodeStatus& status) {
  return status.state == NodeState::serving && status.semantics_version != 0 &&
         status.semantics_version < status.max_semantics_version;
}

// The volume's usage does not count the pages of the tree.
void print_tree_history(const std::vector<NodeStatus>& nodes) {
  constexpr double kMinShownBytes = 256 * kMiB;
  const auto get_history_bytes = [](const NodeStatus& node) {
    const double used_bytes = find_metric(node, "tree_bytes").value_or(0);
    return used_bytes - find_metric(node, "tree_live_bytes").value_or(used_bytes);
  };
  const auto largest = std::ranges::max_element(nodes, {}, get_history_bytes);
  if (largest == nodes.end() || get_history_bytes(*largest) < kMinShownBytes) return;
  print_to(stdout, "Metadata: {} live, and {} only in snapshots and recent history, on {}.\n",
           format_size(*find_metric(*largest, "tree_live_bytes")),
           format_size(get_history_bytes(*largest)), largest->node.name);
}

}  // namespace

Json convert_statuses_to_json(const std::vector<NodeStatus>& statuses) {
  Json nodes = Json::array();
  for (const NodeStatus& status : statuses) {
    Json metrics = Json::object();
    for (const Metric& metric : status.metrics) metrics[metric.name] = metric.value;
    const std::optional<Txid> lag = compute_lag(status, statuses);
    nodes.push_back({{"name", status.node.name},
                     {"role", to_string(status.node.role)},
                     {"address", status.node.address},
                     {"rack", status.node.rack},
                     {"state", to_string(status.state)},
                     {"state_reason", status.state_reason},
                     {"is_sequencer", status.is_sequencer},
                     {"is_voter", status.node.role == NodeRole::master && status.is_voter},
                     {"problems", list_node_problems(status, statuses)},
                     {"semantics_version", status.semantics_version},
                     {"max_semantics_version", status.max_semantics_version},
                     {"applied_txid", status.applied_txid},
                     {"lag", lag ? Json(*lag) : Json()},
                     {"root_digest", to_string(status.root_digest)},
                     {"data_complete", status.data_complete},
                     {"metrics", std::move(metrics)}});
  }
  return nodes;
}

Json convert_cluster_to_json(const ClusterStatus& cluster) {
  const ClusterHealth health = assess_health(cluster);
  Json usage;
  if (cluster.usage) {
    usage = {{"capacity_bytes", cluster.usage->capacity_bytes},
             {"live_bytes", cluster.usage->live_bytes},
             {"snapshot_bytes", cluster.usage->snapshot_bytes},
             {"reclaimable_bytes", cluster.usage->reclaimable_bytes},
             {"inode_count", cluster.usage->inode_count}};
  }
  return {{"health", get_level_name(health.level)},
          {"summary", health.summary},
          {"tolerated_failure_count", health.tolerated_failure_count},
          {"problems", health.problems},
          {"usage", std::move(usage)},
          {"nodes", convert_statuses_to_json(cluster.nodes)}};
}

std::vector<TableRow> build_status_table(const std::vector<NodeStatus>& statuses) {
  std::vector<TableRow> rows = {{"NODE", "ROLE", "RACK", "STATE", "TXID", "LAG"}};
  for (const NodeStatus& status : statuses) {
    const bool is_reachable = status.state != NodeState::unreachable;
    const std::optional<Txid> lag = compute_lag(status, statuses);
    rows.push_back({status.node.name,
                    fmt::format("{}{}", to_string(status.node.role),
                                status.is_sequencer ? " (sequencer)" : ""),
                    escape_bytes(status.node.rack), std::string(to_string(status.state)),
                    is_reachable ? std::to_string(status.applied_txid) : "-",
                    lag ? std::to_string(*lag) : "unknown"});
  }
  return rows;
}

void print_cluster_status(const ClusterStatus& cluster) {
  const ClusterHealth health = assess_health(cluster);
  print_to(stdout, "{}\n", health.summary);
  for (const std::string& problem : health.problems) print_to(stdout, "  - {}\n", problem);
  if (std::ranges::any_of(cluster.nodes, awaits_finalization)) {
    print_to(stdout, "An upgrade is not finalized: see quorumfs upgrade status.\n");
  }
  if (const auto& usage = cluster.usage) {
    print_to(stdout,
             "Space: {} live in {} inodes, {} only in snapshots, {} waiting to be freed, of {}.\n",
             format_size(usage->live_bytes), usage->inode_count, format_size(usage->snapshot_bytes),
             format_size(usage->reclaimable_bytes), format_size(usage->capacity_bytes));
  }
  print_tree_history(cluster.nodes);
  const auto count_unreleased = [](const NodeStatus& node) {
    return find_metric(node, "unreleased_chunks").value_or(0);
  };
  const auto slowest = std::ranges::max_element(cluster.nodes, {}, count_unreleased);
  if (slowest != cluster.nodes.end() && count_unreleased(*slowest) > 0) {
    print_to(stdout, "Deleted data still takes disk space: up to {:.0f} chunks, on {}.\n",
             count_unreleased(*slowest), slowest->node.name);
  }
  print_to(stdout, "\n");
  print_table(build_status_table(cluster.nodes));
}

}  // namespace quorumfs::cli
