#pragma once

#include "btree/tree.h"
#include "fs/queries/changed_file.h"
#include "node/query_batcher.h"
#include "node/query_executor.h"
#include "replication/pins/pin_service.h"

namespace quorumfs::node {

// Answers from the tree of a master or a slave: its newest root, a snapshot, or a pinned
// txid. If the tree cannot be read, a query fails with `unavailable`, so that another node is
// asked. An offline query has no other node, and is answered with io_error.
class TreeQueryExecutor final : public QueryExecutor, private QueryBatcher::Source {
 public:
  TreeQueryExecutor(Runtime& runtime, btree::Tree& tree, replication::PinService& pins,
                    fs::PathCache* path_cache);

  Task<Result<QueryResponse>> run_query(const QueryRequest& request) override;
  uint64_t get_batched_count() const override { return batcher_.get_answered_count(); }

 private:
  Txid get_txid() const override { return tree_.get_txid(); }
  std::optional<QueryResponse> answer_from_memory(const QueryRequest& request) override;
  void begin_batch() override;
  void end_batch() override;

  Task<Result<QueryResponse>> read_view(const QueryRequest& request);
  Task<Result<QueryResponse>> list_changes(const fs::PastRoot& target,
                                           const query::ListChanges& query);
  Task<Result<ChangePage>> read_change_page(const fs::PastRoot& target,
                                            const query::ListChanges& query);

  Runtime& runtime_;
  btree::Tree& tree_;
  replication::PinService& pins_;
  fs::PathCache* const path_cache_;
  fs::ChangedFileCache changed_files_;
  QueryBatcher batcher_{runtime_, *this};
};

}  // namespace quorumfs::node
