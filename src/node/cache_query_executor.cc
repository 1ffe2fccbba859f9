#include "node/cache_query_executor.h"

#include "fs/schema/key.h"
#include "replication/cache/cache_reader.h"

namespace quorumfs::node {
namespace {

// A range that answers 16 queries pays for the next fill. Without hits, every 64th miss fills.
constexpr uint32_t kFillCost = 64;
constexpr uint32_t kHitCredit = 4;
constexpr uint32_t kMissCredit = 1;
constexpr uint64_t kMaxFillCredits = 256 * kFillCost;

// Returns true if the client may have opened the file before the access was revoked.
bool needs_session(const QueryRequest& request, const QueryResponse& response) {
  const auto uses_descriptor = []<typename T>(const T& query) {
    if constexpr (requires { query.is_open; }) return query.is_open;
    return std::same_as<T, query::SeekExtent>;
  };
  return response.answer.has_error(ErrorCode::access_denied) &&
         std::visit(uses_descriptor, request.query);
}

// A cache does not follow the records of sessions.
QueryRequest remove_claim(QueryRequest request) {
  request.claim = {};
  return request;
}

}  // namespace

Task<Result<QueryResponse>> CacheQueryExecutor::run_query(const QueryRequest& request) {
  if (needs_full_copy(request.query)) co_return co_await forward_query(request);
  if (request.view_txid == 0) {
    if (auto response = co_await batcher_.try_query(request)) {
      add_fill_credits(kHitCredit);
      co_return std::move(*response);
    }
    replication::CacheReader reader(cache_, &filler_);
    const QueryRequest local_request = remove_claim(request);
    Result<QueryResponse> response = compute_answer(reader, local_request);
    add_fill_credits(reader.has_misses() ? kMissCredit : kHitCredit);
    if (reader.has_misses()) {
      if (!admit_fill(request)) co_return co_await forward_query(request);
      QFS_CO_TRY(co_await reader.load_misses());
      response = co_await read_answer(reader, local_request);
    }
    if (!response ||
        (!needs_retained_view(request, *response) && !needs_session(request, *response))) {
      co_return response;
    }
  } else if (QFS_CO_TRY(co_await has_snapshot(request.view_txid))) {
    replication::SnapshotReader reader(request.view_txid, cache_, filler_, snapshots_);
    const QueryRequest local_request = remove_claim(request);
    Result<QueryResponse> response = co_await read_answer(reader, local_request);
    if (!response || !needs_session(request, *response)) co_return response;
  }
  co_return co_await forward_query(request);
}

std::optional<QueryResponse> CacheQueryExecutor::answer_from_memory(const QueryRequest& request) {
  replication::CacheReader reader(cache_, nullptr);
  QueryResponse response = compute_answer(reader, remove_claim(request));
  if (reader.has_misses() || needs_session(request, response)) return std::nullopt;
  return response;
}

// The queries of `cache warm` always fill.
bool CacheQueryExecutor::admit_fill(const QueryRequest& request) {
  const bool is_point_query = std::holds_alternative<query::GetAttributes>(request.query) ||
                              std::holds_alternative<query::ReadFile>(request.query);
  if (!request.is_lagging || !is_point_query || !cache_.is_full()) return true;
  if (fill_credits_ < kFillCost) {
    ++forwarded_miss_count_;
    return false;
  }
  fill_credits_ -= kFillCost;
  return true;
}

void CacheQueryExecutor::add_fill_credits(uint32_t count) {
  fill_credits_ = std::min(uint64_t{fill_credits_} + count, kMaxFillCredits);
}

Task<Result<bool>> CacheQueryExecutor::has_snapshot(Txid txid) {
  replication::CacheReader reader(cache_, &filler_);
  const fs::Key key(fs::KeySpace::snapshot, txid);
  co_return co_await btree::run_read(
      reader, [&]() -> Result<bool> { return reader.find_record(key).has_value(); });
}

Task<Result<QueryResponse>> CacheQueryExecutor::forward_query(QueryRequest request) {
  request.minimum_txid = std::max(request.minimum_txid, cache_.get_txid());
  // This node attaches the slices, from its own chunks.
  if (auto* read = std::get_if<query::ReadFile>(&request.query)) read->max_attached_size = 0;
  co_return co_await upstream_.call(request);
}

}  // namespace quorumfs::node
