#include "replication/resync/page_repairer.h"

#include "base/log.h"
#include "replication/feed/feed_messages.h"
#include "replication/resync/diff_messages.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryInterval = 200ms;
// A page that has been unreadable for less time is not worth a copy of the tree.
constexpr Duration kTransientErrorDuration = 3s;
// A node does not serve while it copies, so a copy that keeps failing becomes rare.
constexpr Duration kMinCopyInterval = 1s;
constexpr Duration kMaxCopyInterval = 10min;

// Sends `request` on all `channels`, and returns true as soon as `accept` does for a result.
// Removes the channels that time out, so that a silent node delays only one call.
template <typename Request, typename Predicate>
Task<bool> call_until_accepted(std::list<RpcChannel>& channels, Request request, Predicate accept) {
  size_t pending_count = channels.size();
  bool is_accepted = false;
  Notifier call_finished;
  const auto call_node = [&](std::list<RpcChannel>::iterator channel) -> Task<> {
    const auto response = co_await channel->call(request, kCallTimeout);
    if (response.has_error(ErrorCode::timeout)) channels.erase(channel);
    is_accepted = is_accepted || accept(response);
    --pending_count;
    call_finished.notify_all();
  };
  TaskScope calls;
  for (auto channel = channels.begin(); channel != channels.end();)
    calls.spawn(call_node(channel++));
  const auto is_finished = [&] { return pending_count == 0 || is_accepted; };
  while (!is_finished()) co_await call_finished.wait();
  co_return is_accepted;
}

}  // namespace

PageRepairer::PageRepairer(Runtime& runtime, Network& network, btree::Tree& tree,
                           Callbacks callbacks)
    : runtime_(runtime), network_(network), tree_(tree), callbacks_(std::move(callbacks)) {
  tasks_.spawn(run_repairs());
}

Task<PageRepairer::Outcome> PageRepairer::repair_pages() {
  if (btree::count_failed_pages(tree_) == 0) co_return Outcome::intact;
  const Semaphore::Permit permit = co_await repair_mutex_.acquire();
  const btree::TreeDamage damage = co_await btree::find_damaged_pages(tree_);
  if (!damage.pages.empty() && !damage_time_) {
    damage_time_ = runtime_.get_time();
    QFS_LOG(error, "repairing damaged tree pages: page_count={} first: {}", damage.pages.size(),
            damage.pages.front().error);
  }
  const bool may_be_transient =
      damage_time_ && runtime_.get_time() < *damage_time_ + kTransientErrorDuration;
  Channels channels;
  for (const NodeDescriptor& node : callbacks_.list_sources()) {
    channels.emplace_back(runtime_, network_, node, TrafficClass::bulk);
  }
  const uint64_t previous_count = restored_count_;
  bool needs_copy = false;
  for (const btree::DamagedPage& page : damage.pages) {
    if (page.leaf && co_await repair_leaf(page, channels) != Outcome::needs_copy) continue;
    needs_copy |= page.error.code != ErrorCode::io_error || !may_be_transient;
  }
  if (restored_count_ > previous_count) {
    co_await btree::flush_restored_leaves(tree_);
    QFS_LOG(info, "restored tree pages from other nodes: page_count={}",
            restored_count_ - previous_count);
  }
  if (btree::count_failed_pages(tree_) == 0) co_return Outcome::intact;
  if (needs_copy && co_await has_current_source(channels)) co_return Outcome::needs_copy;
  co_return Outcome::postponed;
}

Task<> PageRepairer::run_repairs() {
  Notifier& page_failed = btree::get_page_failure_notifier(tree_);
  while (true) {
    damage_time_.reset();
    while (btree::count_failed_pages(tree_) == 0) co_await page_failed.wait();
    MonotonicTime next_copy_time;
    for (Duration copy_interval = kMinCopyInterval; btree::count_failed_pages(tree_) > 0;) {
      const MonotonicTime start_time = runtime_.get_time();
      const Outcome outcome = co_await repair_pages();
      if (btree::count_failed_pages(tree_) == 0) break;
      if (outcome == Outcome::needs_copy && runtime_.get_time() >= next_copy_time) {
        callbacks_.request_copy();
        next_copy_time = runtime_.get_time() + copy_interval;
        copy_interval = std::min(2 * copy_interval, kMaxCopyInterval);
      }
      co_await runtime_.wait_for(page_failed, kRetryInterval + (runtime_.get_time() - start_time));
    }
  }
}

Task<PageRepairer::Outcome> PageRepairer::repair_leaf(const btree::DamagedPage& page,
                                                      Channels& channels) {
  bool is_damaged_elsewhere = false;
  bool has_other_version = false;
  const auto restore_leaf = [&](const Result<std::vector<btree::DiffRecord>>& records) {
    is_damaged_elsewhere |= records.has_error(ErrorCode::corruption);
    has_other_version |= records.has_error(ErrorCode::not_found);
    return records && btree::restore_leaf(tree_, page, *records);
  };
  if (co_await call_until_accepted(channels, FetchRangeRequest{*page.leaf}, restore_leaf)) {
    ++restored_count_;
    co_return Outcome::intact;
  }
  // A copy would fail at the same records.
  co_return is_damaged_elsewhere && !has_other_version ? Outcome::postponed : Outcome::needs_copy;
}

Task<bool> PageRepairer::has_current_source(Channels& channels) {
  return call_until_accepted(channels, GetFeedPositionRequest(),
                             [this](const Result<FeedPosition>& position) {
                               return position && position->txid >= tree_.get_txid();
                             });
}

}  // namespace quorumfs::replication
