#pragma once

#include "node/query_batcher.h"
#include "node/query_executor.h"
#include "replication/cache/snapshot_reader.h"

namespace quorumfs::node {

// Answers from a RangeCache. That holds only one txid, so upstream answers the queries that need an
// older view other than a snapshot: those of a pinned txid, and listings of several pages.
class CacheQueryExecutor final : public QueryExecutor, private QueryBatcher::Source {
 public:
  CacheQueryExecutor(Runtime& runtime, replication::RangeCache& cache,
                     replication::RangeFiller& filler, replication::SnapshotRanges& snapshots,
                     replication::Upstream& upstream)
      : cache_(cache),
        filler_(filler),
        snapshots_(snapshots),
        upstream_(upstream),
        batcher_(runtime, *this) {}

  Task<Result<QueryResponse>> run_query(const QueryRequest& request) override;
  uint64_t get_batched_count() const override { return batcher_.get_answered_count(); }

 private:
  Txid get_txid() const override { return cache_.get_txid(); }
  std::optional<QueryResponse> answer_from_memory(const QueryRequest& request) override;
  Task<Result<bool>> has_snapshot(Txid txid);
  Task<Result<QueryResponse>> forward_query(QueryRequest request);

  replication::RangeCache& cache_;
  replication::RangeFiller& filler_;
  replication::SnapshotRanges& snapshots_;
  replication::Upstream& upstream_;
  QueryBatcher batcher_;
};

}  // namespace quorumfs::node
