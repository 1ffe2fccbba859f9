#include "replication/resync/root_leases.h"

#include <algorithm>

namespace quorumfs::replication {

RootLeases::RootLeases(Runtime& runtime, size_t max_count, Duration term)
    : runtime_(runtime), max_count_(max_count), term_(term) {
  tasks_.spawn(expire_leases());
}

void RootLeases::retain_root(btree::PinnedRoot root) {
  Lease& lease = leases_[root->get_txid()];
  lease = {std::move(root), runtime_.get_time() + term_};
  if (leases_.size() > max_count_) leases_.erase(find_oldest_lease());
  lease_added_.notify_all();
}

btree::PinnedRoot RootLeases::find_root(Txid txid) {
  const auto lease = leases_.find(txid);
  if (lease == leases_.end()) return nullptr;
  lease->second.expiry_time = runtime_.get_time() + term_;
  return lease->second.root;
}

RootLeases::LeaseMap::iterator RootLeases::find_oldest_lease() {
  return std::ranges::min_element(leases_, {},
                                  [](const auto& lease) { return lease.second.expiry_time; });
}

Task<> RootLeases::expire_leases() {
  while (true) {
    while (leases_.empty()) co_await lease_added_.wait();
    co_await runtime_.sleep_until(find_oldest_lease()->second.expiry_time);
    const MonotonicTime now = runtime_.get_time();
    std::erase_if(leases_, [now](const auto& lease) { return lease.second.expiry_time <= now; });
  }
}

}  // namespace quorumfs::replication
