#include "node/tree_query_executor.h"

#include "btree/tree_reader.h"
#include "fs/queries/snapshot_diff.h"

namespace quorumfs::node {
namespace {

constexpr size_t kMaxRetainedViewCount = 256;
constexpr Duration kRetainedViewTerm = 5s;

}  // namespace

TreeQueryExecutor::TreeQueryExecutor(Runtime& runtime, btree::Tree& tree, RecentHistory& history,
                                     fs::PathCache* path_cache,
                                     replication::ReportDamage report_damage)
    : runtime_(runtime),
      tree_(tree),
      history_(history),
      path_cache_(path_cache),
      report_damage_(std::move(report_damage)),
      retained_views_(runtime, kMaxRetainedViewCount, kRetainedViewTerm) {}

Task<Result<QueryResponse>> TreeQueryExecutor::run_query(const QueryRequest& request) {
  btree::PinnedRoot view;
  if (request.view_txid != 0) view = QFS_CO_TRY(find_view(request.view_txid));
  btree::TreeReader reader(tree_, std::move(view));
  const auto* diff =
      request.view_txid != 0 ? std::get_if<query::ListChanges>(&request.query) : nullptr;
  Result<QueryResponse> response =
      co_await (diff != nullptr ? list_changes(request.view_txid, *diff)
                                : read_answer(reader, request, path_cache_));

  if (diff != nullptr && response.has_error(ErrorCode::txid_not_covered)) co_return response;
  if (!response) {
    if (response.has_error(ErrorCode::corruption)) report_damage_(response.error());
    co_return make_error(ErrorCode::unavailable, "cannot read the tree: {}", response.error());
  }
  if (response->txid == 0) {
    co_return make_error(ErrorCode::unavailable, "the tree was emptied for repair");
  }
  if (request.view_txid == 0 && needs_retained_view(request, response)) {
    retained_views_.retain_root(tree_.pin_root());
  }
  co_return response;
}

Result<btree::PinnedRoot> TreeQueryExecutor::find_view(Txid txid) {
  if (btree::PinnedRoot root = tree_.pin_snapshot(txid)) return root;
  if (btree::PinnedRoot root = retained_views_.find_root(txid)) return root;
  return make_error(ErrorCode::txid_not_covered, "no snapshot or retained view: txid={}", txid);
}

Task<Result<QueryResponse>> TreeQueryExecutor::list_changes(Txid target_txid,
                                                            const query::ListChanges& query) {
  Result<ChangePage> page = co_await read_change_page(target_txid, query);
  if (page) co_return QueryResponse{target_txid, QueryAnswer(std::move(*page))};
  // Another node may be able to read its copy, or have a longer history.
  if (page.has_error(ErrorCode::corruption) || page.has_error(ErrorCode::io_error) ||
      page.has_error(ErrorCode::txid_not_covered)) {
    co_return page.error();
  }
  co_return QueryResponse{target_txid, page.error()};
}

Task<Result<ChangePage>> TreeQueryExecutor::read_change_page(Txid target_txid,
                                                             const query::ListChanges& query) {
  if (query.base_txid > target_txid) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the base is newer than the target: base_txid={} target_txid={}",
                         query.base_txid, target_txid);
  }
  const btree::PinnedRoot target = QFS_CO_TRY(find_view(target_txid));
  RecentHistory::SharedRoot base;
  if (query.base_txid != 0 && !query.is_approximate) {
    if (query.cursor.key.empty() && !tree_.pin_snapshot(query.base_txid)) {
      const bool is_unchanged = QFS_CO_TRY(co_await fs::is_path_unchanged(tree_, target, query));
      if (is_unchanged) co_return ChangePage();
    }
    base = QFS_CO_TRY(co_await history_.open_root(query.base_txid));
  }
  co_return co_await fs::list_changes(runtime_, tree_, base.get(), target, query);
}

}  // namespace quorumfs::node
