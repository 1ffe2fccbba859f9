#include "node/change_history.h"

#include "fs/schema/key.h"

namespace quorumfs::node {

void ChangeHistory::cover_since(Txid txid) {
  size_t record_count = 0;
  const auto add_older_changes = [&](Txid& begin_txid, Txid min_txid) {
    for (; begin_txid > min_txid && record_count < kMaxRecordCount; --begin_txid) {
      const btree::ChangeSet* change_set = feed_.find_changes(begin_txid);
      if (change_set == nullptr) return;
      record_count += add_changes(*change_set);
    }
  };
  const Txid feed_txid = feed_.get_txid();
  if (end_txid_ > feed_txid || last_txids_.size() > kMaxRecordCount) {
    last_txids_.clear();
    begin_txid_ = end_txid_ = feed_txid;
  }
  Txid begin_txid = feed_txid;
  add_older_changes(begin_txid, std::max(txid, end_txid_));
  if (begin_txid > end_txid_) {  // The older entries would leave a gap.
    absl::erase_if(last_txids_, [&](const auto& entry) { return entry.second <= begin_txid; });
    begin_txid_ = begin_txid;
  }
  end_txid_ = feed_txid;
  if (last_txids_.size() < kMaxRecordCount / 2) add_older_changes(begin_txid_, txid);
}

bool ChangeHistory::is_unchanged_since(InodeId inode, Txid txid) const {
  const auto last = last_txids_.find(inode);
  return txid >= begin_txid_ && (last == last_txids_.end() || last->second <= txid);
}

const btree::ChangeSet* ChangeHistory::find_last_change(InodeId inode) const {
  const auto last = last_txids_.find(inode);
  return last == last_txids_.end() ? nullptr : feed_.find_changes(last->second);
}

size_t ChangeHistory::add_changes(const btree::ChangeSet& change_set) {
  const auto records = fs::select_changes(change_set, fs::KeySpace::inode);
  for (const btree::RecordChange& record : records) {
    fs::KeyParser key = fs::parse_key(record.key);
    const auto inode = key.read_integer<InodeId>();
    if (key.read_integer<fs::InodePart>() != fs::InodePart::attributes) continue;
    Txid& last_txid = last_txids_[inode];
    last_txid = std::max(last_txid, change_set.txid);
  }
  return records.size() + 1;
}

}  // namespace quorumfs::node
