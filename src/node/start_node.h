#pragma once

#include "node/node.h"

namespace quorumfs::node {

// Recovers the node from its disks and returns once it listens.
Task<Result<std::unique_ptr<Node>>> start_node(Environment environment, NodeOptions options);

}  // namespace quorumfs::node
