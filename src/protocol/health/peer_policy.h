#pragma once

#include "base/units.h"

namespace quorumfs {

// How a process judges the nodes that it calls. The defaults are those of a client. See
// journal/peer-health.md.
struct PeerPolicy {
  // A node with calls in progress gets a probe after an interval without a response. The interval
  // doubles while the node answers nothing else.
  Duration min_probe_interval = 5ms;
  Duration max_first_probe_interval = 50ms;
  Duration max_probe_interval = 1s;
  Duration silent_probe_interval = 50ms;

  // A node is silent if it misses a probe by this timeout and the allowances.
  Duration silence_timeout = 15ms;
  Duration handshake_allowance = 25ms;
  Duration connection_reset_timeout = 3s;

  // A slower probe measures a pause of the node, and not the network or the load.
  Duration max_probe_sample = 250ms;
  // A late probe raises the node's allowance by about one step at most.
  Duration master_allowance_step = 30ms;
  Duration read_node_allowance_step = 150ms;
  Duration max_allowance = 2s;
  Duration allowance_lifetime = 10s;

  // Also the time that a node gets to catch up after it was silent.
  Duration demotion_duration = 1s;
  // After a longer silence, the callers return to the node at random times within its length or
  // this one, since its caches are outdated.
  Duration max_return_delay{};
  size_t max_lost_hedge_count = 3;  // Within demotion_duration.

  // An overload explains a shorter silence of a read node.
  Duration min_query_outage = 1s;
  Duration min_transfer_outage = 3s;
  Duration transfer_suspension = 30s;

  bool logs_silence = true;
};

// A node that changes its source moves the load of many clients, so it waits longer. It has
// several monitors for each peer, and logs only a change of its upstream.
constexpr PeerPolicy kNodePeerPolicy{
    .silence_timeout = 40ms, .read_node_allowance_step = 30ms, .logs_silence = false};

}  // namespace quorumfs
