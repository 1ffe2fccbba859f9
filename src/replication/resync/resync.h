#pragma once

#include <functional>

#include "protocol/admin_messages.h"
#include "replication/resync/diff_transfer.h"
#include "replication/resync/resync_sources.h"

namespace quorumfs::replication {

// Brings the tree of a master or a slave, snapshots included, to the state of other nodes by diff.
// It also repairs a tree whose records differ from theirs, but never one with another history.
class Resync {
 public:
  // Calls `on_switch`, with no suspension in between, whenever it has replaced the tree's contents.
  Resync(Runtime& runtime, Network& network, btree::Tree& tree, std::function<void()> on_switch)
      : runtime_(runtime), network_(network), tree_(tree), on_switch_(std::move(on_switch)) {}

  // Atomically switches to a recent root of `nodes`, at or after `minimum_txid` and every earlier
  // txid of the tree. The result is durable after the next checkpoint. Nothing else may
  // change the tree meanwhile. After an error the tree is unchanged.
  //
  // With `damaged_node`, which is this node, it copies all records and needs no page of the tree.
  // That stays readable until the switch, and is a source for what is damaged on `nodes`.
  Task<Status> run(std::vector<NodeDescriptor> nodes, Txid minimum_txid,
                   const NodeDescriptor* damaged_node = nullptr);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  Task<Status> run_passes(ResyncSources& sources);
  Task<Result<bool>> run_next_pass(ResyncSources& sources);
  Task<Status> run_pass(const ResyncTarget& target);
  void create_receiver(const TreeSummary& target);
  bool has_equal_snapshots(const TreeSummary& target) const;
  Task<Status> run_stage(const ResyncTarget& target, RootSummary root);
  void commit_target(const TreeSummary& target);

  Runtime& runtime_;
  Network& network_;
  btree::Tree& tree_;
  const std::function<void()> on_switch_;
  // Of the last pass, if it failed. The only node with the newest tree may be unable to read it.
  std::vector<std::string> failed_source_names_;
  bool is_damaged_ = false;
  bool has_diverged_ = false;  // The records differ by more than a repair can correct.
  Txid minimum_txid_ = 0;
  std::optional<btree::DiffReceiver> receiver_;
  std::vector<Txid> snapshots_;  // Those of the receiver's hidden root.
  TransferProgress progress_;
  MonotonicTime stage_start_time_;
  MonotonicTime progress_time_;  // The end of the last finished stage.
  Duration previous_pass_duration_{};
  uint64_t switch_count_ = 0;
};

}  // namespace quorumfs::replication
