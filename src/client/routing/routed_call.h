// Sends one request to the cluster, as copies to several nodes if necessary.
#pragma once

#include <span>

#include "client/routing/call_window.h"
#include "client/routing/router.h"
#include "client/routing/wait_timer.h"

namespace quorumfs::client {

struct Route {
  Destination destination = Destination::master;
  RequestClass request_class = RequestClass::query;
  size_t first_rank = 0;     // Starts further down the ranking, to get another node's answer.
  bool has_timeout = true;   // If false, the call continues until its outcome is known.
  bool is_balanced = false;  // Another master may take it if this client keeps the first one busy.
  Duration minimum_hedge_delay{};
  NodeLink* first_link = nullptr;    // Precedes the ranking, unless it is silent or demoted.
  CallWindow::Slot* slot = nullptr;  // Null if the call is exempt from back-pressure.
  bool* may_have_run = nullptr;  // Receives, after session_expired, whether the outcome is unknown.
};

// Decides when and where the copies of one request go. A new copy is sent:
// - at once if the nodes of all earlier ones refused it or were demoted (failover), unless the
//   next node is as slow;
// - within the hedge budget if the earlier ones are merely slow;
// - after a back-off if a node asked for that, or every node has refused it.
// A request that read nodes can serve goes to a master only if Router::admit_to_masters or,
// if it is strict, the StrictReadPolicy agrees.
// A copy whose connection shows progress is neither hedged nor timed out.
class RoutedCall {
 public:
  // Bounds how long a node that answers probes can hold a copy without answering it.
  static constexpr Duration kCopyTimeout = 10s;

  RoutedCall(Router& router, Route route);

  // Returns the node that must get a copy now, or null. It may finish the call instead.
  NodeLink* plan_copy();

  // Waits until plan_copy has something new to consider.
  TimedAwaiter wait_for_event() { return timer_.wait_until(observer_.notifier, wake_time_); }

  // Returns true if the call was refused as overloaded, and must await its slot again.
  bool requeue_if_refused();

  // Selects the channel for the copy that plan_copy has just returned.
  NodeLink::ChannelUse begin_copy(NodeLink& link);
  // Call it when a copy has waited for a handshake. Returns false, and forgets that copy, if
  // another one has left meanwhile.
  bool confirm_copy(NodeLink& link);
  void record_success(NodeLink& link);
  void record_failure(NodeLink& link, Error error);

  bool is_finished() const { return is_finished_; }
  Error take_error() { return std::move(error_); }

 private:
  struct Copy {
    // True if the copy is expected to be answered.
    bool is_viable() const {
      return is_in_flight && !link->is_silent() &&
             (is_read_node_transfer || link->get_demotion_count() == demotion_count);
    }

    NodeLink* link = nullptr;
    MonotonicTime send_time;
    uint64_t demotion_count = 0;  // Of the link, at send_time.
    bool is_in_flight = true;
    bool is_read_node_transfer = false;
    const RpcChannel* channel = nullptr;
    MonotonicTime plan_time = send_time;
    bool has_left = false;
  };

  bool is_delayed_by_congestion() const;
  MonotonicTime get_progress_time() const;
  MonotonicTime get_earliest_hedge_time(const Copy& copy) const;
  NodeLink* plan_master_transfer(MonotonicTime now);
  NodeLink* plan_hedge(MonotonicTime now);
  NodeLink* plan_failover(MonotonicTime now);
  bool may_overtake(NodeLink& link, MonotonicTime now);
  bool is_cut_off() const;  // True if all masters are silent.
  NodeLink* select_link(MonotonicTime now, bool may_connect);
  NodeLink* select_strict_reader(MonotonicTime now, bool may_connect);
  NodeLink* select_link_from(std::span<NodeLink* const> links, MonotonicTime now, bool may_connect);
  bool admit_to_masters(MonotonicTime now);
  bool has_used_half_of_timeout() const;
  MonotonicTime get_earliest_failover_time() const;
  Duration get_stall_period() const { return router_.get_configured_timeout() / 3; }
  MonotonicTime get_stall_time(const Copy& transfer, Duration period) const;
  bool is_avoided(const NodeLink& link, MonotonicTime now) const;
  bool reads_chunk_from_read_node(const NodeLink& link) const;
  bool reads_chunk_for_strict_client(const NodeLink& link) const;
  bool reads_strictly_from_read_node(const NodeLink& link) const;
  size_t get_excess_call_count(NodeLink& link) const;
  Copy* find_copy(const NodeLink& link);
  void delay_next_copy(MonotonicTime now, Duration minimum_delay);
  void finish_without_result(bool is_rejected);
  bool is_mutation() const;
  bool is_bulk() const;

  Router& router_;
  const Route route_;
  Router::Observer observer_;
  WaitTimer timer_;
  Duration max_elapsed_;  // The value of `timer_` at which the call times out.
  MonotonicTime wake_time_;
  MonotonicTime next_send_time_;

  // The current round, in which each node gets at most one copy.
  absl::InlinedVector<Copy, 2> copies_;
  size_t rejection_count_ = 0;
  bool has_transient_failure_ = false;
  Duration outage_duration_{};  // The elapsed time when a master last ended a cut-off.
  bool was_cut_off_ = false;    // When the current delay began.
  bool prefers_masters_ = false;
  bool has_overload_refusal_ = false;
  bool has_awaited_slot_ = route_.slot != nullptr;  // Since the last plan_copy.

  // Progress restarts the timeout while this is positive, so a call that keeps failing still ends.
  int remaining_failure_count_ = 3;

  bool is_finished_ = false;
  bool may_have_run_ = false;
  Error error_;
  const NodeLink* error_link_ = nullptr;
};

template <typename Response, typename Exchange>
Task<> send_copy(RoutedCall& call, NodeLink& link, NodeLink::ChannelUse channel,
                 const Exchange& exchange, std::optional<Response>& response) {
  if (!channel.get_rpc().is_connected()) {
    co_await channel.get_rpc().wait_for_connection();
    if (call.is_finished() || !call.confirm_copy(link)) co_return;
  }
  Result<Response> result = co_await exchange(channel.get_rpc());
  if (call.is_finished()) co_return;
  if (!result) co_return call.record_failure(link, std::move(result.error()));
  response = std::move(*result);
  call.record_success(link);
}

// Like call_cluster, but `Task<Result<Response>> exchange(RpcChannel&)` sends each copy.
template <typename Response, typename Exchange>
Task<Result<Response>> route_call(Router& router, Route route, Exchange exchange) {
  RoutedCall call(router, route);
  std::optional<Response> response;
  TaskScope copies;
  while (!call.is_finished()) {
    if (NodeLink* link = call.plan_copy()) {
      copies.spawn(send_copy(call, *link, call.begin_copy(*link), exchange, response));
    }
    if (!call.is_finished()) co_await call.wait_for_event();
    if (call.requeue_if_refused()) co_await *route.slot;
  }
  if (!response) co_return call.take_error();
  co_return std::move(*response);
}

// Returns the first response to `request`, which must be safe to send more than once. After the
// client's timeout it fails with no_quorum if a mutation had no effect, and otherwise with timeout.
template <typename Request>
Task<Result<typename Request::Response>> call_cluster(Router& router, const Request& request,
                                                      Route route) {
  return route_call<typename Request::Response>(router, route, [&request](RpcChannel& channel) {
    return channel.call(request, RoutedCall::kCopyTimeout);
  });
}

}  // namespace quorumfs::client
