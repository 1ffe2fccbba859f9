#include "node/subscription_service.h"

#include <sys/stat.h>

#include "node/watch_filter.h"

namespace quorumfs::node {
namespace {

// The transactions that one request may have searched for the changes of its directories.
constexpr Txid kMaxReplayLength = 4096;
constexpr size_t kRemovalBatchSize = 512;  // Of watches.

Error make_drop_error() { return make_error(ErrorCode::not_found, "the subscription was dropped"); }

}  // namespace

SubscriptionService::SubscriptionService(Runtime& runtime, RpcServer& server,
                                         QueryExecutor& executor, replication::ChangeFeed& feed,
                                         WaitUntilReadable wait_until_readable)
    : runtime_(runtime),
      executor_(executor),
      feed_(feed),
      wait_until_readable_(std::move(wait_until_readable)) {
  server.add_data_handler<UpdateSubscriptionRequest>(
      kAllCredentials, std::bind_front(&SubscriptionService::handle_request, this));
}

void SubscriptionService::grant_windows(RpcServer& server, WindowService::Options options) {
  windows_.emplace(runtime_, server, index_, feed_, [this] { apply_feed(); }, std::move(options));
}

std::vector<InodeClaim> SubscriptionService::watch_response(const PeerIdentity& peer, uint64_t id,
                                                            const QueryResponse& response) {
  apply_feed();
  std::vector<InodeClaim> watches;
  if (peer.confinement) return watches;  // Its watches must pass the WatchFilter.
  const auto entry = subscriptions_.find(peer.connection_number);
  if (entry == subscriptions_.end() || entry->second->id != id || response.txid != txid_ ||
      !windows_ || index_.get_watch_count() >= kMaxTotalWatchCount) {
    return watches;
  }
  Subscriber& subscriber = entry->second->subscriber;
  for (const FetchedInode& file : response.inodes) {
    const InodeId inode = file.attributes.inode;
    const std::optional<InodeClaim> claim = windows_->find_claim(subscriber, inode);
    if (!claim || subscriber.get_inodes().contains(inode) ||
        subscriber.get_watch_count() >= kMaxWatchCount)
      continue;
    if (index_.try_add_current_watch(subscriber, {inode, compute_fingerprint(file.attributes)}))
      watches.push_back(*claim);
  }
  return watches;
}

void SubscriptionService::append_metrics(std::vector<Metric>& metrics) const {
  if (windows_) windows_->append_metrics(metrics);
  metrics.emplace_back("subscriptions", subscriptions_.size());
  metrics.emplace_back("watched_inodes", index_.get_watch_count());
  metrics.emplace_back("subscription_updates_total", update_count_);
}

Task<Result<SubscriptionUpdate>> SubscriptionService::handle_request(
    const PeerIdentity& peer, UpdateSubscriptionRequest request) {
  const MonotonicTime start_time = runtime_.get_time();
  const std::shared_ptr<Subscription> subscription = QFS_CO_TRY(begin_request(peer, request));
  Subscriber& subscriber = subscription->subscriber;
  SubscriptionUpdate update;

  const QueryRequest readiness{.minimum_txid = request.minimum_txid, .is_lagging = true};
  QFS_CO_TRY(co_await wait_until_readable_(readiness));
  std::optional<WatchFilter> filter;
  if (peer.confinement) {
    QFS_CO_TRY(co_await filter.emplace(executor_, peer).filter_watches(request.added));
    for (const Watch& watch : request.added) subscription->hidden_inodes.erase(watch.inode);
  }
  if (!request.added.empty()) QFS_CO_TRY(co_await add_watches(*subscription, request.added));

  if (request.timeout > 0s && !has_news(subscriber) && !subscription->is_dropped() &&
      subscription->sequence == request.sequence) {
    const MonotonicTime deadline =
        runtime_.get_time() + std::min(request.timeout, kMaxSubscriptionWait);
    while (!has_news(subscriber) && !subscription->is_dropped() &&
           subscription->sequence == request.sequence) {
      if (!co_await runtime_.wait_until(subscriber.get_notifier(), deadline)) break;
    }
    // The node may have found meanwhile that its copy is damaged.
    if (subscription->sequence == request.sequence) {
      QFS_CO_TRY(co_await wait_until_readable_(readiness));
    }
  }
  // A poll that ends with news may have a writer waiting, and its window is not due yet.
  const bool grants_window =
      request.window && windows_ && subscription->sequence == request.sequence;
  if (grants_window && (request.timeout <= 0s || !has_news(subscriber))) {
    co_await windows_->prepare_window(*request.window);
  }
  apply_feed();
  QFS_CO_TRY(check_limits(*subscription, 0));
  ++update_count_;
  update.txid = txid_;
  update.changes = subscriber.list_changes(peer);
  if (windows_) {
    for (const Watch& watch : request.added) windows_->add_watch(subscriber, watch.inode);
    if (grants_window) {
      // The client adds the two, so a pause between their clock reads must shorten the window.
      const Duration wait_time = runtime_.get_time() - start_time;
      update.window = windows_->grant_window(subscriber, *request.window);
      update.window->wait_time = wait_time;
    }
    update.report = windows_->make_report(subscriber);
  }
  if (request.lists_all_changes) {
    update.changed_inodes = history_.list_changed_inodes(request.acknowledged_txid);
  }
  if (filter) {
    for (const InodeId inode : QFS_CO_TRY(co_await filter->filter_update(update))) {
      subscription->hidden_inodes.try_emplace(inode, update.txid);
    }
  }
  co_return update;
}

// Does the part of a request that must follow the order of arrival.
Result<std::shared_ptr<SubscriptionService::Subscription>> SubscriptionService::begin_request(
    const PeerIdentity& peer, const UpdateSubscriptionRequest& request) {
  apply_feed();
  const uint64_t connection = peer.connection_number;
  if (request.sequence == 1) {
    if (subscriptions_.contains(connection)) drop_subscription(*subscriptions_.at(connection));
    Subscription& created = *(subscriptions_[connection] = std::make_shared<Subscription>());
    created.connection_number = connection;
    created.id = request.subscription;
    if (!std::exchange(is_following_, true)) tasks_.spawn(follow_feed());
  }
  const auto entry = subscriptions_.find(connection);
  if (entry == subscriptions_.end() || entry->second->id != request.subscription) {
    return make_drop_error();
  }
  Subscription& subscription = *entry->second;
  subscription.sequence = request.sequence;
  subscription.request_time = runtime_.get_time();
  subscription.unlink();
  expiry_order_.push_back(subscription);
  subscription.subscriber.get_notifier().notify_all();  // Ends the wait of the previous request.
  subscription.subscriber.acknowledge_changes(request.acknowledged_txid);
  if (windows_) windows_->record_request(subscription.subscriber, request);
  for (const InodeId inode : request.removed) index_.remove_watch(subscription.subscriber, inode);
  absl::erase_if(subscription.hidden_inodes, [&](const auto& hidden) {
    const auto& [inode, txid] = hidden;
    if (txid <= request.acknowledged_txid) index_.remove_watch(subscription.subscriber, inode);
    return txid <= request.acknowledged_txid;
  });
  return entry->second;
}

Task<Status> SubscriptionService::add_watches(Subscription& subscription,
                                              std::vector<Watch> watches) {
  if (watches.size() > kMaxListedInodeCount) {
    co_return make_error(ErrorCode::invalid_argument, "too many watches: count={} limit={}",
                         watches.size(), kMaxListedInodeCount);
  }
  apply_feed();
  QFS_CO_TRY(check_limits(subscription, watches.size()));
  history_.cover_since(std::ranges::min(watches, {}, &Watch::txid).txid);
  Subscriber& subscriber = subscription.subscriber;
  Txid replay_budget = kMaxReplayLength;
  std::erase_if(watches, [&](const Watch& watch) {
    if (history_.is_unchanged_since(watch.inode, watch.txid)) {
      return index_.try_add_current_watch(subscriber, watch);
    }
    const btree::ChangeSet* change_set = history_.find_last_change(watch.inode);
    if (change_set == nullptr) return false;
    add_watch(subscriber, watch, WatchIndex::get_attributes(watch.inode, *change_set),
              replay_budget);
    return true;
  });

  if (watches.empty()) co_return {};

  query::ListAttributes list;
  for (const Watch& watch : watches) list.inodes.push_back(watch.inode);
  const QueryRequest request{.query = std::move(list)};
  QueryResponse response;
  do {
    response = QFS_CO_TRY(co_await executor_.run_query(request));
    apply_feed();
  } while (response.txid < txid_);
  if (response.txid > txid_) co_return make_error(ErrorCode::unavailable, "node is catching up");

  const QueryAnswer answer = QFS_CO_TRY(std::move(response.answer));
  const auto& files = std::get<query::ListAttributes::Answer>(answer);
  QFS_CO_TRY(check_limits(subscription, watches.size()));
  for (size_t index = 0; index < watches.size(); ++index) {
    add_watch(subscriber, watches[index], files[index], replay_budget);
  }
  co_return {};
}

// `file` is the version at `txid_`.
void SubscriptionService::add_watch(Subscriber& subscriber, const Watch& watch,
                                    const std::optional<Attributes>& file, Txid& replay_budget) {
  index_.add_watch(subscriber, watch, txid_, file);
  // Otherwise a directory that changes once per round trip would never keep its names.
  if (!file || !S_ISDIR(file->mode) || watch.txid >= txid_ || txid_ - watch.txid > replay_budget ||
      feed_.find_changes(watch.txid + 1) == nullptr ||
      compute_fingerprint(file) == watch.fingerprint) {
    return;
  }
  replay_budget -= txid_ - watch.txid;
  for (Txid txid = watch.txid + 1; txid <= txid_; ++txid) {
    WatchIndex::replay_changes(subscriber, watch.inode, *feed_.find_changes(txid));
  }
}

bool SubscriptionService::has_news(const Subscriber& subscriber) const {
  return windows_ ? windows_->has_news(subscriber) : subscriber.get_change_count() > 0;
}

// Drops `subscription` if it exceeds a limit.
Status SubscriptionService::check_limits(Subscription& subscription, size_t added_count) {
  if (subscription.is_dropped()) return make_drop_error();
  const size_t watch_count = subscription.subscriber.get_watch_count() + added_count;
  const size_t total_watch_count = index_.get_watch_count() + added_count;
  const size_t change_count = subscription.subscriber.get_change_count();
  if (watch_count <= kMaxWatchCount && total_watch_count <= kMaxTotalWatchCount &&
      change_count <= kMaxChangeCount) {
    return {};
  }
  index_.remove_watches(subscription.subscriber, watch_count);  // Makes room at once.
  drop_subscription(subscription);
  return make_error(ErrorCode::overloaded,
                    "the subscription exceeds a limit: watch_count={} total_watch_count={} "
                    "change_count={}",
                    watch_count, total_watch_count, change_count);
}

void SubscriptionService::drop_subscription(Subscription& subscription) {
  subscription.unlink();
  if (windows_) windows_->remove_subscriber(subscription.subscriber);
  subscription.subscriber.get_notifier().notify_all();
  tasks_.spawn(remove_watches(subscriptions_.extract(subscription.connection_number).mapped()));
}

// All those of a busy mount would occupy the event loop for tens of milliseconds.
Task<> SubscriptionService::remove_watches(std::shared_ptr<Subscription> subscription) {
  while (subscription->subscriber.get_watch_count() > 0) {
    index_.remove_watches(subscription->subscriber, kRemovalBatchSize);
    co_await runtime_.yield();
  }
}

// Brings `index_` to the feed's txid.
void SubscriptionService::apply_feed() {
  while (txid_ != feed_.get_txid() && !subscriptions_.empty()) {
    if (const btree::ChangeSet* change_set = feed_.find_changes(txid_ + 1)) {
      index_.apply_changes(*change_set);
      if (windows_) windows_->apply_changes(*change_set);
      ++txid_;
    } else {
      drop_subscription(expiry_order_.front());
    }
  }
  txid_ = feed_.get_txid();
}

Task<> SubscriptionService::follow_feed() {
  while (!expiry_order_.empty()) {
    const MonotonicTime expiry_time = expiry_order_.front().request_time + kIdleTimeout;
    if (runtime_.get_time() >= expiry_time) {
      drop_subscription(expiry_order_.front());
    } else if (txid_ == feed_.get_txid()) {
      co_await runtime_.wait_until(feed_.get_txid_notifier(), expiry_time);
    }
    apply_feed();
  }
  is_following_ = false;
}

}  // namespace quorumfs::node
