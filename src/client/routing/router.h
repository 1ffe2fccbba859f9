#pragma once

#include <list>

#include "client/config/client_options.h"
#include "client/routing/fallback_budget.h"
#include "client/routing/hedge_policy.h"
#include "client/routing/node_link.h"

namespace quorumfs::client {

enum class Destination : uint8_t {
  master,
  reader,        // The masters, or any node if the client is lagging.
  chunk_holder,  // ClientOptions::chunk_node, then the readers.
};

// Knows the nodes, ranks them and tracks their health. RoutedCall sends the requests.
//
// A slow response does not tell a stopped node from a busy cluster, so the router sends a probe
// that needs neither disk nor quorum, and only a node that misses it is silent. All probes start
// from requests: an idle router does nothing.
class Router {
 public:
  // Notified when a node is demoted, becomes silent or responds again.
  struct Observer : AutoUnlinkHook {
    Notifier notifier;
  };

  enum class ProbeKind : uint8_t { ping, topology };

  Router(Runtime& runtime, Network& network, const ClientOptions& options);

  Runtime& get_runtime() const { return runtime_; }
  HedgePolicy& get_hedge_policy() { return hedge_policy_; }
  bool is_lagging() const { return is_lagging_; }
  bool is_offline() const { return is_offline_; }

  // Calls fail after the first. The second scales waits that must end even without a timeout.
  Duration get_timeout() const { return has_timeout_ ? timeout_ : kNoTimeout; }
  Duration get_configured_timeout() const { return timeout_; }
  void disable_timeout() { has_timeout_ = false; }

  // Returns the nodes in order of preference, whatever their health. The second is in another rack
  // than the first, if possible.
  const std::vector<NodeLink*>& get_links(Destination destination) const {
    return rankings_[to_underlying(destination)];
  }

  // Returns false if a request for `destination` must stay with the read nodes. They are many, so
  // the masters could not take over their load when all are slow. See journal/read-overload.md.
  bool admit_to_masters(Destination destination, MonotonicTime now);

  void add_observer(Observer& observer) { observers_.push_back(observer); }

  // Periodically probes the best two nodes for `destination`. That refreshes the topology and keeps
  // a standby connection open.
  void refresh_links(Destination destination, MonotonicTime now);

  // Fetches the topology if `epoch` is newer than at the last fetch. A periodic refresh alone could
  // come after every known master has been replaced.
  void observe_membership_epoch(uint64_t epoch);

  // Probes the node whenever it stops responding, for as long as it has calls in progress.
  void start_monitoring(NodeLink& link, RequestClass request_class) {
    if (link.begin_monitoring()) tasks_.spawn(monitor_node(link, request_class));
  }

  void start_probe(NodeLink& link, MonotonicTime now, ProbeKind kind = ProbeKind::ping);
  void record_response(NodeLink& link, MonotonicTime now, Duration latency);
  void demote_node(NodeLink& link);
  void mark_silent(NodeLink& link, Error reason);

 private:
  // Unlike Duration::max(), it can be added to a time.
  static constexpr Duration kNoTimeout = std::chrono::years(100);

  std::vector<NodeLink*> rank_links(bool selects_masters, const NodeDescriptor* preferred);
  void merge_topology(const std::vector<NodeDescriptor>& nodes);
  void probe_best_links(Destination destination, size_t count, MonotonicTime now, ProbeKind kind);
  Task<> monitor_node(NodeLink& link, RequestClass first_request_class);
  Task<> probe_node(NodeLink& link, ProbeKind kind);
  Task<Status> send_probe(NodeLink& link, ProbeKind kind);
  Task<> detect_silence(NodeLink& link);
  Duration get_handshake_allowance() const;
  void notify_observers();

  Runtime& runtime_;
  Network& network_;
  const Duration timeout_;
  bool has_timeout_ = true;
  const bool is_offline_;
  bool is_lagging_ = false;
  std::list<NodeLink> links_;  // Never erased, because calls in progress point to them.
  std::array<std::vector<NodeLink*>, 3> rankings_;  // By Destination.
  HedgePolicy hedge_policy_;
  FallbackBudget fallback_budget_;
  Duration probe_latency_{};                         // A moving average.
  std::array<MonotonicTime, 3> next_refresh_times_;  // By Destination.
  uint64_t observed_membership_epoch_ = 0;
  uint64_t fetched_membership_epoch_ = 0;
  AutoUnlinkList<Observer> observers_;
  TaskScope tasks_;
};

// Returns the node of `options` that has `name`, or null.
const NodeDescriptor* find_node(const ClientOptions& options, std::string_view name);

}  // namespace quorumfs::client
