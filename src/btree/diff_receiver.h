#pragma once

#include "btree/diff.h"
#include "btree/tree.h"

namespace quorumfs::btree {

enum class DiffBase : uint8_t {
  current_root,
  empty_tree,  // Replaces every record and snapshot, for a tree that has diverged.
  // Like empty_tree, and the commit frees all earlier pages without reading any. Reads of roots
  // that were pinned before it then fail with txid_not_covered.
  damaged_tree,
};

// Builds a new version under a hidden root while the visible root keeps serving reads, pins and
// checkpoints. For each missed snapshot in order, and then for the target:
//
//   1. apply_batch for all batches of the diff from get_txid(), until every key is covered;
//   2. finish_stage;
//   3. retain_snapshot, if the stage is a snapshot.
//
// Then commit. Destruction or a restart before that abandons all stages. A tree has at most one
// active receiver.
class DiffReceiver {
 public:
  explicit DiffReceiver(Tree& tree, DiffBase base = DiffBase::current_root);
  DiffReceiver(const DiffReceiver&) = delete;
  DiffReceiver& operator=(const DiffReceiver&) = delete;
  ~DiffReceiver();

  // The base of the current stage.
  Txid get_txid() const;

  // Validates and applies `batch`, whose base must not exceed get_txid(). Batches of disjoint
  // ranges may be applied concurrently and in any order. A range may be applied again with the same
  // or a later target, or from base 0 to repair it.
  Task<Status> apply_batch(const DiffBatch& batch);

  // Returns the digest of `range` under the hidden root.
  Task<Result<Digest>> compute_range_digest(KeyRange range);

  // Advances the hidden root to `txid`. Fails with `corruption`, and changes nothing, if its digest
  // is not `expected_digest`.
  Status finish_stage(Txid txid, Digest expected_digest);

  // Both take effect at commit. The first retains the stage that was just finished.
  void retain_snapshot();
  void drop_snapshot(Txid txid);

  // Atomically makes the stage that was just finished visible, and deactivates the receiver. The
  // result is durable after the next checkpoint.
  void commit();

 private:
  Tree& tree_;
  TreeState& state_;
  const DiffBase base_;
  std::vector<PinnedRoot> retained_snapshots_;
  std::vector<Txid> dropped_snapshots_;
  Txid min_target_txid_ = 0;
  bool is_stage_finished_ = true;
  bool is_committed_ = false;
};

}  // namespace quorumfs::btree
