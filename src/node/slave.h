#pragma once

#include "node/node.h"

namespace quorumfs::node {

// Starts a read node that holds a full copy of the tree, its snapshots and its chunks.
Task<Result<std::unique_ptr<Node>>> start_slave(Environment environment, NodeOptions options);

}  // namespace quorumfs::node
