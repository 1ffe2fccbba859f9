#pragma once

#include <deque>

#include "client/view/inode_cache.h"
#include "client/view/reader_table.h"
#include "client/view/subscription.h"

namespace quorumfs::client {

// Carries the watches of cached inodes from one subscription to the next. To send them all at once
// would flood a node that takes over the clients of another, and delay the open files. So they
// return a few with each update, the most recently used first. An inode whose watch does not return
// keeps its names and extents, which the next answer with the same attributes makes usable.
class LostWatches {
 public:
  LostWatches(Subscription& subscription, InodeCache& cache, const ReaderTable& readers)
      : subscription_(subscription), cache_(cache), readers_(readers) {}

  // Call it when a subscription has ended at `view_txid`. Leaves only the watches of open files.
  void suspend_watches(Txid view_txid);

  void restore_some_watches();
  void forget_watches() { watches_.clear(); }

 private:
  struct LostWatch {
    InodeId inode{};
    WallTime change_time;  // Identifies the version.
    Txid txid = 0;         // Up to which that was valid.
  };

  Subscription& subscription_;
  InodeCache& cache_;
  const ReaderTable& readers_;
  std::deque<LostWatch> watches_;
};

}  // namespace quorumfs::client
