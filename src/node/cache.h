#pragma once

#include "node/node.h"

namespace quorumfs::node {

// Starts a read node that holds the records and chunks that its clients have recently read.
Task<Result<std::unique_ptr<Node>>> start_cache(Environment environment, NodeOptions options);

}  // namespace quorumfs::node
