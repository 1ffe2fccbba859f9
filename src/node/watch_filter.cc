#include "node/watch_filter.h"

#include "protocol/permissions.h"

namespace quorumfs::node {

WatchFilter::WatchFilter(QueryExecutor& executor, const PeerIdentity& peer) : executor_(executor) {
  apply_credential(peer, caller_);
}

Task<Status> WatchFilter::filter_watches(std::vector<Watch>& added) {
  std::vector<InodeId> inodes;
  std::ranges::transform(added, std::back_inserter(inodes), &Watch::inode);
  const auto unreachable = QFS_CO_TRY(co_await select_unreachable_inodes(std::move(inodes)));
  std::erase_if(added, [&](const Watch& watch) {
    if (unreachable.contains(watch.inode)) refused_inodes_.push_back(watch.inode);
    return unreachable.contains(watch.inode);
  });
  co_return {};
}

Task<Result<std::vector<InodeId>>> WatchFilter::filter_update(SubscriptionUpdate& update) {
  update.changed_inodes.reset();  // It lists those of the whole volume.
  std::vector<InodeId> inodes;
  for (const InodeChange& change : update.changes) {
    if (change.attributes) inodes.push_back(change.inode);
  }
  const auto unreachable = QFS_CO_TRY(co_await select_unreachable_inodes(std::move(inodes)));
  std::vector<InodeId> hidden_inodes = refused_inodes_;
  for (const InodeChange& change : update.changes) {
    if (unreachable.contains(change.inode)) hidden_inodes.push_back(change.inode);
  }
  std::ranges::sort(hidden_inodes);
  hidden_inodes.erase(std::ranges::unique(hidden_inodes).begin(), hidden_inodes.end());
  std::erase_if(update.changes, [&](const InodeChange& change) {
    return std::ranges::binary_search(hidden_inodes, change.inode);
  });
  for (const InodeId inode : hidden_inodes) update.changes.push_back({inode});
  std::ranges::sort(update.changes, {}, &InodeChange::inode);
  co_return hidden_inodes;
}

Task<Result<absl::flat_hash_set<InodeId>>> WatchFilter::select_unreachable_inodes(
    std::vector<InodeId> inodes) {
  absl::flat_hash_set<InodeId> unreachable;
  while (!inodes.empty()) {
    const auto begin = inodes.end() - std::min(inodes.size(), kMaxListedInodeCount);
    const std::vector<InodeId> batch(begin, inodes.end());
    inodes.erase(begin, inodes.end());
    const QueryRequest request{caller_, query::ListAttributes{batch}};
    const QueryAnswer answer = QFS_CO_TRY(QFS_CO_TRY(co_await executor_.run_query(request)).answer);
    const auto& files = std::get<query::ListAttributes::Answer>(answer);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!files[index]) unreachable.insert(batch[index]);
    }
  }
  co_return unreachable;
}

}  // namespace quorumfs::node
