#pragma once

#include <map>

#include "base/task_scope.h"
#include "btree/pinned_root.h"
#include "io/runtime.h"

namespace quorumfs::replication {

// Roots that are pinned on behalf of remote readers. A root is released `term` after its last use,
// or as the least recently used one when there are more than `max_count`.
class RootLeases {
 public:
  RootLeases(Runtime& runtime, size_t max_count, Duration term);

  void retain_root(btree::PinnedRoot root);

  // Renews the lease. Returns null if there is none.
  btree::PinnedRoot find_root(Txid txid);

 private:
  struct Lease {
    btree::PinnedRoot root;
    MonotonicTime expiry_time;
  };
  using LeaseMap = std::map<Txid, Lease>;

  LeaseMap::iterator find_oldest_lease();
  Task<> expire_leases();

  Runtime& runtime_;
  const size_t max_count_;
  const Duration term_;
  LeaseMap leases_;
  Notifier lease_added_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
