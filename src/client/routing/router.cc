#include "client/routing/router.h"

#include <algorithm>
#include <ranges>

#include "client/routing/node_ranking.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/health/slow_nodes.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxLinkCount = 1024;
constexpr size_t kConnectedLinkCount = 2;
constexpr Duration kMaxSelectionWait = 100ms;
constexpr Duration kRefreshInterval = 10s;
// The clients of a failed node replace their standby connections over this time, so that those
// handshakes do not delay the ones for which a request waits.
constexpr Duration kMaxStandbyDelay = 5s;
constexpr Duration kMaxReturnDelay = 4s;
constexpr std::array<Duration, 5> kMinHedgeDelays{5ms, 5ms, 40ms, 60ms, 10ms};  // By RequestClass.
// A saturated link drops packets, and TCP then stalls a connection for several usual latencies.
constexpr int kTransferStallRatio = 4;
constexpr Duration kMinTransferFailoverDelay = 100ms;
constexpr Duration kPeakTransferLifetime = 3s;
constexpr double kHedgeTokensPerResponse = 0.02;
// All queries of one slice share one token of the fallback budget.
constexpr Duration kFallbackSliceDuration = 50ms;

constexpr Duration kBulkCheckInterval = 10s;
constexpr Duration kBulkCheckTimeout = 2s;

// RpcChannel closes a connection that delivers nothing during a call.
Task<> ping_channel(RpcChannel& channel, Duration timeout) {
  std::ignore = co_await channel.call(PingRequest{}, timeout);
}

}  // namespace

const NodeDescriptor* find_node(const ClientOptions& options, std::string_view name) {
  const auto node = std::ranges::find(options.nodes, name, &NodeDescriptor::name);
  return node == options.nodes.end() ? nullptr : &*node;
}

Router::Router(Runtime& runtime, Network& network, const ClientOptions& options)
    : HealthMonitor(runtime, network,
                    {.max_return_delay = options.preferred_node.empty() ? kMaxReturnDelay : 0s}),
      runtime_(runtime),
      timeout_(options.timeout),
      is_offline_(options.is_offline),
      rack_(options.rack),
      chunk_node_(options.chunk_node) {
  const NodeDescriptor* preferred = find_node(options, options.preferred_node);
  if (is_offline_) {
    is_lagging_ = true;
    rankings_.fill({&add_link(*preferred)});
    return;
  }
  const bool prefers_read_node = preferred != nullptr && preferred->role != NodeRole::master;
  is_lagging_ = prefers_read_node && !options.is_strict;
  uses_read_nodes_ = prefers_read_node || (options.is_strict && preferred == nullptr);

  std::vector<NodeLink*> masters;
  std::vector<NodeLink*> read_nodes;
  for (const NodeDescriptor& node : options.nodes) {
    NodeLink& link = add_link(node);
    if (link.is_master()) masters.push_back(&link);
    if (!link.is_master() && uses_read_nodes_) read_nodes.push_back(&link);
  }
  Random& random = runtime.get_random();
  rankings_[to_underlying(Destination::master)] = rank_links(masters, preferred, {}, random);
  read_nodes = rank_links(read_nodes, preferred, rack_, random);
  has_preferred_node_ = preferred != nullptr;
  if (!is_lagging_) candidates_ = std::exchange(read_nodes, {});
  set_read_nodes(read_nodes);
}

void Router::set_read_nodes(std::span<NodeLink* const> read_nodes) {
  auto& [masters, readers, chunk_holders] = rankings_;
  readers.assign(read_nodes.begin(), read_nodes.end());
  readers.insert(readers.begin() + std::min(readers.size(), kPreferredReadNodeCount),
                 masters.begin(), masters.end());
  chunk_holders = readers;
  for (NodeLink& link : get_all_links()) {
    if (link.get_node().name != chunk_node_) continue;
    std::erase(chunk_holders, &link);
    chunk_holders.insert(chunk_holders.begin(), &link);
  }
}

std::span<NodeLink* const> Router::get_preferred_read_nodes() const {
  const std::vector<NodeLink*>& readers = get_links(Destination::reader);
  return {readers.begin(), std::ranges::find_if(readers, &NodeLink::is_master)};
}

void Router::enable_read_nodes() {
  if (candidates_.empty() || std::exchange(is_selecting_, true)) return;
  if (has_preferred_node_) return set_read_nodes(std::exchange(candidates_, {}));
  selection_.spawn(select_read_nodes());
}

Task<> Router::wait_for_selection() {
  if (is_selecting_ && !candidates_.empty())
    co_await runtime_.wait_for(nodes_sampled_, kMaxSelectionWait);
}

// A distant read node would add its round trip twice to each strict query, so the client then uses
// the masters. It measures again, since a burst of load looks the same.
Task<> Router::select_read_nodes() {
  const size_t count = std::min(candidates_.size(), kPreferredReadNodeCount);
  while (!candidates_.empty()) {
    std::vector<NodeLink*> links(candidates_.begin(), candidates_.begin() + count);
    links.push_back(get_links(Destination::master).front());
    std::vector<NodeSample> samples = co_await sample_nodes(*this, std::move(links));
    const std::optional<Duration> master_round_trip = samples.back().round_trip;
    samples.pop_back();
    sort_samples(samples, rack_);
    std::ranges::transform(samples, candidates_.begin(), &NodeSample::link);
    const std::optional<Duration> round_trip = samples.front().round_trip;
    const bool is_distant =
        round_trip && master_round_trip && is_much_longer(*round_trip, *master_round_trip);
    set_read_nodes(is_distant ? std::vector<NodeLink*>() : std::exchange(candidates_, {}));
    nodes_sampled_.notify_all();
    if (is_distant) co_await runtime_.sleep_for(kRefreshInterval);
  }
}

// No node is dropped, because `nodes` may come from a node that is behind. One that was removed
// from the cluster stays silent.
void Router::merge_topology(const std::vector<NodeDescriptor>& nodes) {
  if (is_offline_) return;
  for (const NodeDescriptor& node : nodes) {
    if (node.role != NodeRole::master && !uses_read_nodes_) continue;
    for (NodeLink& link : get_all_links()) {
      if (link.get_node().name == node.name) link.set_node_id(node.id);
    }
    const bool is_known = std::ranges::any_of(get_all_links(), [&](const NodeLink& link) {
      const NodeDescriptor& known = link.get_node();
      return known.name == node.name && (known.id == node.id || known.address == node.address);
    });
    if (is_known || get_all_links().size() >= kMaxLinkCount) continue;
    NodeLink& link = add_link(node);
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
    if (!is_lagging_ && chunk_node_.empty()) {
      return strict_policy_.allows_master_transfers(get_preferred_read_nodes(), now);
    }
    return std::ranges::all_of(read_nodes,
                               [&](NodeLink* link) { return link->has_transfer_outage(now); });
  }
  // A query that the connected nodes have refused does not try the others.
  if (now < fallback_end_time_ ||
      std::ranges::all_of(
          read_nodes | std::views::take(kConnectedLinkCount),
          [&](NodeLink* link) { return link->has_query_outage(now); })) {
    return true;
  }
  if (!fallback_budget_.take_token(now)) return false;
  fallback_end_time_ = now + kFallbackSliceDuration;
  return true;
}

void Router::refresh_links(Destination destination, MonotonicTime now) {
  if (destination == Destination::strict_reader) destination = Destination::reader;
  if (get_links(destination)[0]->is_master()) destination = Destination::master;
  MonotonicTime& refresh_time = next_refresh_times_[to_underlying(destination)];
  if (now < refresh_time) return;
  refresh_time = now + runtime_.get_random().draw_duration(kRefreshInterval / 2, kRefreshInterval);
  probe_best_links(destination, kConnectedLinkCount, now, ProbeKind::topology);
  if (has_preferred_node_ || is_offline_ || destination == Destination::chunk_holder) return;
  if (now >= next_comparison_times_[to_underlying(destination)]) {
    selection_.spawn(compare_latencies(destination));
  }
}

Task<> Router::compare_latencies(Destination destination) {
  std::span<NodeLink* const> links = get_links(Destination::master);
  if (destination == Destination::reader) links = get_preferred_read_nodes();
  Task<bool> comparison = mark_slow_nodes(runtime_, {links.begin(), links.end()});
  if (co_await comparison) co_return;
  next_comparison_times_[to_underlying(destination)] = runtime_.get_time() + kRefreshInterval;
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
    if (kind == ProbeKind::topology) {
      start_probe(*link, now, fetch_topology(*link));
    } else {
      start_probe(*link, now);
    }
    if (--count == 0) break;
  }
}

Task<Status> Router::fetch_topology(NodeLink& link) {
  const uint64_t epoch = observed_membership_epoch_;
  RpcChannel& channel = link.get_control_channel().rpc;
  merge_topology(QFS_CO_TRY(
      co_await channel.call(GetTopologyRequest{}, get_policy().connection_reset_timeout)));
  // A read node's topology may be seconds old.
  if (link.is_master()) fetched_membership_epoch_ = std::max(fetched_membership_epoch_, epoch);
  co_return {};
}

// The standby takes over, and may have failed too.
void Router::handle_silence(const NodeLink& link, MonotonicTime now) {
  probe_best_links(link.is_master() ? Destination::master : Destination::reader, 1, now,
                   ProbeKind::ping);
  const MonotonicTime standby_time =
      now + runtime_.get_random().draw_duration(0s, kMaxStandbyDelay);
  for (MonotonicTime& time : next_refresh_times_) time = std::min(time, standby_time);
}

// On a saturated link, a live connection can be silent for seconds.
void Router::check_bulk_connections(MonotonicTime now) {
  if (now < next_bulk_check_time_ || get_saturation_allowance(now) > 0s) return;
  next_bulk_check_time_ = now + kBulkCheckInterval;
  for (NodeLink& link : get_all_links()) {
    if (link.is_silent()) continue;
    for (NodeLink::Channel& channel : link.get_bulk_channels()) {
      // A node of 0.3.0 does not report a large request that is still arriving.
      if (!channel.rpc.is_connected() || channel.rpc.get_peer_version() < kProgressWireVersion)
        continue;
      bulk_checks_.spawn(ping_channel(channel.rpc, kBulkCheckTimeout + 4 * link.get_round_trip()));
    }
  }
}

Duration Router::get_hedge_delay(RequestClass request_class) const {
  const size_t index = to_underlying(request_class);
  return hedge_timers_[index].get_delay(kMinHedgeDelays[index]);
}

void Router::record_latency(RequestClass request_class, Duration latency) {
  const size_t index = to_underlying(request_class);
  hedge_timers_[index].record_latency(latency, kMinHedgeDelays[index]);
  hedge_budget_.add_tokens(kHedgeTokensPerResponse);
  if (request_class != RequestClass::bulk_read) return;
  const MonotonicTime now = runtime_.get_time();
  if (latency < peak_transfer_latency_ && now < peak_transfer_expiry_time_) return;
  peak_transfer_latency_ = latency;
  peak_transfer_expiry_time_ = now + kPeakTransferLifetime;
}

Duration Router::get_transfer_failover_delay() const {
  return std::clamp(kTransferStallRatio * peak_transfer_latency_, kMinTransferFailoverDelay,
                    get_policy().min_transfer_outage);
}

}  // namespace quorumfs::client
