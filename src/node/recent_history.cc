#include "node/recent_history.h"

namespace quorumfs::node {
namespace {

// The limits of the roots that a later checkpoint has replaced.
constexpr Duration kRetentionTerm = 10min;
constexpr size_t kMaxRootCount = 128;
constexpr uint64_t kMaxWrittenBytes = 256 * kMiB;

// With less available space no root is retained, because checkpoints may need to reuse its pages.
constexpr uint64_t kMinAvailableBytes = kGiB;

constexpr size_t kMaxCachedRootCount = 4;
constexpr Duration kCacheTerm = 15s;
constexpr Duration kExpiryInterval = 1s;

// Changes that are copied between two yields.
constexpr size_t kSliceChangeCount = 1024;

Error make_coverage_error(Txid txid) {
  return make_error(ErrorCode::txid_not_covered, "no snapshot or recent history: txid={}", txid);
}

}  // namespace

void RecentHistory::reset_history() {
  roots_.clear();
  cached_roots_.clear();
  retain_root(tree_.pin_root());
}

void RecentHistory::record_checkpoint() {
  if (tree_.get_checkpoint_txid() <= roots_.back().root->txid) return;
  retain_root(tree_.pin_checkpoint_root());
  while (is_oldest_root_expired()) roots_.pop_front();
  start_expiry();
}

Task<Result<RecentHistory::SharedRoot>> RecentHistory::open_root(Txid txid) {
  if (btree::PinnedRoot snapshot = tree_.pin_snapshot(txid)) {
    co_return std::make_shared<const fs::PastRoot>(std::move(snapshot));
  }
  const Semaphore::Permit permit = co_await reconstruction_slot_.acquire();
  for (CachedRoot& cached : cached_roots_) {
    if (cached.root->get_txid() != txid) continue;
    cached.expiry_time = runtime_.get_time() + kCacheTerm;
    co_return cached.root;
  }
  const SharedRoot root = QFS_CO_TRY(co_await reconstruct_root(txid));
  if (cached_roots_.size() == kMaxCachedRootCount) {
    cached_roots_.erase(std::ranges::min_element(cached_roots_, {}, &CachedRoot::expiry_time));
  }
  cached_roots_.push_back({root, runtime_.get_time() + kCacheTerm});
  start_expiry();
  co_return root;
}

uint64_t RecentHistory::get_written_bytes() const {
  const btree::TreeStatistics statistics = tree_.get_statistics();
  return statistics.page_write_count * statistics.page_size;
}

void RecentHistory::retain_root(btree::PinnedRoot root) {
  roots_.push_back({std::move(root), runtime_.get_time(), get_written_bytes()});
}

bool RecentHistory::is_oldest_root_expired() const {
  if (roots_.size() < 2) return false;
  return roots_.size() > kMaxRootCount || feed_.find_changes(roots_[0].root->txid + 1) == nullptr ||
         get_written_bytes() > roots_[0].written_bytes + kMaxWrittenBytes ||
         runtime_.get_time() > roots_[1].retain_time + kRetentionTerm;
}

// Returns the newest root at or before `txid`, or null.
btree::PinnedRoot RecentHistory::find_preceding_root(Txid txid) const {
  const std::vector<Txid> snapshots = tree_.list_snapshots();
  const auto later_snapshot = std::ranges::upper_bound(snapshots, txid);
  btree::PinnedRoot root;
  if (later_snapshot != snapshots.begin()) root = tree_.pin_snapshot(*std::prev(later_snapshot));
  for (const RetainedRoot& retained : roots_) {
    if (retained.root->txid > txid) break;
    if (!root || retained.root->txid > root->txid) root = retained.root;
  }
  return root;
}

Task<Result<RecentHistory::SharedRoot>> RecentHistory::reconstruct_root(Txid txid) {
  btree::PinnedRoot preceding_root = find_preceding_root(txid);
  if (!preceding_root) co_return make_coverage_error(txid);
  fs::PastRoot root(std::move(preceding_root));
  for (size_t change_count = 0; root.get_txid() < txid;) {
    const btree::ChangeSet* change_set = feed_.find_changes(root.get_txid() + 1);
    if (change_set == nullptr) co_return make_coverage_error(txid);
    root.add_changes(*change_set);
    change_count += change_set->changes.size();
    if (change_count < kSliceChangeCount) continue;
    change_count = 0;
    co_await runtime_.yield();
  }
  co_return std::make_shared<const fs::PastRoot>(std::move(root));
}

void RecentHistory::start_expiry() {
  if (!std::exchange(is_expiry_running_, true)) tasks_.spawn(expire_roots());
}

Task<> RecentHistory::expire_roots() {
  while (roots_.size() > 1 || !cached_roots_.empty()) {
    const Result<DiskSpace> space = co_await disk_.get_space();
    if (!space || space->available_bytes < kMinAvailableBytes) {
      roots_.erase(roots_.begin(), roots_.end() - 1);
    }
    co_await runtime_.sleep_for(kExpiryInterval);
    while (is_oldest_root_expired()) roots_.pop_front();
    std::erase_if(cached_roots_, [now = runtime_.get_time()](const CachedRoot& cached) {
      return cached.expiry_time <= now;
    });
  }
  is_expiry_running_ = false;
}

}  // namespace quorumfs::node
