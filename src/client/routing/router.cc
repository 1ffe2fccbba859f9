#include "client/routing/router.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxLinkCount = 1024;
constexpr size_t kConnectedLinkCount = 2;
// A lagging client tries this many read nodes before the masters, and the others after them.
constexpr size_t kPreferredReadNodeCount = 4;
constexpr Duration kRefreshInterval = 10s;
// The clients of a failed node replace their standby connections over this time, so that those
// handshakes do not delay the ones for which a request waits.
constexpr Duration kMaxStandbyDelay = 5s;
constexpr Duration kMinMonitorInterval = 5ms;
constexpr Duration kMaxFirstMonitorInterval = 50ms;
constexpr Duration kMaxMonitorInterval = 1s;
constexpr Duration kMinSilenceTimeout = 15ms;
constexpr Duration kMinHandshakeAllowance = 25ms;
// A slower probe measures a pause of the node, and not the network or the load.
constexpr Duration kMaxProbeSample = 250ms;
constexpr Duration kConnectionResetTimeout = 3s;

}  // namespace

const NodeDescriptor* find_node(const ClientOptions& options, std::string_view name) {
  const auto node = std::ranges::find(options.nodes, name, &NodeDescriptor::name);
  return node == options.nodes.end() ? nullptr : &*node;
}

Router::Router(Runtime& runtime, Network& network, const ClientOptions& options)
    : runtime_(runtime),
      network_(network),
      timeout_(options.timeout),
      is_offline_(options.is_offline) {
  const NodeDescriptor* preferred = find_node(options, options.preferred_node);
  if (is_offline_) {
    is_lagging_ = true;
    rankings_.fill({&links_.emplace_back(runtime, network, *preferred)});
    return;
  }
  for (const NodeDescriptor& node : options.nodes) links_.emplace_back(runtime, network, node);
  is_lagging_ = preferred != nullptr && preferred->role != NodeRole::master;

  auto& [masters, readers, chunk_holders] = rankings_;
  masters = rank_links(true, preferred);
  if (is_lagging_) readers = rank_links(false, preferred);
  readers.insert(readers.begin() + std::min(readers.size(), kPreferredReadNodeCount),
                 masters.begin(), masters.end());
  chunk_holders = readers;
  for (NodeLink& link : links_) {
    if (link.get_node().name != options.chunk_node) continue;
    std::erase(chunk_holders, &link);
    chunk_holders.insert(chunk_holders.begin(), &link);
  }
}

// The order is random, so that the clients of a failed node spread over all others.
std::vector<NodeLink*> Router::rank_links(bool selects_masters, const NodeDescriptor* preferred) {
  std::vector<NodeLink*> ranking;
  for (NodeLink& link : links_) {
    if (link.is_master() != selects_masters) continue;
    ranking.insert(ranking.begin() + runtime_.get_random().draw_index(ranking.size() + 1), &link);
  }
  const auto move_match_to = [&](size_t index, auto matches) {
    if (index >= ranking.size()) return;
    const auto match = std::find_if(ranking.begin() + index, ranking.end(),
                                    [&](NodeLink* link) { return matches(link->get_node()); });
    if (match != ranking.end()) std::swap(ranking[index], *match);
  };
  move_match_to(0, [&](const auto& node) { return preferred != nullptr && node == *preferred; });
  move_match_to(1, [&](const auto& node) { return node.rack != ranking[0]->get_node().rack; });
  return ranking;
}

// No node is dropped, because `nodes` may come from a node that is behind. One that was removed
// from the cluster stays silent.
void Router::merge_topology(const std::vector<NodeDescriptor>& nodes) {
  if (is_offline_) return;
  for (const NodeDescriptor& node : nodes) {
    if (node.role != NodeRole::master && !is_lagging_) continue;
    for (NodeLink& link : links_) {
      if (link.get_node().name == node.name) link.set_node_id(node.id);
    }
    const bool is_known = std::ranges::any_of(links_, [&](const NodeLink& link) {
      const NodeDescriptor& known = link.get_node();
      return known.name == node.name && (known.id == node.id || known.address == node.address);
    });
    if (is_known || links_.size() >= kMaxLinkCount) continue;
    NodeLink& link = links_.emplace_back(runtime_, network_, node);
    auto& [masters, readers, chunk_holders] = rankings_;
    if (link.is_master()) masters.push_back(&link);
    readers.push_back(&link);
    chunk_holders.push_back(&link);
  }
}

bool Router::admit_to_masters(Destination destination, MonotonicTime now) {
  auto read_nodes =
      get_links(destination) | std::views::take_while(std::not_fn(&NodeLink::is_master));
  if (destination == Destination::chunk_holder) {
    return std::ranges::all_of(read_nodes,
                               [&](NodeLink* link) { return link->has_transfer_outage(now); });
  }
  // A query that the connected nodes have refused does not try the others.
  return std::ranges::all_of(read_nodes | std::views::take(kConnectedLinkCount),
                             [&](NodeLink* link) { return link->has_query_outage(now); }) ||
         fallback_budget_.admit_query(now);
}

void Router::refresh_links(Destination destination, MonotonicTime now) {
  if (get_links(destination)[0]->is_master()) destination = Destination::master;
  MonotonicTime& refresh_time = next_refresh_times_[to_underlying(destination)];
  if (now < refresh_time) return;
  refresh_time = now + runtime_.get_random().draw_duration(kRefreshInterval / 2, kRefreshInterval);
  probe_best_links(destination, kConnectedLinkCount, now, ProbeKind::topology);
}

void Router::observe_membership_epoch(uint64_t epoch) {
  if (epoch <= fetched_membership_epoch_) return;
  observed_membership_epoch_ = std::max(observed_membership_epoch_, epoch);
  probe_best_links(Destination::master, kConnectedLinkCount, runtime_.get_time(),
                   ProbeKind::topology);
}

void Router::probe_best_links(Destination destination, size_t count, MonotonicTime now,
                              ProbeKind kind) {
  for (NodeLink* link : get_links(destination)) {
    if (link->is_silent()) continue;
    start_probe(*link, now, kind);
    if (--count == 0) break;
  }
}

Task<> Router::monitor_node(NodeLink& link, RequestClass first_request_class) {
  // A single request of the usual latency gets no probe, or a busy node would get twice the load.
  Duration interval = std::clamp(hedge_policy_.get_delay(first_request_class), kMinMonitorInterval,
                                 kMaxFirstMonitorInterval);
  while (true) {
    const uint64_t previous_count = link.get_response_count();
    co_await runtime_.sleep_for(
        std::min(interval + link.get_congestion_delay(runtime_.get_time()), kMaxMonitorInterval));
    if (!link.has_calls()) break;
    // One response may be that of the last probe. A node that answers only probes gets fewer.
    const uint64_t response_count = link.get_response_count() - previous_count;
    if (response_count > 1) interval = kMinMonitorInterval;
    if (response_count > 0) continue;
    start_probe(link, runtime_.get_time());
    interval = std::min(2 * interval, kMaxMonitorInterval);
  }
  link.end_monitoring();
}

void Router::start_probe(NodeLink& link, MonotonicTime now, ProbeKind kind) {
  if (link.begin_probe(now)) tasks_.spawn(probe_node(link, kind));
}

Task<> Router::probe_node(NodeLink& link, ProbeKind kind) {
  const MonotonicTime probe_time = runtime_.get_time();
  TaskScope detector;
  detector.spawn(detect_silence(link));
  const Status status = co_await send_probe(link, kind);
  const MonotonicTime now = runtime_.get_time();
  if (status.has_error(ErrorCode::timeout)) {
    if (link.is_silent()) link.reset_connections();
  } else if (status.has_error(ErrorCode::unreachable) ||
             status.has_error(ErrorCode::disconnected)) {
    mark_silent(link, status.error());
  } else {
    const Duration latency = now - probe_time;
    if (latency < kMaxProbeSample) probe_latency_ += (latency - probe_latency_) / 4;
    link.record_probe_latency(now, latency);
    record_response(link, now, latency);
  }
  link.end_probe(now);
}

Task<Status> Router::send_probe(NodeLink& link, ProbeKind kind) {
  RpcChannel& channel = link.get_control_channel().rpc;
  if (kind == ProbeKind::topology) {
    const uint64_t epoch = observed_membership_epoch_;
    merge_topology(
        QFS_CO_TRY(co_await channel.call(GetTopologyRequest{}, kConnectionResetTimeout)));
    // A read node's topology may be seconds old.
    if (link.is_master()) fetched_membership_epoch_ = std::max(fetched_membership_epoch_, epoch);
  } else {
    QFS_CO_TRY(co_await channel.call(PingRequest{}, kConnectionResetTimeout));
  }
  co_return {};
}

// Runs for as long as the probe does, because a node may answer an earlier request and then stop.
Task<> Router::detect_silence(NodeLink& link) {
  while (true) {
    const uint64_t response_count = link.get_response_count();
    Duration timeout = kMinSilenceTimeout +
                       std::max(3 * probe_latency_, link.get_probe_allowance(runtime_.get_time()));
    if (!link.is_connected()) timeout += get_handshake_allowance();
    co_await runtime_.sleep_for(timeout);
    // If this process was the one that stalled, the probe may have left only now.
    co_await runtime_.sleep_for(1ms);
    if (link.is_silent() || link.get_response_count() != response_count) continue;
    mark_silent(link, make_error(ErrorCode::timeout, "no response to a probe within {:.0f} ms",
                                 to_milliseconds(timeout)));
  }
}

// When handshakes are slow on all nodes, as in a reconnection storm, more would only add to that.
Duration Router::get_handshake_allowance() const {
  Duration allowance = kMinHandshakeAllowance;
  for (const NodeLink& link : links_) {
    if (link.is_handshake_overdue()) allowance = std::min(4 * allowance, kConnectionResetTimeout);
  }
  return allowance;
}

void Router::record_response(NodeLink& link, MonotonicTime now, Duration latency) {
  // Probes are rare, but no request is faster than one, so any response can lower the average.
  if (latency < probe_latency_) probe_latency_ -= (probe_latency_ - latency) / 4;
  if (link.is_silent()) {
    QFS_LOG(info, "node responds again: node={}", link.get_node().name);
    notify_observers();
  }
  link.record_response(now);
}

void Router::demote_node(NodeLink& link) {
  const MonotonicTime now = runtime_.get_time();
  if (link.is_demoted(now)) return;
  link.demote(now);
  notify_observers();
}

void Router::mark_silent(NodeLink& link, Error reason) {
  const MonotonicTime now = runtime_.get_time();
  const bool was_silent = link.is_silent();
  link.mark_silent(now, std::move(reason));
  if (was_silent) return;
  QFS_LOG(info, "failing over: node={} reason=\"{}\"", link.get_node().name,
          link.get_silence_reason());
  notify_observers();

  // The standby takes over, and may have failed too.
  probe_best_links(link.is_master() ? Destination::master : Destination::reader, 1, now,
                   ProbeKind::ping);
  const MonotonicTime standby_time =
      now + runtime_.get_random().draw_duration(0s, kMaxStandbyDelay);
  for (MonotonicTime& time : next_refresh_times_) time = std::min(time, standby_time);
}

void Router::notify_observers() {
  for (Observer& observer : observers_) observer.notifier.notify_all();
}

}  // namespace quorumfs::client
