#include "node/tree_query_executor.h"

#include "btree/tree_reader.h"

namespace quorumfs::node {
namespace {

constexpr size_t kMaxRetainedViewCount = 256;
constexpr Duration kRetainedViewTerm = 5s;

}  // namespace

TreeQueryExecutor::TreeQueryExecutor(Runtime& runtime, btree::Tree& tree,
                                     replication::ReportDamage report_damage)
    : tree_(tree),
      report_damage_(std::move(report_damage)),
      retained_views_(runtime, kMaxRetainedViewCount, kRetainedViewTerm) {}

Task<Result<QueryResponse>> TreeQueryExecutor::run_query(const QueryRequest& request) {
  btree::PinnedRoot view;
  if (request.view_txid != 0) view = QFS_CO_TRY(find_view(request.view_txid));
  btree::TreeReader reader(tree_, std::move(view));
  Result<QueryResponse> response = co_await read_answer(reader, request);

  if (!response.has_value()) {
    if (response.has_error(ErrorCode::corruption)) report_damage_(response.error());
    co_return make_error(ErrorCode::unavailable, "cannot read the tree: {}", response.error());
  }
  if (response->txid == 0) {
    co_return Error{ErrorCode::unavailable, "the tree was emptied for repair"};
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

}  // namespace quorumfs::node
