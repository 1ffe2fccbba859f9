#pragma once

#include "consensus/replicated_log.h"

namespace quorumfs::node {

// Registers a master's handlers for GetTopologyRequest, AddMasterRequest, RemoveMasterRequest and
// TrustDiskRequest.
void add_membership_handlers(Runtime& runtime, RpcServer& server, consensus::ReplicatedLog& log,
                             std::vector<NodeDescriptor> configured_nodes);

}  // namespace quorumfs::node
