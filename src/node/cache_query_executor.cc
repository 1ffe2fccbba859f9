#include "node/cache_query_executor.h"

#include "replication/cache/cache_reader.h"

namespace quorumfs::node {

Task<Result<QueryResponse>> CacheQueryExecutor::run_query(const QueryRequest& request) {
  if (request.view_txid == 0) {
    replication::CacheReader reader(cache_, filler_);
    Result<QueryResponse> response = co_await read_answer(reader, request);
    if (!needs_retained_view(request, response)) co_return response;
  }
  co_return co_await forward_query(request);
}

Task<Result<QueryResponse>> CacheQueryExecutor::forward_query(QueryRequest request) {
  request.minimum_txid = std::max(request.minimum_txid, cache_.get_txid());
  // This node attaches the slices, from its own chunks.
  if (auto* read = std::get_if<query::ReadFile>(&request.query)) read->max_attached_size = 0;
  co_return co_await upstream_.call(request);
}

}  // namespace quorumfs::node
