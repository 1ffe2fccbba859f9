#include "client/session/open_set.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxReportedCount = 1024;

std::vector<InodeId> take_batch(absl::btree_set<InodeId>& inodes) {
  const auto end = std::next(inodes.begin(), std::min<size_t>(inodes.size(), kMaxReportedCount));
  std::vector<InodeId> batch(inodes.begin(), end);
  inodes.erase(inodes.begin(), end);
  return batch;
}

}  // namespace

void OpenSet::add_reference(InodeId inode) {
  if (++reference_counts_[inode] > 1) return;
  if (closed_inodes_.erase(inode) == 0) opened_inodes_.insert(inode);
}

void OpenSet::remove_reference(InodeId inode) {
  const auto entry = reference_counts_.find(inode);
  if (--entry->second > 0) return;
  reference_counts_.erase(entry);
  if (opened_inodes_.erase(inode) == 0) closed_inodes_.insert(inode);
}

operation::RenewSession OpenSet::take_heartbeat() {
  operation::RenewSession heartbeat{take_batch(opened_inodes_), take_batch(closed_inodes_)};
  if (opened_inodes_.empty()) {
    watermark_ = pending_opens_.empty() ? committed_txid_ : pending_opens_.front().minimum_txid_;
  }
  heartbeat.open_watermark = watermark_;
  return heartbeat;
}

bool OpenSet::has_backlog() const {
  return std::max<size_t>(opened_inodes_.size(), closed_inodes_.size()) > kMaxReportedCount;
}

}  // namespace quorumfs::client
