#pragma once

#include <list>

#include "protocol/health/node_link.h"
#include "protocol/health/retry_budget.h"

namespace quorumfs {

// Tracks the health of the nodes that a client or another node calls.
//
// A slow response does not tell a stopped node from a busy cluster, so the monitor sends a probe
// that needs neither disk nor quorum, and only a node that misses it is silent. All probes start
// from requests: an idle monitor does nothing.
class HealthMonitor {
 public:
  // Notified when a node is demoted, becomes silent or responds again.
  struct Observer : AutoUnlinkHook {
    Notifier notifier;
  };

  HealthMonitor(Runtime& runtime, Network& network, const PeerPolicy& policy)
      : runtime_(runtime), network_(network), policy_(policy) {}
  virtual ~HealthMonitor() = default;

  Runtime& get_runtime() const { return runtime_; }
  const PeerPolicy& get_policy() const { return policy_; }

  // Adds the link if `node` is new. A link lives as long as the monitor.
  NodeLink& get_link(const NodeDescriptor& node);

  void add_observer(Observer& observer) { observers_.push_back(observer); }

  // Probes the node whenever it stops responding, for as long as it has calls in progress. The
  // first of them is unusually slow after `hedge_delay`.
  void start_monitoring(NodeLink& link, Duration hedge_delay) {
    link.record_hedge_delay(hedge_delay);
    if (link.begin_monitoring()) tasks_.spawn(monitor_node(link));
  }

  // Both do nothing if a probe is in progress. The first sends a ping.
  void start_probe(NodeLink& link, MonotonicTime now);
  void start_probe(NodeLink& link, MonotonicTime now, Task<Status> probe);

  // Returns how long a connection may show no progress because the transfers of the others, which
  // do, saturate this process's link.
  Duration get_saturation_allowance(MonotonicTime now) const;

  void record_response(NodeLink& link, MonotonicTime now, Duration latency);
  void demote_node(NodeLink& link);
  void mark_silent(NodeLink& link, Error reason);

  // Sends `request` on `channel` of `link`, whose node may hold it for `wait` by design, and then
  // has `timeout` to respond. Fails as soon as the node is found silent. Such a long poll causes a
  // probe only when it is overdue or another node becomes silent, so it costs an idle node nothing.
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(NodeLink& link, NodeLink::Channel& channel,
                                                     const Request& request, Duration wait,
                                                     Duration timeout) {
    Observer observer;
    add_observer(observer);
    const MonotonicTime send_time = runtime_.get_time();
    std::optional<Result<typename Request::Response>> response;
    const auto exchange = [&]() -> Task<> {
      response = co_await channel.rpc.call(request, wait + timeout);
      observer.notifier.notify_all();
    };
    TaskScope scope;
    scope.spawn(exchange());
    scope.spawn(monitor_call(link, channel, send_time + wait));
    while (!response && !link.is_silent()) co_await observer.notifier.wait();
    if (!response) co_return link.get_silence_reason();
    record_outcome(link, *response ? Status() : response->error(), send_time);
    co_return std::move(*response);
  }

  // Updates the health of `link` from the outcome of a request that was sent at `send_time`.
  void record_outcome(NodeLink& link, const Status& status, MonotonicTime send_time);

 protected:
  std::list<NodeLink>& get_all_links() { return links_; }
  NodeLink& add_link(const NodeDescriptor& node) {
    return links_.emplace_back(runtime_, network_, node, policy_);
  }

 private:
  // Called when `link` has become silent.
  virtual void handle_silence(const NodeLink& /*link*/, MonotonicTime /*now*/) {}

  Task<> monitor_call(NodeLink& link, NodeLink::Channel& channel, MonotonicTime due_time);
  Task<> monitor_node(NodeLink& link);
  Task<> probe_node(NodeLink& link, Task<Status> probe);
  Task<Status> send_ping(NodeLink& link) const;
  Task<> detect_silence(NodeLink& link);
  Duration get_common_allowance(const NodeLink& link, MonotonicTime now) const;
  Duration get_handshake_allowance() const;
  Duration get_min_round_trip() const;
  void notify_observers();

  Runtime& runtime_;
  Network& network_;
  const PeerPolicy policy_;
  std::list<NodeLink> links_;  // Never erased, because calls in progress point to them.
  Duration probe_latency_{};   // A moving average.
  // Of the probes for a call that is neither unusually slow nor older than
  // max_first_probe_interval.
  RetryBudget early_probe_budget_{/*max_token_count=*/16, /*tokens_per_second=*/0.5};
  AutoUnlinkList<Observer> observers_;
  Notifier silence_detected_;
  TaskScope tasks_;
};

}  // namespace quorumfs
