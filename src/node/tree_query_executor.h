#pragma once

#include "btree/tree.h"
#include "node/query_executor.h"
#include "node/recent_history.h"
#include "replication/resync/root_leases.h"
#include "replication/resync/tree_service.h"

namespace quorumfs::node {

// Answers from the tree of a master or a slave: its newest root, a snapshot, or a root that is
// retained for a listing. If the tree cannot be read, a query fails with `unavailable`.
class TreeQueryExecutor final : public QueryExecutor {
 public:
  TreeQueryExecutor(Runtime& runtime, btree::Tree& tree, RecentHistory& history,
                    fs::PathCache* path_cache, replication::ReportDamage report_damage);

  Task<Result<QueryResponse>> run_query(const QueryRequest& request) override;

 private:
  Result<btree::PinnedRoot> find_view(Txid txid);
  Task<Result<QueryResponse>> list_changes(Txid target_txid, const query::ListChanges& query);
  Task<Result<ChangePage>> read_change_page(Txid target_txid, const query::ListChanges& query);

  Runtime& runtime_;
  btree::Tree& tree_;
  RecentHistory& history_;
  fs::PathCache* const path_cache_;
  const replication::ReportDamage report_damage_;
  replication::RootLeases retained_views_;
};

}  // namespace quorumfs::node
