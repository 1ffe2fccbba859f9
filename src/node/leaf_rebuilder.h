#pragma once

#include "base/task_scope.h"
#include "btree/page_repair.h"
#include "consensus/replicated_log.h"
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
                const consensus::ReplicatedLog& log)
      : environment_(environment), options_(options), tree_(tree), log_(log) {}

  // Keeps trying in the background while the tree has damaged pages. Repeated calls have no effect.
  void start_rebuilds();
  void stop_rebuilds();

 private:
  Task<> run_rebuilds();
  Task<std::vector<NodeDescriptor>> list_lagging_sources();
  Task<Status> rebuild_leaves(std::vector<NodeDescriptor> sources);
  Task<Result<std::unique_ptr<btree::Tree>>> create_temporary_tree();
  Task<Status> remove_temporary_files();
  Task<Status> replay_entries(btree::Tree& copy);

  const Environment& environment_;
  const NodeOptions& options_;
  btree::Tree& tree_;
  const consensus::ReplicatedLog& log_;
  bool is_running_ = false;
  TaskScope flushes_;  // Not canceled by stop_rebuilds, which a restored leaf causes.
  TaskScope tasks_;
};

}  // namespace quorumfs::node
