#include "client/view/node_selector.h"

#include "client/routing/node_call.h"
#include "client/routing/query_copy.h"

namespace quorumfs::client {
namespace {

constexpr Duration kMinSubscriptionDuration = 5s;

// Returns the node that has answered a strict query, or null.
Task<NodeLink*> find_barrier_link(Router& router) {
  const QueryRequest request{.query = query::GetAttributes{}};
  NodeLink* link = nullptr;
  const auto exchange = [&](RpcChannel& channel) -> Task<Result<QueryResponse>> {
    auto response = co_await request_answer(channel, request, /*needs_barrier=*/true);
    for (NodeLink* each : router.get_links(Destination::reader)) {
      if (response && link == nullptr && &each->get_control_channel().rpc == &channel) link = each;
    }
    co_return response;
  };
  const Route route{.destination = Destination::strict_reader,
                    .request_class = RequestClass::barrier_query};
  std::ignore = co_await route_call<QueryResponse>(router, route, exchange);
  co_return link;
}

}  // namespace

NodeLink* NodeSelector::select_link(NodeLink* current) {
  const MonotonicTime now = router_.get_runtime().get_time();
  if (current != nullptr && next_link_ == nullptr && now < next_move_time_) return current;
  NodeLink* best =
      router_.is_lagging() ? select_lagging_link(current) : select_strict_link(current);
  if (current != nullptr) return best != nullptr ? best : current;
  // A strict client has only the masters until it has selected a read node.
  const bool is_provisional = !router_.is_lagging() && router_.get_preferred_read_nodes().empty();
  next_move_time_ = is_provisional ? now : now + kMinSubscriptionDuration;
  barrier_link_ = next_link_ = nullptr;
  return best;
}

Task<> NodeSelector::record_window(NodeLink& current, bool is_granted) {
  NodeLink* other = std::exchange(barrier_link_, nullptr);
  if (is_granted) co_return;
  if (other != nullptr && other != &current) {
    next_link_ = other;
  } else {
    barrier_link_ = co_await find_barrier_link(router_);
  }
}

NodeLink* NodeSelector::select_lagging_link(NodeLink* current) {
  const MonotonicTime now = router_.get_runtime().get_time();
  NodeLink* best = select_node(router_, Destination::reader, [&](const NodeLink& link) {
    return !link.is_master() || &link == current ||
           router_.admit_to_masters(Destination::reader, now);
  });
  return current != nullptr && best != nullptr && best->is_demoted(now) ? current : best;
}

// A subscription that works moves only to a node of a better rank, or away from one that is demoted
// for long because it is slow.
NodeLink* NodeSelector::select_strict_link(NodeLink* current) {
  if (next_link_ != nullptr) return next_link_;
  const MonotonicTime now = router_.get_runtime().get_time();
  StrictReadPolicy& policy = router_.get_strict_policy();
  const StrictReadPolicy::Choice choice =
      policy.choose_node(router_.get_preferred_read_nodes(), now, /*may_connect=*/true,
                         [](const NodeLink&) { return false; });
  NodeLink* best = choice.allows_masters ? select_node(router_, Destination::master,
                                                       [](const NodeLink&) { return true; })
                                         : nullptr;
  if (best == nullptr) best = choice.read_node;
  if (current == nullptr || best == nullptr) return best;
  const std::vector<NodeLink*>& ranking = router_.get_links(Destination::reader);
  const bool is_better = current->is_demoted(now + kMinSubscriptionDuration) ||
                         std::ranges::find(ranking, best) < std::ranges::find(ranking, current);
  return is_better && !best->is_demoted(now) && !policy.has_missed_barrier(*best, now) ? best
                                                                                       : current;
}

}  // namespace quorumfs::client
