#include "node/open_tree.h"

#include "base/log.h"

namespace quorumfs::node {

Task<Result<std::unique_ptr<btree::Tree>>> open_tree(const Environment& environment,
                                                     const NodeOptions& options) {
  const btree::TreeOptions tree_options{.page_size = options.tree_page_size,
                                        .cache_size = options.page_cache_size};
  auto tree = co_await btree::Tree::open(environment.runtime, environment.data_disk, tree_options);
  if (!tree.has_error(ErrorCode::corruption)) co_return tree;
  QFS_LOG(error, "discarding the damaged tree: {}", tree.error());
  co_return co_await btree::Tree::create(environment.runtime, environment.data_disk, tree_options);
}

}  // namespace quorumfs::node
