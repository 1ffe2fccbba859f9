#pragma once

#include "node/query_batcher.h"
#include "node/query_executor.h"
#include "replication/cache/snapshot_reader.h"

namespace quorumfs::node {

// Answers from a RangeCache. That holds only one txid, so upstream answers the queries that need an
// older view other than a snapshot: those of a pinned txid, and listings of several pages.
//
// A fill costs far more than a forwarded query. So a full cache fills for point queries only as
// often as its hits justify, and forwards the other misses.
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
  uint64_t get_forwarded_miss_count() const { return forwarded_miss_count_; }

 private:
  Txid get_txid() const override { return cache_.get_txid(); }
  std::optional<QueryResponse> answer_from_memory(const QueryRequest& request) override;
  bool admit_fill(const QueryRequest& request);
  void add_fill_credits(uint32_t count);
  Task<Result<bool>> has_snapshot(Txid txid);
  Task<Result<QueryResponse>> forward_query(QueryRequest request);

  replication::RangeCache& cache_;
  replication::RangeFiller& filler_;
  replication::SnapshotRanges& snapshots_;
  replication::Upstream& upstream_;
  QueryBatcher batcher_;
  uint32_t fill_credits_ = UINT32_MAX;  // add_fill_credits bounds it.
  uint64_t forwarded_miss_count_ = 0;
};

}  // namespace quorumfs::node
