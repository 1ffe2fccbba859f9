#include "client/view/snapshot_view.h"

namespace quorumfs::client {
namespace {

// For this long after a query that a node has answered was sent.
constexpr Duration kValidityPeriod = 1s;

}  // namespace

Task<Result<QueryResponse>> SnapshotView::send_query(QueryRequest request,
                                                     Destination destination) {
  request.view_txid = txid_;
  request.includes_inodes = true;
  const MonotonicTime send_time = runtime_.get_time();
  auto response = co_await live_view_.send_query(std::move(request), destination);
  if (response ? response->answer.has_error(ErrorCode::txid_not_covered)
               : response.has_error(ErrorCode::txid_not_covered)) {
    valid_until_ = {};
  }
  if (!response || !response->answer) co_return response;

  valid_until_ = std::max(valid_until_, send_time + kValidityPeriod);
  cache_.set_root_allowed(response->is_root_allowed);
  const QueryAnswer* answer = &*response->answer;
  if (const auto* contents = std::get_if<FileContents>(answer)) {
    cache_.add_watched_version(contents->attributes);
  }
  const auto* batch = std::get_if<query::FetchInodes::Answer>(answer);
  const std::vector<FetchedInode>& inodes = batch != nullptr ? *batch : response->inodes;
  for (const FetchedInode& inode : inodes) cache_.add_watched_version(inode.attributes);
  cache_.add_details(inodes);
  co_return response;
}

const Attributes* SnapshotView::find_version(InodeId inode, Txid /*minimum_txid*/) {
  const MonotonicTime now = runtime_.get_time();
  if (now >= valid_until_) return nullptr;
  // While the cache is in use, no caller waits for a confirmation.
  if (now >= std::max(valid_until_ - kValidityPeriod / 2, next_confirmation_time_)) {
    next_confirmation_time_ = now + kValidityPeriod / 2;
    tasks_.spawn(confirm_snapshot());
  }
  return cache_.find_watched_version(inode);
}

Task<> SnapshotView::confirm_snapshot() {
  std::ignore = co_await send_query({.query = query::GetAttributes{}}, Destination::reader);
}

}  // namespace quorumfs::client
