#include "node/change_history.h"

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "fs/schema/key.h"

namespace quorumfs::node {
namespace {

// Returns the number of records that it has scanned, and at least one.
size_t visit_written_inodes(const btree::ChangeSet& change_set,
                            absl::FunctionRef<void(InodeId)> visit_inode) {
  const auto records = fs::select_changes(change_set, fs::KeySpace::inode);
  for (const btree::RecordChange& record : records) {
    fs::KeyParser key = fs::parse_key(record.key);
    const auto inode = key.read_integer<InodeId>();
    if (key.read_integer<fs::InodePart>() == fs::InodePart::attributes) visit_inode(inode);
  }
  return records.size() + 1;
}

}  // namespace

void ChangeHistory::cover_since(Txid txid) {
  size_t record_count = 0;
  const auto add_older_changes = [&](Txid& begin_txid, Txid min_txid) {
    for (; begin_txid > min_txid && record_count < kMaxRecordCount; --begin_txid) {
      const btree::ChangeSet* change_set = feed_.find_changes(begin_txid);
      if (change_set == nullptr) return;
      record_count += visit_written_inodes(*change_set, [&](InodeId inode) {
        Txid& last_txid = last_txids_[inode];
        last_txid = std::max(last_txid, change_set->txid);
      });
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

std::optional<std::vector<InodeId>> ChangeHistory::list_changed_inodes(Txid txid) const {
  absl::btree_set<InodeId> inodes;
  for (size_t record_count = 0; txid < feed_.get_txid();) {
    const btree::ChangeSet* change_set = feed_.find_changes(++txid);
    if (change_set == nullptr || record_count >= kMaxRecordCount) return std::nullopt;
    record_count += visit_written_inodes(*change_set, [&](InodeId inode) { inodes.insert(inode); });
  }
  return std::vector(inodes.begin(), inodes.end());
}

}  // namespace quorumfs::node
