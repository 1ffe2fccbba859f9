// Moves a caller away from a node that answers, but always late. See journal/slow-nodes.md.
#pragma once

#include <vector>

#include "protocol/health/health_monitor.h"

namespace quorumfs {

// Any node answers at once. A master returns its median round trip to the other masters, and a
// read node the usual wait for a barrier. Both come from far more samples than one caller has.
struct GetNodeLatencyRequest {
  static constexpr MessageType kType{110};
  using Response = Duration;
};

// A node with at most this latency is never demoted.
constexpr Duration kMaxNormalLatency = 10ms;

// True if `latency` exceeds `other` by more than the load of a LAN explains.
bool is_much_longer(Duration latency, Duration other);

// Asks the connected `links` in order, up to the first with a normal latency. Demotes those whose
// latency is much longer than another's. So if all are slow, as in an overload, nothing moves.
Task<> demote_slow_nodes(Runtime& runtime, std::vector<NodeLink*> links);

}  // namespace quorumfs
