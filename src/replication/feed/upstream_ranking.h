#pragma once

#include <span>
#include <vector>

#include "protocol/topology.h"

namespace quorumfs::replication {

// Returns the nodes that the read node `self` may follow, best first: those in `preferred_names`,
// then for a cache the slaves, then the masters. If there is no slave, the first few caches relay
// to the others. Within a tier, nodes in the rack of `self` come first, and nodes of one role get
// different rotations, which spreads them evenly.
std::vector<NodeDescriptor> rank_upstreams(const NodeDescriptor& self,
                                           std::span<const NodeDescriptor> nodes,
                                           std::span<const std::string> preferred_names);

}  // namespace quorumfs::replication
