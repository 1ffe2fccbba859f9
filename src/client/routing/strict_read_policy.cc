#include "client/routing/strict_read_policy.h"

#include <algorithm>

#include "client/routing/node_ranking.h"
#include "protocol/barrier_messages.h"

namespace quorumfs::client {
namespace {

// Exceeds the interval between the lease checks of a client that sends no other strict query.
constexpr Duration kMissedBarrierLifetime = kLeaseCheckPeriod + 2s;

bool is_too_old(NodeLink& link) {
  const uint32_t version = link.get_control_channel().rpc.get_peer_version();
  return version != 0 && version < kBarrierWireVersion;
}

}  // namespace

StrictReadPolicy::Choice StrictReadPolicy::choose_node(
    std::span<NodeLink* const> read_nodes, MonotonicTime now, bool may_connect,
    absl::FunctionRef<bool(const NodeLink&)> has_copy) {
  NodeLink* first_demoted = nullptr;
  NodeLink* first_refusing = nullptr;
  bool has_unconnected_node = false;
  for (NodeLink* link : read_nodes) {
    if (link->is_silent()) health_.start_probe(*link, now);
    if (link->is_silent() || has_copy(*link) || is_too_old(*link)) continue;
    if (is_refusing(*link, now)) {
      if (first_refusing == nullptr) first_refusing = link;
    } else if (!may_connect && !link->is_connected()) {
      has_unconnected_node = true;
    } else if (!link->is_demoted(now)) {
      return {link};
    } else if (first_demoted == nullptr) {
      first_demoted = link;
    }
  }
  if (first_demoted != nullptr || has_unconnected_node) return {first_demoted};
  // The masters can carry the clients of a few read nodes. If many fail at once, the cause is more
  // likely an overload of the masters or of the network, which those clients would prolong.
  return {first_refusing,
          read_nodes.size() < kPreferredReadNodeCount ||
              std::ranges::all_of(read_nodes, [&](auto* link) { return has_outage(*link, now); })};
}

void StrictReadPolicy::record_refusal(const NodeLink& link, MonotonicTime now) {
  refusals_.try_emplace(&link, Refusals{.first_time = now}).first->second.last_time = now;
}

void StrictReadPolicy::record_lost_hedge(const NodeLink& link, MonotonicTime now) {
  lost_hedge_times_[&link] = now;
}

void StrictReadPolicy::record_answer(const NodeLink& link) {
  refusals_.erase(&link);
  lost_hedge_times_.erase(&link);
}

bool StrictReadPolicy::has_refused_barrier(const NodeLink& link, MonotonicTime now) const {
  const auto entry = refusals_.find(&link);
  return entry != refusals_.end() && now < entry->second.last_time + kMissedBarrierLifetime;
}

bool StrictReadPolicy::has_missed_barrier(const NodeLink& link, MonotonicTime now) const {
  const auto entry = lost_hedge_times_.find(&link);
  return has_refused_barrier(link, now) ||
         (entry != lost_hedge_times_.end() && now < entry->second + kMissedBarrierLifetime &&
          link.get_transfer_time() < entry->second);
}

// As in choose_node, the failure of many nodes must last before the masters take their load.
bool StrictReadPolicy::allows_master_transfers(std::span<NodeLink* const> read_nodes,
                                               MonotonicTime now) const {
  return std::ranges::all_of(read_nodes, [&](NodeLink* link) {
    return link->has_transfer_outage(now) ||
           (has_missed_barrier(*link, now) &&
            (read_nodes.size() < kPreferredReadNodeCount || has_outage(*link, now)));
  });
}

bool StrictReadPolicy::is_refusing(const NodeLink& link, MonotonicTime now) const {
  const auto entry = refusals_.find(&link);
  return entry != refusals_.end() &&
         now < entry->second.last_time + health_.get_policy().demotion_duration;
}

bool StrictReadPolicy::has_outage(NodeLink& link, MonotonicTime now) const {
  const auto entry = refusals_.find(&link);
  return is_too_old(link) || link.has_query_outage(now) ||
         (entry != refusals_.end() &&
          now >= entry->second.first_time + health_.get_policy().min_query_outage);
}

}  // namespace quorumfs::client
