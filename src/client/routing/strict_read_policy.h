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
  void record_answer(const NodeLink& link) { refusals_.erase(&link); }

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
};

}  // namespace quorumfs::client
