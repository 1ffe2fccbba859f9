#pragma once

#include <map>

#include "base/task_scope.h"
#include "btree/page_repair.h"
#include "consensus/replicated_log.h"
#include "node/full_copy.h"
#include "node/node.h"

namespace quorumfs::node {

// Restores the damaged leaves of a master whose sources are all behind it, and cannot catch up
// without it. It copies such a source into a temporary tree, and replays the log there.
//
// The master's tree only receives records that match the digest of a leaf. So neither the source
// nor the entries need to be trusted, and a failure changes nothing.
class LeafRebuilder {
 public:
  // All arguments outlive it.
  LeafRebuilder(const Environment& environment, const NodeOptions& options, btree::Tree& tree,
                FullCopy& full_copy, const consensus::ReplicatedLog& log);

  void record_failed_resync() { has_resync_failed_ = true; }
  void cancel_rebuild();  // Another one starts if pages stay damaged.

 private:
  Task<> run_rebuilds();
  Task<std::vector<NodeDescriptor>> list_stalled_sources(std::map<NodeId, Txid>& previous_txids);
  Task<Status> rebuild_leaves(std::vector<NodeDescriptor> sources);
  Task<Result<std::unique_ptr<btree::Tree>>> create_temporary_tree();
  Task<Status> remove_temporary_files();
  Task<Status> replay_entries(btree::Tree& copy, Txid end_txid);

  const Environment& environment_;
  const NodeOptions& options_;
  btree::Tree& tree_;
  FullCopy& full_copy_;
  const consensus::ReplicatedLog& log_;
  bool has_resync_failed_ = false;
  TaskScope flushes_;  // Not canceled by cancel_rebuild, which a restored leaf causes.
  TaskScope tasks_;
};

}  // namespace quorumfs::node
