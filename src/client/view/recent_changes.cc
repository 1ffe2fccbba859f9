#include "client/view/recent_changes.h"

#include <numeric>

namespace quorumfs::client {

void RecentChanges::add_summary(const ChangeSummary& summary) {
  if (summary.last_txid <= last_txid_) return;
  if (summary.after_txid > last_txid_) after_txid_ = summary.after_txid;
  last_txid_ = summary.last_txid;
  for (const InodeId inode : summary.inodes) change_txids_[inode] = last_txid_;
  while (change_txids_.size() > kMaxInodeCount) {
    after_txid_ = std::midpoint(last_txid_, after_txid_);  // Rounds toward last_txid_.
    absl::erase_if(change_txids_, [&](const auto& entry) { return entry.second <= after_txid_; });
  }
}

Txid RecentChanges::get_last_unchanged_txid(InodeId inode, Txid txid) const {
  if (txid < after_txid_ || txid >= last_txid_) return txid;
  const auto entry = change_txids_.find(inode);
  return entry != change_txids_.end() && entry->second > txid ? txid : last_txid_;
}

}  // namespace quorumfs::client
