#pragma once

#include <array>

#include "client/config/client_options.h"
#include "client/routing/strict_read_policy.h"
#include "protocol/health/health_monitor.h"
#include "protocol/health/hedge_timer.h"
#include "protocol/health/retry_budget.h"

namespace quorumfs::client {

enum class Destination : uint8_t {
  master,
  reader,         // Any node if the client uses read nodes, and otherwise the masters.
  chunk_holder,   // ClientOptions::chunk_node, then the readers.
  strict_reader,  // The readers, as StrictReadPolicy selects them.
};

// Requests of one class have similar latency. Those named bulk use bulk connections.
enum class RequestClass : uint8_t {
  query,
  mutation,
  bulk_read,
  bulk_write,
  barrier_query,  // A read node answers it only after a barrier round.
};

// Knows a client's nodes and ranks them. RoutedCall sends the requests.
class Router : public HealthMonitor {
 public:
  Router(Runtime& runtime, Network& network, const ClientOptions& options);

  bool is_lagging() const { return is_lagging_; }
  bool is_offline() const { return is_offline_; }
  // True if the configuration has a read node that the client may use.
  bool has_read_nodes() const {
    return !candidates_.empty() || !get_preferred_read_nodes().empty();
  }

  // Calls fail after the first. The second scales waits that must end even without a timeout.
  Duration get_timeout() const { return has_timeout_ ? timeout_ : kNoTimeout; }
  Duration get_configured_timeout() const { return timeout_; }
  void disable_timeout() { has_timeout_ = false; }

  // Returns the nodes in order of preference, whatever their health. The second is in another rack
  // than the first, if possible.
  const std::vector<NodeLink*>& get_links(Destination destination) const {
    if (destination == Destination::strict_reader) destination = Destination::reader;
    return rankings_[to_underlying(destination)];
  }

  // Returns the readers that precede the masters.
  std::span<NodeLink* const> get_preferred_read_nodes() const;
  StrictReadPolicy& get_strict_policy() { return strict_policy_; }

  // Call it when a node has answered a query or opened a session. Until then a strict client uses
  // only the masters, so that it adopts their volume and history, and not those of a stale node.
  void enable_read_nodes();

  // Waits until a read node is selected, but not for one that is slow to respond.
  Task<> wait_for_selection();

  // Returns false if a request for `destination` must stay with the read nodes. They are many, so
  // the masters could not take over their load when all are slow. See journal/read-overload.md.
  bool admit_to_masters(Destination destination, MonotonicTime now);

  // Periodically probes the best two nodes for `destination`. That refreshes the topology and keeps
  // a standby connection open. It also demotes a node that is slower than its alternatives.
  void refresh_links(Destination destination, MonotonicTime now);

  // Fetches the topology if `epoch` is newer than at the last fetch. A periodic refresh alone could
  // come after every known master has been replaced.
  void observe_membership_epoch(uint64_t epoch);

  // Call it when a transfer has stalled. A firewall may have dropped the idle bulk connections, so
  // it pings them all at once, which replaces those that no longer answer.
  void check_bulk_connections(MonotonicTime now);

  // Returns the age from which a request is unusually slow.
  Duration get_hedge_delay(RequestClass request_class) const;
  void record_latency(RequestClass request_class, Duration latency);

  // Returns how long a transfer stays with a read node that has missed a probe.
  Duration get_transfer_failover_delay() const;

  RetryBudget& get_hedge_budget() { return hedge_budget_; }

 private:
  enum class ProbeKind : uint8_t { ping, topology };

  // Unlike Duration::max(), it can be added to a time.
  static constexpr Duration kNoTimeout = std::chrono::years(100);

  void set_read_nodes(std::span<NodeLink* const> read_nodes);
  Task<> select_read_nodes();
  void merge_topology(const std::vector<NodeDescriptor>& nodes);
  void probe_best_links(Destination destination, size_t count, MonotonicTime now, ProbeKind kind);
  Task<> compare_latencies(Destination destination);
  Task<Status> fetch_topology(NodeLink& link);
  void handle_silence(const NodeLink& link, MonotonicTime now) override;

  Runtime& runtime_;
  const Duration timeout_;
  bool has_timeout_ = true;
  const bool is_offline_;
  const std::string rack_;
  const std::string chunk_node_;
  bool is_lagging_ = false;
  bool uses_read_nodes_ = false;
  std::array<std::vector<NodeLink*>, 3> rankings_;  // By Destination.
  std::array<HedgeTimer, 5> hedge_timers_;          // By RequestClass.
  // The highest recent latency of a bulk read. Unlike a HedgeTimer, it shows a saturated link after
  // one transfer. The initial value assumes such a link, since many clients may start together.
  Duration peak_transfer_latency_ = 60ms;
  MonotonicTime peak_transfer_expiry_time_;
  RetryBudget hedge_budget_{/*max_token_count=*/8, /*tokens_per_second=*/1};
  // Limits the share of the time in which a lagging client sends queries to the masters. It covers
  // any single stall of the read nodes until they count as failed, but not their steady overload.
  RetryBudget fallback_budget_{/*max_token_count=*/24, /*tokens_per_second=*/1};
  MonotonicTime fallback_end_time_;
  std::array<MonotonicTime, 3> next_refresh_times_;  // By Destination.
  MonotonicTime next_bulk_check_time_;
  std::array<MonotonicTime, 3> next_comparison_times_;  // An overload makes comparisons rarer.
  uint64_t observed_membership_epoch_ = 0;
  uint64_t fetched_membership_epoch_ = 0;
  StrictReadPolicy strict_policy_{*this};
  std::vector<NodeLink*> candidates_;  // The ranked read nodes, until one of them is selected.
  bool has_preferred_node_ = false;
  bool is_selecting_ = false;
  Notifier nodes_sampled_;
  TaskScope selection_;
  TaskScope bulk_checks_;
};

// Returns the node of `options` that has `name`, or null.
const NodeDescriptor* find_node(const ClientOptions& options, std::string_view name);

}  // namespace quorumfs::client
