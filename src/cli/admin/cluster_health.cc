#include "cli/admin/cluster_health.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/text.h"

namespace quorumfs::cli {
namespace {

// The statuses are sampled at slightly different times, so a small lag means nothing.
constexpr Txid kMaxNormalLag = 10'000;
constexpr double kMaxNormalLogWriteSeconds = 0.1;
constexpr double kMaxNormalCongestionSeconds = 3;  // A burst or a failover causes less.
constexpr double kMaxNormalStallSeconds = 10;
constexpr double kMaxNormalFillRatio = 0.9;
constexpr double kMinNormalInodeCount = 256;

bool is_voting_master(const NodeStatus& status) {
  return status.node.role == NodeRole::master && status.is_voter;
}

bool is_serving_master(const NodeStatus& status) {
  return is_voting_master(status) && status.state == NodeState::serving;
}

bool is_complete_master(const NodeStatus& status) {
  return is_serving_master(status) && status.data_complete;
}

bool has_stalled_disk(const NodeStatus& status) {
  return find_metric(status, "disk_stall_seconds") > kMaxNormalStallSeconds;
}

bool refuses_file_data(const NodeStatus& status) {
  return find_metric(status, "disk_available_bytes").value_or(0) <
         find_metric(status, "disk_min_available_bytes").value_or(0);
}

// Returns how many serving masters the master of `status` cannot reach, at least.
int count_cut_links(const NodeStatus& status, const std::vector<NodeStatus>& all_statuses) {
  const int stopped_count = std::ranges::count_if(all_statuses, [](const NodeStatus& other) {
    return is_voting_master(other) && !is_serving_master(other);
  });
  return std::max(
      0, static_cast<int>(find_metric(status, "unreachable_masters").value_or(0)) - stopped_count);
}

// Returns how many serving masters have working disks and can all reach each other, at least.
int count_reliable_masters(const std::vector<NodeStatus>& statuses) {
  int connected_count = 0;
  bool has_cut_link = false;
  for (const NodeStatus& status : statuses) {
    if (!is_serving_master(status) || has_stalled_disk(status) || refuses_file_data(status))
      continue;
    if (count_cut_links(status, statuses) > 0) {
      has_cut_link = true;
    } else {
      ++connected_count;
    }
  }
  return connected_count + (has_cut_link ? 1 : 0);
}

std::string format_seconds(double seconds) {
  return format_duration(std::chrono::duration_cast<Duration>(seconds * 1s));
}

std::optional<std::string> describe_backlog(const NodeStatus& status) {
  const double size = find_metric(status, "missing_bytes").value_or(0);
  if (size == 0) return std::nullopt;
  const double seconds = find_metric(status, "backfill_remaining_seconds").value_or(0);
  return fmt::format("{} left{}", format_size(size),
                     seconds < 1 ? "" : ", about " + format_seconds(std::round(seconds)));
}

std::vector<std::string> find_data_problems(const NodeStatus& status) {
  std::vector<std::string> problems;
  if (const double count = find_metric(status, "damaged_pages").value_or(0); count > 0) {
    problems.push_back(fmt::format("has {:.0f} damaged tree page{} that it has not repaired yet",
                                   count, count == 1 ? "" : "s"));
  }
  if (status.node.role == NodeRole::cache || status.data_complete) return problems;
  const double lost_count = find_metric(status, "lost_chunks").value_or(0);
  if (lost_count > 0) {
    problems.push_back(fmt::format("lacks {:.0f} chunk{} of file data that no master has",
                                   lost_count, lost_count == 1 ? "" : "s"));
  }
  if (const double count = find_metric(status, "unproven_segments").value_or(0); count > 0) {
    problems.push_back(fmt::format(
        "is verifying file data that an earlier release wrote ({:.0f} segments left)", count));
  }
  if (problems.empty() || find_metric(status, "missing_chunks") > lost_count) {
    const std::optional<std::string> backlog = describe_backlog(status);
    problems.push_back("is still fetching file data that it missed" +
                       (backlog ? fmt::format(" ({})", *backlog) : ""));
  }
  return problems;
}

std::string describe_outage(const NodeStatus& status) {
  std::string text = status.state == NodeState::catching_up ? "is catching up"
                     : status.state == NodeState::no_quorum ? "cannot reach a quorum"
                                                            : "is unreachable";
  if (!status.state_reason.empty()) text += ": " + status.state_reason;
  if (const auto backlog = describe_backlog(status)) text += fmt::format(" ({})", *backlog);
  return text;
}

std::vector<std::string> find_serving_problems(const NodeStatus& status, Txid lag) {
  const auto get_metric = [&](std::string_view name) {
    return find_metric(status, name).value_or(0);
  };
  std::vector<std::string> problems;
  if (lag > kMaxNormalLag) problems.push_back(fmt::format("is {} transactions behind", lag));
  std::ranges::move(find_data_problems(status), std::back_inserter(problems));
  if (const double seconds = get_metric("log_write_seconds"); seconds > kMaxNormalLogWriteSeconds) {
    problems.push_back("has a slow disk: a log write takes " + format_seconds(seconds));
  }
  if (const double seconds = std::max(get_metric("query_congestion_seconds"),
                                      get_metric("mutation_congestion_seconds"));
      seconds > kMaxNormalCongestionSeconds) {
    problems.push_back("has been overloaded for " + format_seconds(seconds));
  }
  return problems;
}

std::vector<std::string> find_disk_problems(const NodeStatus& status) {
  const auto get_metric = [&](std::string_view name) {
    return find_metric(status, name).value_or(0);
  };
  std::vector<std::string> problems;
  if (has_stalled_disk(status)) {
    problems.push_back("has a stalled disk: an operation has waited for " +
                       format_seconds(get_metric("disk_stall_seconds")));
  }
  if (const double available_bytes = get_metric("disk_available_bytes");
      available_bytes < get_metric("disk_total_bytes") * (1 - kMaxNormalFillRatio)) {
    problems.push_back(
        fmt::format("has a nearly full disk: {} free", format_size(available_bytes)));
  }
  if (const double size = get_metric("chunk_disk_cache_missing_bytes"); size > 0) {
    problems.push_back(fmt::format("evicts early, because its disk lacks {} for its cache_size",
                                   format_size(size)));
  }
  if (const auto count = find_metric(status, "disk_available_inodes");
      count && *count < kMinNormalInodeCount) {
    problems.push_back(
        fmt::format("has a disk that is running out of inodes: {:.0f} free", *count));
  }
  return problems;
}

// If `lacks_masters`, the summary says why no node reaches a quorum.
std::vector<std::string> find_problems(const ClusterStatus& cluster, bool lacks_masters) {
  std::vector<std::string> problems;
  for (const NodeStatus& status : cluster.nodes) {
    const std::vector<std::string> texts = lacks_masters && status.state == NodeState::no_quorum
                                               ? status.problems
                                               : list_node_problems(status, cluster.nodes);
    for (const std::string& text : texts) {
      problems.push_back(fmt::format("{} {}", status.node.name, text));
    }
  }
  if (const auto& usage = cluster.usage; usage && usage->capacity_bytes > 0) {
    const double fill_ratio =
        static_cast<double>(usage->live_bytes + usage->snapshot_bytes) / usage->capacity_bytes;
    if (fill_ratio > kMaxNormalFillRatio) {
      problems.push_back(fmt::format("the volume is {:.0f}% full", fill_ratio * 100));
    }
  }
  return problems;
}

int count_masters_in_largest_rack(const std::vector<NodeStatus>& statuses) {
  std::map<std::string, int> master_counts;
  int max_count = 0;
  for (const NodeStatus& status : statuses) {
    if (is_serving_master(status)) {
      max_count = std::max(max_count, ++master_counts[status.node.rack]);
    }
  }
  return max_count;
}

std::string describe_tolerance(int failure_count, int spare_copy_count,
                               const std::vector<NodeStatus>& statuses) {
  if (std::ranges::any_of(statuses, [](const NodeStatus& status) {
        return is_serving_master(status) && find_metric(status, "lost_chunks") > 0;
      })) {
    return "Some file data is lost.";
  }
  if (spare_copy_count <= 0 && std::ranges::count_if(statuses, is_voting_master) > 1)
    return "One more master failure may lose file data.";
  if (failure_count == 0) return "One more master failure stops the cluster.";
  return fmt::format(
      "The cluster can lose {} more master{}{}.", failure_count, failure_count == 1 ? "" : "s",
      count_masters_in_largest_rack(statuses) <= failure_count ? ", or any one rack" : "");
}

std::string describe_unavailability(const std::vector<NodeStatus>& statuses, int master_count,
                                    const std::vector<std::string>& stopped_names) {
  const int running_count = master_count - std::ssize(stopped_names);
  const int majority = master_count / 2 + 1;
  std::string text = fmt::format(
      "Unavailable: writes and strict reads are refused. {} of {} masters answer, and {} must "
      "serve.",
      running_count, master_count, majority);
  if (running_count < majority) {
    text += fmt::format(" Start or reconnect {} of {}.", majority - running_count,
                        fmt::join(stopped_names, ", "));
  }
  const auto is_running_read_node = [](const NodeStatus& status) {
    return status.node.role != NodeRole::master && status.state != NodeState::unreachable;
  };
  if (std::ranges::any_of(statuses, is_running_read_node)) {
    text += " Slaves and caches that were serving still answer lagging reads.";
  }
  return text;
}

}  // namespace

ClusterHealth assess_health(const ClusterStatus& cluster) {
  const int master_count = std::ranges::count_if(cluster.nodes, is_voting_master);
  const int serving_count = std::ranges::count_if(cluster.nodes, is_serving_master);
  const int majority = master_count / 2 + 1;
  std::vector<std::string> stopped_names;
  for (const NodeStatus& status : cluster.nodes) {
    if (is_voting_master(status) && status.state == NodeState::unreachable) {
      stopped_names.push_back(status.node.name);
    }
  }
  ClusterHealth health{
      .problems = find_problems(cluster, master_count - std::ssize(stopped_names) < majority)};
  if (serving_count < majority) {
    health.summary = describe_unavailability(cluster.nodes, master_count, stopped_names);
    return health;
  }
  health.level = health.problems.empty() ? HealthLevel::healthy : HealthLevel::degraded;
  // A master that lacks anything may lack the least replicated chunk, so it counts as no copy.
  const int spare_copy_count = std::ranges::count_if(cluster.nodes, is_complete_master) - 1;
  health.tolerated_failure_count = std::clamp(
      spare_copy_count, 0, std::max(0, count_reliable_masters(cluster.nodes) - majority));
  health.summary = fmt::format(
      "{}: {} of {} masters are serving. {}", health.problems.empty() ? "Healthy" : "Degraded",
      serving_count, master_count,
      describe_tolerance(health.tolerated_failure_count, spare_copy_count, cluster.nodes));
  return health;
}

std::string_view get_level_name(HealthLevel level) {
  static constexpr std::string_view kNames[] = {"healthy", "degraded", "unavailable"};
  return kNames[to_underlying(level)];
}

std::optional<double> find_metric(const NodeStatus& status, std::string_view name) {
  const auto metric = std::ranges::find(status.metrics, name, &Metric::name);
  return metric == status.metrics.end() ? std::nullopt : std::optional(metric->value);
}

std::optional<Txid> compute_lag(const NodeStatus& status,
                                const std::vector<NodeStatus>& all_statuses) {
  if (status.state == NodeState::unreachable ||
      std::ranges::count(all_statuses, NodeState::serving, &NodeStatus::state) == 0) {
    return std::nullopt;
  }
  return std::ranges::max_element(all_statuses, {}, &NodeStatus::applied_txid)->applied_txid -
         status.applied_txid;
}

std::vector<std::string> list_node_problems(const NodeStatus& status,
                                            const std::vector<NodeStatus>& all_statuses) {
  std::vector<std::string> problems =
      status.state == NodeState::serving
          ? find_serving_problems(status, compute_lag(status, all_statuses).value_or(0))
          : std::vector{describe_outage(status)};
  std::ranges::move(find_disk_problems(status), std::back_inserter(problems));
  if (const int count = count_cut_links(status, all_statuses);
      count > 0 && is_serving_master(status)) {
    problems.push_back(fmt::format("cannot reach {} of the serving masters", count));
  }
  if (!status.is_voter) {
    problems.emplace_back("does not vote, because its addition or removal has not finished");
  }
  std::ranges::copy(status.problems, std::back_inserter(problems));
  return problems;
}

}  // namespace quorumfs::cli
