#include "client/view/lost_watches.h"

#include <algorithm>

namespace quorumfs::client {
namespace {

constexpr size_t kMaxRestoredCount = 32768;
constexpr size_t kBatchSize = 256;

}  // namespace

void LostWatches::suspend_watches(Txid view_txid) {
  std::deque<LostWatch> watches;
  for (const InodeId inode : cache_.list_recent_inodes(kMaxRestoredCount)) {
    const CachedInode& cached = *cache_.peek_inode(inode);
    const Txid txid = subscription_.get_last_valid_txid(inode);
    // A version that is newer than the view could not be told from one that calls may show.
    if (cached.is_watched && !readers_.find_file(inode) &&
        subscription_.is_valid_at(inode, std::min(txid, view_txid))) {
      watches.push_back({inode, cached.attributes.change_time, txid});
    }
  }
  watches_.resize(std::min(watches_.size(), kMaxRestoredCount - watches.size()));
  watches_.insert(watches_.begin(), watches.begin(), watches.end());
  for (const InodeId inode : subscription_.list_watched_inodes()) {
    if (!readers_.find_file(inode)) subscription_.remove_watch(inode);
  }
}

void LostWatches::restore_some_watches() {
  for (size_t count = 0; count < kBatchSize && !watches_.empty(); watches_.pop_front()) {
    const LostWatch& watch = watches_.front();
    const CachedInode* cached = cache_.peek_inode(watch.inode);
    if (cached == nullptr || !cached->is_watched ||
        cached->attributes.change_time != watch.change_time ||
        subscription_.get_last_valid_txid(watch.inode) != 0 || readers_.find_file(watch.inode)) {
      continue;
    }
    subscription_.watch_version(cached->attributes, watch.txid);
    ++count;
  }
}

}  // namespace quorumfs::client
