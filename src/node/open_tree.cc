#include "node/open_tree.h"

#include <algorithm>

#include "base/log.h"
#include "base/text.h"
#include "btree/page_repair.h"
#include "btree/tree_reader.h"
#include "consensus/log_store.h"
#include "fs/queries/query.h"

namespace quorumfs::node {
namespace {

// A page or a manifest that is unreadable during an outage of the device looks damaged. The next
// attempt either succeeds, or fails to read the superblocks, which stops the node.
constexpr int kOpenAttemptCount = 3;
constexpr Duration kRetryInterval = 100ms;

Task<bool> has_only_damaged_leaves(btree::Tree& tree) {
  const btree::TreeDamage damage = co_await btree::find_damaged_pages(tree);
  co_return !damage.pages.empty() &&
      std::ranges::all_of(damage.pages, [](const auto& page) { return page.leaf.has_value(); });
}

Task<Result<bool>> can_replay_log(const Environment& environment, NodeRole role, Txid txid) {
  if (role != NodeRole::master) co_return false;
  consensus::LogStore store(environment.runtime, environment.runtime_counter);
  co_return co_await store.has_all_entries(environment.log_disk, txid);
}

Task<Result<std::unique_ptr<btree::Tree>>> open_and_check(const Environment& environment,
                                                          NodeRole role,
                                                          const btree::TreeOptions& options,
                                                          bool accepts_damaged_leaf) {
  auto tree =
      QFS_CO_TRY(co_await btree::Tree::open(environment.runtime, environment.data_disk, options));
  btree::TreeReader reader(*tree);
  const auto state =
      co_await btree::run_read(reader, [&] { return fs::read_applied_state(reader); });
  if (accepts_damaged_leaf && state.has_error(ErrorCode::corruption) &&
      co_await has_only_damaged_leaves(*tree)) {
    // The replay needs no other node, unlike the repair of the leaf.
    const bool can_replay =
        QFS_CO_TRY(co_await can_replay_log(environment, role, tree->get_txid()));
    if (!can_replay) co_return std::move(tree);
  }
  QFS_CO_TRY(state);
  co_return std::move(tree);
}

}  // namespace

Task<Result<std::unique_ptr<btree::Tree>>> open_tree(const Environment& environment,
                                                     const NodeOptions& options) {
  const btree::TreeOptions tree_options{.page_size = options.tree_page_size,
                                        .cache_size = options.page_cache_size};
  auto tree = co_await open_and_check(environment, options.self.role, tree_options,
                                      /*accepts_damaged_leaf=*/false);
  for (int count = 1; count < kOpenAttemptCount && tree.has_error(ErrorCode::corruption); ++count) {
    co_await environment.runtime.sleep_for(kRetryInterval);
    tree = co_await open_and_check(environment, options.self.role, tree_options,
                                   count == kOpenAttemptCount - 1);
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
