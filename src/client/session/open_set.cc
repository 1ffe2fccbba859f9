#include "client/session/open_set.h"

#include "base/assert.h"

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

OpenSet::Reference::Reference(std::shared_ptr<OpenSet> open_set, InodeId inode)
    : open_set_(std::move(open_set)), inode_(inode) {
  const auto [entry, is_new] = open_set_->references_.try_emplace(inode);
  entry->second.push_back(*this);
  if (is_new && open_set_->closed_inodes_.erase(inode) == 0)
    open_set_->opened_inodes_.insert(inode);
}

OpenSet::Reference::~Reference() {
  unlink();
  if (!open_set_->references_.at(inode_).empty()) return;
  open_set_->references_.erase(inode_);
  if (open_set_->opened_inodes_.erase(inode_) == 0) open_set_->closed_inodes_.insert(inode_);
}

AutoUnlinkList<OpenSet::Reference>* OpenSet::find_references(InodeId inode) {
  const auto entry = references_.find(inode);
  return entry == references_.end() ? nullptr : &entry->second;
}

void OpenSet::begin_session(Txid txid, MonotonicTime now) {
  closed_inodes_.clear();
  for (const auto& [inode, references] : references_) opened_inodes_.insert(inode);
  committed_txid_ = watermark_ = next_watermark_ = overdue_txid_ = sampled_txid_ = txid;
  sample_time_ = now;
}

void OpenSet::record_heartbeat(Txid txid, MonotonicTime now) {
  committed_txid_ = txid;
  if (now < sample_time_ + kMaxViewLag / 2) return;
  overdue_txid_ = std::exchange(sampled_txid_, txid);
  sample_time_ = now;
}

operation::RenewSession OpenSet::take_heartbeat(Txid view_txid) {
  operation::RenewSession heartbeat{take_batch(opened_inodes_), take_batch(closed_inodes_)};
  next_watermark_ =
      std::max({next_watermark_, overdue_txid_, std::min(view_txid, committed_txid_)});
  if (opened_inodes_.empty()) {
    const Txid txid =
        pending_opens_.empty() ? next_watermark_ : pending_opens_.front().get_minimum_txid();
    watermark_ = std::max(watermark_, txid);
  }
  QFS_ASSERT(watermark_ <= std::max(view_txid, overdue_txid_) && watermark_ <= committed_txid_,
             "watermark={} view_txid={} committed_txid={}", watermark_, view_txid, committed_txid_);
  heartbeat.open_watermark = watermark_;
  return heartbeat;
}

bool OpenSet::has_backlog() const {
  return std::max<size_t>(opened_inodes_.size(), closed_inodes_.size()) > kMaxReportedCount;
}

}  // namespace quorumfs::client
