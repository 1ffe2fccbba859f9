#pragma once

#include "node/query_executor.h"
#include "replication/cache/range_filler.h"

namespace quorumfs::node {

// Answers from a RangeCache. That holds only one txid, so upstream answers the queries that need an
// older view: those of a snapshot or a pinned txid, and listings of several pages.
class CacheQueryExecutor final : public QueryExecutor {
 public:
  CacheQueryExecutor(replication::RangeCache& cache, replication::RangeFiller& filler,
                     replication::Upstream& upstream)
      : cache_(cache), filler_(filler), upstream_(upstream) {}

  Task<Result<QueryResponse>> run_query(const QueryRequest& request) override;

 private:
  Task<Result<QueryResponse>> forward_query(QueryRequest request);

  replication::RangeCache& cache_;
  replication::RangeFiller& filler_;
  replication::Upstream& upstream_;
};

}  // namespace quorumfs::node
