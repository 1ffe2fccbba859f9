#include "node/tree_query_executor.h"

#include "btree/tree_reader.h"
#include "fs/queries/snapshot_diff.h"

namespace quorumfs::node {

using replication::PinPurpose;

TreeQueryExecutor::TreeQueryExecutor(Runtime& runtime, btree::Tree& tree,
                                     replication::PinService& pins, fs::PathCache* path_cache)
    : runtime_(runtime), tree_(tree), pins_(pins), path_cache_(path_cache) {}

Task<Result<QueryResponse>> TreeQueryExecutor::run_query(const QueryRequest& request) {
  if (request.view_txid == 0) {
    std::optional<QueryResponse> response = co_await batcher_.try_query(request);
    if (response && response->txid != 0) co_return std::move(*response);
  }
  btree::TreeReader reader(tree_);
  Result<QueryResponse> response = co_await (
      request.view_txid == 0 ? read_answer(reader, request, path_cache_) : read_view(request));
  if (request.view_txid != 0 && response.has_error(ErrorCode::txid_not_covered)) co_return response;
  if (!response) {
    if (request.is_offline && response.has_error(ErrorCode::corruption)) {
      const auto* listing = std::get_if<query::ListDirectory>(&request.query);
      if (listing != nullptr && listing->includes_attributes) {
        // One damaged inode must not hide the other entries.
        QueryRequest names_request = request;
        std::get<query::ListDirectory>(names_request.query).includes_attributes = false;
        co_return co_await run_query(names_request);
      }
      co_return QueryResponse{request.view_txid == 0 ? tree_.get_txid() : request.view_txid,
                              Error{ErrorCode::io_error, response.error().message}};
    }
    co_return make_error(ErrorCode::unavailable, "cannot read the tree: {}", response.error());
  }
  if (response->txid == 0) {
    co_return make_error(ErrorCode::unavailable, "the tree is empty");
  }
  if (request.view_txid == 0 && needs_retained_view(request, *response)) pins_.pin_newest_view();
  co_return response;
}

std::optional<QueryResponse> TreeQueryExecutor::answer_from_memory(const QueryRequest& request) {
  btree::TreeReader reader(tree_, nullptr, btree::PageAccess::shared);
  QueryResponse response = compute_answer(reader, request, path_cache_);
  if (reader.has_misses()) return std::nullopt;
  return response;
}

void TreeQueryExecutor::begin_batch() {
  if (path_cache_ != nullptr) path_cache_->begin_sharing();
}

void TreeQueryExecutor::end_batch() {
  if (path_cache_ != nullptr) path_cache_->end_sharing();
}

Task<Result<QueryResponse>> TreeQueryExecutor::read_view(const QueryRequest& request) {
  const fs::PastRoot view =
      QFS_CO_TRY(co_await pins_.open_view(request.view_txid, PinPurpose::reader));
  if (const auto* diff = std::get_if<query::ListChanges>(&request.query)) {
    co_return co_await list_changes(view, *diff);
  }
  fs::PastRootReader reader(tree_, view);
  co_return co_await read_answer(reader, request, path_cache_);
}

Task<Result<QueryResponse>> TreeQueryExecutor::list_changes(const fs::PastRoot& target,
                                                            const query::ListChanges& query) {
  Result<ChangePage> page = co_await read_change_page(target, query);
  if (page) co_return QueryResponse{target.get_txid(), QueryAnswer(std::move(*page))};
  // Another node may be able to read its copy, or have a longer history.
  if (page.has_error(ErrorCode::corruption) || page.has_error(ErrorCode::io_error) ||
      page.has_error(ErrorCode::txid_not_covered)) {
    co_return page.error();
  }
  co_return QueryResponse{target.get_txid(), page.error()};
}

Task<Result<ChangePage>> TreeQueryExecutor::read_change_page(const fs::PastRoot& target,
                                                             const query::ListChanges& query) {
  if (query.base_txid > target.get_txid()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the base is newer than the target: base_txid={} target_txid={}",
                         query.base_txid, target.get_txid());
  }
  // The diff skips pages by their stamps, which a rebuilt view does not have.
  const btree::PinnedRoot& root = target.get_base_root();
  if (root->txid != target.get_txid()) {
    co_return make_error(ErrorCode::txid_not_covered, "the target of a diff has no root: txid={}",
                         target.get_txid());
  }
  std::optional<fs::PastRoot> base;
  if (query.base_txid != 0 && !query.is_approximate) {
    if (query.cursor.key.empty() && !tree_.pin_snapshot(query.base_txid)) {
      const bool is_unchanged = QFS_CO_TRY(co_await fs::is_path_unchanged(tree_, root, query));
      if (is_unchanged) co_return ChangePage();
    }
    base = QFS_CO_TRY(co_await pins_.open_view(query.base_txid, PinPurpose::diff_base));
  }
  co_return co_await fs::list_changes(runtime_, tree_, base ? &*base : nullptr, root, query,
                                      changed_files_);
}

}  // namespace quorumfs::node
