// Moves a caller away from a node that answers, but always late. See journal/slow-nodes.md.
#pragma once

#include <vector>

#include "protocol/health/health_monitor.h"

namespace quorumfs {

// Any node answers at once. A master returns the usual time of a commit or its median round trip to
// the other masters, and a read node the usual wait for a barrier. These come from far more samples
// than one caller has.
struct GetNodeLatencyRequest {
  static constexpr MessageType kType{110};
  using Response = Duration;
};

// A node with at most this latency is never slow.
constexpr Duration kMaxNormalLatency = 10ms;

// True if `latency` exceeds `other` by more than the load of a LAN explains.
bool is_much_longer(Duration latency, Duration other);

// Asks the first connected one of `links`, and the others unless its latency is normal. Marks those
// as slow whose latency is much longer than the median, and clears the others. So at least half of
// the nodes keep their callers. Returns false if all have a high latency alike, as in an overload.
Task<bool> mark_slow_nodes(Runtime& runtime, std::vector<NodeLink*> links);

}  // namespace quorumfs
