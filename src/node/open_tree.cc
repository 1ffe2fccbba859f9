#include "node/open_tree.h"

#include "base/log.h"
#include "base/text.h"
#include "btree/tree_reader.h"
#include "fs/queries/query.h"

namespace quorumfs::node {
namespace {

Task<Status> check_volume(btree::Tree& tree) {
  btree::TreeReader reader(tree);
  QFS_CO_TRY(co_await btree::run_read(reader, [&] { return fs::read_applied_state(reader); }));
  co_return {};
}

}  // namespace

Task<Result<std::unique_ptr<btree::Tree>>> open_tree(const Environment& environment,
                                                     const NodeOptions& options) {
  const btree::TreeOptions tree_options{.page_size = options.tree_page_size,
                                        .cache_size = options.page_cache_size};
  auto tree = co_await btree::Tree::open(environment.runtime, environment.data_disk, tree_options);
  if (tree) {
    if (const Status status = co_await check_volume(**tree); !status) tree = status.error();
  }
  if (tree && (*tree)->get_statistics().page_size != options.tree_page_size) {
    co_return make_error(ErrorCode::invalid_argument,
                         "tree_page_size is {}, but the tree was created with {}: restore that "
                         "setting, or see \"Upgrade or change the configuration\" in the runbook",
                         format_size(options.tree_page_size),
                         format_size((*tree)->get_statistics().page_size));
  }
  if (!tree.has_error(ErrorCode::corruption)) co_return tree;
  QFS_LOG(error, "the tree is damaged and will be copied from other nodes: {}", tree.error());
  co_return co_await btree::Tree::create(environment.runtime, environment.data_disk, tree_options);
}

}  // namespace quorumfs::node
