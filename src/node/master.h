#pragma once

#include "node/node.h"

namespace quorumfs::node {

// Starts a node that holds a full copy, votes, takes mutations and serves strict reads.
Task<Result<std::unique_ptr<Node>>> start_master(Environment environment, NodeOptions options);

}  // namespace quorumfs::node
