#include "node/start_node.h"

#include "node/cache.h"
#include "node/master.h"
#include "node/slave.h"

namespace quorumfs::node {

Task<Result<std::unique_ptr<Node>>> start_node(Environment environment, NodeOptions options) {
  if (options.self.role == NodeRole::slave) return start_slave(environment, std::move(options));
  if (options.self.role == NodeRole::cache) return start_cache(environment, std::move(options));
  return start_master(environment, std::move(options));
}

}  // namespace quorumfs::node
