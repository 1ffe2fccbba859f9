#include "node/change_summary.h"

#include "fs/schema/key.h"

namespace quorumfs::node {

std::optional<ChangeSummary> summarize_changes(const replication::ChangeFeed& feed, Txid after_txid,
                                               Txid last_txid) {
  if (after_txid == 0 || after_txid >= last_txid) return std::nullopt;
  ChangeSummary summary{after_txid, last_txid};
  uint64_t cost = last_txid - after_txid;
  for (Txid txid = last_txid; txid > after_txid; --txid) {
    const btree::ChangeSet* change_set = feed.find_changes(txid);
    if (change_set == nullptr) return std::nullopt;
    const auto changes = fs::select_changes(*change_set, fs::KeySpace::inode);
    cost += changes.size();
    if (cost > kMaxSummaryCost) return std::nullopt;
    for (const btree::RecordChange& change : changes) {
      fs::KeyParser parser = fs::parse_key(change.key);
      const auto inode = parser.read_integer<InodeId>();
      if (parser.read_integer<fs::InodePart>() == fs::InodePart::attributes) {
        summary.inodes.push_back(inode);
      }
    }
  }
  return summary;
}

}  // namespace quorumfs::node
