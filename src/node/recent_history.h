#pragma once

#include <deque>

#include "base/semaphore.h"
#include "fs/queries/past_root.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Reconstructs the files at a recent txid, from an earlier checkpoint or snapshot and the change
// feed. It copies no page, because it only delays the release of roots that checkpoints have
// pinned. See journal/watch-cursors.md.
class RecentHistory {
 public:
  using SharedRoot = std::shared_ptr<const fs::PastRoot>;

  RecentHistory(Runtime& runtime, Disk& disk, btree::Tree& tree,
                const replication::ChangeFeed& feed)
      : runtime_(runtime), disk_(disk), tree_(tree), feed_(feed) {}

  // Makes the history begin at the tree's txid. Call it whenever the feed's position is reset.
  void reset_history();

  // Call it after each checkpoint.
  void record_checkpoint();

  // Fails with txid_not_covered.
  Task<Result<SharedRoot>> open_root(Txid txid);

 private:
  struct RetainedRoot {
    btree::PinnedRoot root;
    MonotonicTime retain_time;
    uint64_t written_bytes = 0;  // By the tree, until retain_time.
  };

  struct CachedRoot {
    SharedRoot root;
    MonotonicTime expiry_time;
  };

  uint64_t get_written_bytes() const;
  void retain_root(btree::PinnedRoot root);
  bool is_oldest_root_expired() const;
  btree::PinnedRoot find_preceding_root(Txid txid) const;
  Task<Result<SharedRoot>> reconstruct_root(Txid txid);
  void start_expiry();
  Task<> expire_roots();

  Runtime& runtime_;
  Disk& disk_;
  btree::Tree& tree_;
  const replication::ChangeFeed& feed_;
  std::deque<RetainedRoot> roots_;  // Oldest first.
  // Serves the later pages of a diff, even if the feed has advanced meanwhile.
  std::vector<CachedRoot> cached_roots_;
  Semaphore reconstruction_slot_{1};
  bool is_expiry_running_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
