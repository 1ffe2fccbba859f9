// Limits the subscription of a confined credential. An inode outside its directory is reported as
// one that does not exist, and is not watched.
#pragma once

#include "node/query_executor.h"
#include "node/watch_index.h"

namespace quorumfs::node {

class WatchFilter {
 public:
  WatchFilter(QueryExecutor& executor, const PeerIdentity& peer);

  // Removes the watches outside the directory from `added`.
  Task<Status> filter_watches(std::vector<Watch>& added);

  // Hides what `update` shows of the inodes that have left the directory, and adds the changes for
  // the watches that filter_watches has removed. Returns the inodes of both kinds.
  Task<Result<std::vector<InodeId>>> filter_update(SubscriptionUpdate& update);

 private:
  Task<Result<absl::flat_hash_set<InodeId>>> select_unreachable_inodes(std::vector<InodeId> inodes);

  QueryExecutor& executor_;
  Caller caller_;
  std::vector<InodeId> refused_inodes_;
};

}  // namespace quorumfs::node
