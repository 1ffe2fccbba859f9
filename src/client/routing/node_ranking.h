// The order in which a client uses its nodes. See journal/read-barriers.md.
#pragma once

#include <span>

#include "protocol/health/health_monitor.h"

namespace quorumfs::client {

// A client tries this many read nodes before the masters, and the others after them.
constexpr size_t kPreferredReadNodeCount = 4;

// Orders `links` at random, so that the clients of a failed node spread over all others. But
// `preferred` comes first, up to two nodes in `rack` next, and then nodes of racks that differ from
// the earlier ones. `preferred` may be null, and `rack` empty.
std::vector<NodeLink*> rank_links(std::span<NodeLink* const> links, const NodeDescriptor* preferred,
                                  std::string_view rack, Random& random);

struct NodeSample {
  NodeLink* link = nullptr;
  std::optional<Duration> round_trip;  // Unset if the node does not serve strict queries.
  uint64_t client_count = 0;
};

// Measures all `links` at once. A node that does not respond delays the result by a second.
Task<std::vector<NodeSample>> sample_nodes(HealthMonitor& health, std::vector<NodeLink*> links);

// Orders the nodes that serve before the others, then those in `rack`, then the near ones, and then
// by load. Outside `rack`, the second is in another rack than the first if an equally near one is.
void sort_samples(std::vector<NodeSample>& samples, std::string_view rack);

}  // namespace quorumfs::client
