#include "node/window_service.h"

namespace quorumfs::node {
namespace {

constexpr Duration kBarrierInterval = 25ms;
constexpr Duration kRegistrationInterval = 20ms;
// The update that carries a window also moves a lagging view, which needs no quorum.
constexpr Duration kMaxLaggingWait = 25ms;
constexpr Duration kMinStrictWait = 50ms;  // The client then looks for another node.
constexpr Duration kIdleTime = 10s;

}  // namespace

WindowService::WindowService(Runtime& runtime, RpcServer& server, const WatchIndex& index,
                             replication::ChangeFeed& feed, std::function<void()> apply_feed,
                             Options options)
    : runtime_(runtime),
      index_(index),
      feed_(feed),
      apply_feed_(std::move(apply_feed)),
      options_(std::move(options)),
      lengths_(runtime.get_random()(), options_.self) {
  server.add_request_handler<ConfirmClaimsRequest>(
      {CredentialRole::master}, [this](const PeerIdentity&, ConfirmClaimsRequest request) {
        return handle_request(request);
      });
}

Task<> WindowService::prepare_window(WindowRequest request) {
  const MonotonicTime start_time = request_time_ = runtime_.get_time();
  lengths_.record_request(request, start_time);
  update_table();
  if (table_ && !table_->supports_windows()) co_return;
  if (!has_current_registration() && start_time >= next_registration_time_) {
    next_registration_time_ = start_time + kRegistrationInterval;
    needs_registration_ = true;
    request_refresh();
  }
  const bool needs_barrier = !table_ || start_time >= next_barrier_time_;
  if (needs_barrier && !is_refreshing_) request_refresh();
  const auto is_registered = [&] { return table_ && table_->find_registration() != nullptr; };
  if (!request.is_strict && !is_registered()) co_return;

  const Duration strict_wait = kMinStrictWait + 3 * lengths_.get_barrier_latency();
  const MonotonicTime deadline =
      start_time + (request.is_strict ? std::min(strict_wait, kMaxWindowLength) : kMaxLaggingWait);
  if (needs_barrier && is_refreshing_) co_await runtime_.wait_until(refresh_finished_, deadline);
  for (update_table(); table_ && table_->supports_windows(); update_table()) {
    const bool is_ready = is_registered() && table_->get_txid() >= min_txid_ &&
                          lengths_.compute_limit(*table_->find_registration()) > request.margin;
    const Duration timeout = deadline - runtime_.get_time();
    if (is_ready || timeout <= 0s) break;
    std::ignore = co_await feed_.wait_for_txid(feed_.get_txid() + 1, timeout);
  }
}

// The table gets no transaction while there is no subscription, or across a gap in the feed.
void WindowService::update_table() {
  apply_feed_();
  if (table_ && table_->get_txid() < feed_.get_txid()) table_.reset();
}

bool WindowService::has_current_registration() const {
  const WindowNode* registration = table_ ? table_->find_registration() : nullptr;
  return registration != nullptr && registration->version == lengths_.get_node().version;
}

void WindowService::request_refresh() {
  needs_refresh_ = true;
  if (!std::exchange(is_refreshing_, true)) tasks_.spawn(refresh_state());
}

// The table is usable if no transaction arrives while it is read. That rarely takes a second try.
Task<> WindowService::refresh_state() {
  while (std::exchange(needs_refresh_, false)) {
    const MonotonicTime start_time = runtime_.get_time();
    options_.add_proposals(take_proposals());
    if (co_await options_.pass_barrier()) {
      const std::unique_ptr<btree::RecordSource> source = options_.open_source();
      lengths_.record_barrier(runtime_.get_time() - start_time);
      barrier_time_ = start_time;
      next_barrier_time_ = runtime_.get_time() + kBarrierInterval;
      min_txid_ = std::max(min_txid_, source->get_txid());
      if (!table_) {
        const uint64_t instance = lengths_.get_node().instance;
        auto table = co_await btree::run_read(
            *source, [&] { return ClaimTable::read_table(*source, instance); });
        if (table) table_ = table.take_value();
      }
    }
    refresh_finished_.notify_all();
  }
  is_refreshing_ = false;
}

ReadBarrierRequest WindowService::take_proposals() {
  ReadBarrierRequest request;
  if (std::exchange(needs_registration_, false)) request.registration = lengths_.get_node();
  if (!table_ || !contended_claims_.is_request_due(runtime_.get_time())) return request;
  request.contended_inodes =
      contended_claims_.take_request(runtime_.get_time(), [&](fs::ClaimTarget target) {
        const ClaimTable::Record* record = table_->find_record(target);
        return record != nullptr && record->target == target ? std::optional(record->write_time)
                                                             : std::nullopt;
      });
  return request;
}

WindowGrant WindowService::grant_window(Subscriber& subscriber, const WindowRequest& request) {
  const MonotonicTime now = request_time_ = runtime_.get_time();
  const Duration needed_length = lengths_.record_request(request, now);
  if (!table_ || table_->get_txid() != feed_.get_txid()) return {};
  if (!table_->supports_windows()) return {.is_supported = false};
  const WindowNode* registration = table_->find_registration();
  if (registration == nullptr || !barrier_time_ || table_->get_txid() < min_txid_) return {};
  const Duration length = std::min(needed_length, lengths_.compute_limit(*registration));
  if (*barrier_time_ + length <= now) return {};

  const auto [entry, is_new] =
      holders_.try_emplace(&subscriber, Holder{&subscriber, window_count_});
  Holder& holder = entry->second;
  holder.is_strict = request.is_strict;
  if (is_new || holder.session != request.session) {
    // The client may rely on the claims of its previous session until it has this update.
    if (holder.session != SessionId{}) holder.awaited_txids.insert(table_->get_txid() + 1);
    holder.session = request.session;
    holder.session_txid = table_->get_txid();
  }
  if (is_new) {
    for (const InodeId inode : subscriber.get_inodes()) add_current_claim(holder, inode);
  }
  holder.window_end = std::max(holder.window_end, *barrier_time_ + fs::get_full_wait(length));
  ++window_count_;
  return {.length = *barrier_time_ + length - now};
}

std::optional<ClaimReport> WindowService::make_report(const Subscriber& subscriber) const {
  const auto entry = holders_.find(&subscriber);
  if (entry == holders_.end()) return std::nullopt;
  const Holder& holder = entry->second;
  ClaimReport report{.session = holder.session,
                     .first_txid = std::max(holder.session_txid, table_->get_registration_txid()),
                     .is_awaited = !holder.awaited_txids.empty() &&
                                   *holder.awaited_txids.begin() <= table_->get_txid()};
  for (const auto& [inode, txid] : holder.notices)
    report.claims.push_back(get_claim(holder, inode));
  for (const auto& [target, txid] : holder.losses) {
    if (txid <= holder.received_txid) continue;
    const uint64_t begin = to_underlying(target.first_inode);
    report.lost_claims.push_back({begin, begin + target.get_inode_count()});
  }
  return report;
}

InodeClaim WindowService::get_claim(const Holder& holder, InodeId inode) const {
  const fs::Claim claim = table_->get_claim({inode});
  return {inode, claim.scope, claim.owner == holder.session && claim.owner != SessionId{}};
}

std::optional<InodeClaim> WindowService::find_claim(const Subscriber& subscriber,
                                                    InodeId inode) const {
  const auto entry = holders_.find(&subscriber);
  return entry != holders_.end() ? std::optional(get_claim(entry->second, inode)) : std::nullopt;
}

bool WindowService::has_news(const Subscriber& subscriber) const {
  const auto entry = holders_.find(&subscriber);
  if (entry == holders_.end()) return subscriber.get_change_count() > 0;
  const Holder& holder = entry->second;
  if (holder.is_strict) {
    const auto awaited = holder.awaited_txids.upper_bound(holder.received_txid);
    return awaited != holder.awaited_txids.end() && *awaited <= table_->get_txid() &&
           runtime_.get_time() < holder.window_end;
  }
  if (subscriber.get_change_count() > 0) return true;
  return !holder.notices.empty() || std::ranges::any_of(holder.losses, [&](const auto& loss) {
    return loss.second > holder.received_txid;
  });
}

void WindowService::record_request(const Subscriber& subscriber,
                                   const UpdateSubscriptionRequest& request) {
  const auto entry = holders_.find(&subscriber);
  if (entry == holders_.end()) return;
  Holder& holder = entry->second;
  holder.received_txid = request.acknowledged_txid;
  for (const InodeId inode : request.contended_inodes) {
    if (subscriber.get_inodes().contains(inode)) record_contention(holder, inode);
  }
  if (!request.contended_inodes.empty() && contended_claims_.is_request_due(runtime_.get_time()))
    request_refresh();
  absl::erase_if(holder.notices,
                 [&](const auto& notice) { return notice.second <= holder.received_txid; });
  const Txid txid = request.acknowledged_claim_txid.value_or(request.acknowledged_txid);
  absl::erase_if(holder.losses, [&](const auto& loss) { return loss.second <= txid; });
  if (absl::erase_if(holder.awaited_txids, [&](Txid awaited) { return awaited <= txid; }) > 0) {
    holders_changed_.notify_all();
  }
}

void WindowService::add_watch(const Subscriber& subscriber, InodeId inode) {
  const auto holder = holders_.find(&subscriber);
  if (holder != holders_.end()) add_current_claim(holder->second, inode);
}

// The subscriber cannot use the inode before it has this notice, so no writer waits for that.
void WindowService::add_current_claim(Holder& holder, InodeId inode) {
  if (table_->get_claim({inode}).scope == ClaimScope::none) return;
  holder.notices[inode] = table_->get_txid();
}

void WindowService::record_contention(const Holder& holder, InodeId inode) {
  const ClaimTable::Record* record = table_->find_record({inode});
  if (record != nullptr &&
      (record->claim.owner != holder.session || holder.session == SessionId{})) {
    contended_claims_.add_claim(record->target, inode, record->write_time);
  }
}

void WindowService::remove_subscriber(const Subscriber& subscriber) {
  if (const auto holder = holders_.extract(&subscriber)) {
    orphan_window_end_ = std::max(orphan_window_end_, holder.mapped().window_end);
  }
}

void WindowService::apply_changes(const btree::ChangeSet& change_set) {
  if (!table_ || table_->get_txid() >= change_set.txid) return;
  if (table_->get_txid() + 1 != change_set.txid) {
    QFS_ASSERT(holders_.empty(), "txid={} table_txid={}", change_set.txid, table_->get_txid());
    return table_.reset();
  }
  for (const ClaimTable::Change& change : table_->apply_changes(change_set, runtime_.get_time())) {
    contended_claims_.remove_claim(change.target);
    if (holders_.empty() || change.is_new_block) continue;
    notify_watchers(change.target);
    notify_former_owner(change);
  }
  holders_changed_.notify_all();
}

// Nobody waits for the acknowledgement of a release.
void WindowService::notify_watchers(fs::ClaimTarget target) {
  const bool is_claimed = table_->get_claim(target).scope != ClaimScope::none;
  for (uint64_t index = 0; index < target.get_inode_count(); ++index) {
    const InodeId inode{to_underlying(target.first_inode) + index};
    for (Subscriber* subscriber : index_.list_subscribers(inode)) {
      const auto holder = holders_.find(subscriber);
      if (holder == holders_.end()) continue;
      holder->second.notices[inode] = table_->get_txid();
      if (is_claimed) holder->second.awaited_txids.insert(table_->get_txid());
      subscriber->get_notifier().notify_all();
    }
  }
}

// An owner relies on its claim until it has acknowledged the loss, so the next claim waits for
// that.
void WindowService::notify_former_owner(const ClaimTable::Change& change) {
  const bool is_claimed = table_->get_claim(change.target).scope != ClaimScope::none;
  const InodeId begin = fs::ClaimTarget::for_block(change.target.first_inode).first_inode;
  const InodeId end{to_underlying(begin) + fs::kClaimBlockSize};
  absl::btree_map<uint64_t, Subscriber*> notified;
  for (auto& [subscriber, holder] : holders_) {
    if (holder.session == change.former_owner && change.former_owner != SessionId{}) {
      holder.losses[change.target] = table_->get_txid();
      notified.emplace(holder.number, holder.subscriber);
    }
    for (auto loss = holder.losses.lower_bound({begin});
         is_claimed && loss != holder.losses.end() && loss->first.first_inode < end; ++loss) {
      holder.awaited_txids.insert(loss->second);
      notified.emplace(holder.number, holder.subscriber);
    }
  }
  for (const auto& [number, subscriber] : notified) subscriber->get_notifier().notify_all();
}

void WindowService::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("windows_total", window_count_);
}

Task<Result<ClaimConfirmation>> WindowService::handle_request(ConfirmClaimsRequest request) {
  if (request.instance != lengths_.get_node().instance) {
    co_return make_error(ErrorCode::not_found, "the node has restarted: instance={}",
                         request.instance);
  }
  while (request.txid != 0) {
    apply_feed_();
    const MonotonicTime confirmation_time = get_confirmation_time(request.txid);
    const Duration timeout = confirmation_time - std::min(confirmation_time, runtime_.get_time());
    if (timeout == 0s) break;
    if (feed_.get_txid() < request.txid) {
      std::ignore = co_await feed_.wait_for_txid(request.txid, timeout);
    } else {
      co_await runtime_.wait_for(holders_changed_, timeout);
    }
  }
  min_txid_ = std::max(min_txid_, request.txid);
  co_return ClaimConfirmation{.is_idle = runtime_.get_time() > request_time_ + kIdleTime};
}

// Returns the end of the last window under which a claim up to `txid` may be unknown.
MonotonicTime WindowService::get_confirmation_time(Txid txid) const {
  MonotonicTime time = orphan_window_end_;
  for (const auto& [subscriber, holder] : holders_) {
    const bool is_awaited = !holder.awaited_txids.empty() && *holder.awaited_txids.begin() <= txid;
    if (is_awaited || table_->get_txid() < txid) time = std::max(time, holder.window_end);
  }
  return time;
}

}  // namespace quorumfs::node
