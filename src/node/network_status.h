#pragma once

#include "io/network.h"
#include "protocol/admin_messages.h"

namespace quorumfs::node {

// Adds the metrics and the problems of a node's credential and connections.
void append_network_status(const Network& network, NodeStatus& status);

}  // namespace quorumfs::node
