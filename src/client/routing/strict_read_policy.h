#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>

#include "protocol/health/health_monitor.h"

namespace quorumfs::client {

// Decides which of a client's preferred read nodes gets a copy of a strict query, and when the
// masters may. A node that refuses those queries is not demoted, since it can still serve lagging
// ones. See journal/read-barriers.md.
class StrictReadPolicy {
 public:
  struct Choice {
    NodeLink* read_node = nullptr;
    bool allows_masters = false;  // They then precede `read_node`.
  };

  explicit StrictReadPolicy(HealthMonitor& health) : health_(health) {}

  // It probes the silent ones of `read_nodes`.
  Choice choose_node(std::span<NodeLink* const> read_nodes, MonotonicTime now, bool may_connect,
                     absl::FunctionRef<bool(const NodeLink&)> has_copy);

  void record_refusal(const NodeLink& link, MonotonicTime now);
  void record_lost_hedge(const NodeLink& link, MonotonicTime now);
  void record_answer(const NodeLink& link);

  // A node that gets no barriers may be cut off from its sources of chunks too. These consider only
  // the last few seconds, and only the time since the node's last answer.
  bool has_refused_barrier(const NodeLink& link, MonotonicTime now) const;
  // Also true after a lost hedge, which hides a refusal, unless a transfer has completed since.
  bool has_missed_barrier(const NodeLink& link, MonotonicTime now) const;

  // True if none of `read_nodes` is expected to get a chunk, so that the masters must serve it.
  bool allows_master_transfers(std::span<NodeLink* const> read_nodes, MonotonicTime now) const;

 private:
  // Since the node's last answer.
  struct Refusals {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };

  bool is_refusing(const NodeLink& link, MonotonicTime now) const;
  bool has_outage(NodeLink& link, MonotonicTime now) const;

  HealthMonitor& health_;
  absl::flat_hash_map<const NodeLink*, Refusals> refusals_;
  absl::flat_hash_map<const NodeLink*, MonotonicTime> lost_hedge_times_;
};

}  // namespace quorumfs::client
