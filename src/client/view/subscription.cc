#include "client/view/subscription.h"

#include "client/routing/node_call.h"
#include "client/routing/routed_call.h"
#include "protocol/admin_messages.h"
#include "protocol/watched_query.h"

namespace quorumfs::client {
namespace {

// Bounds the rate of messages of a client whose inodes keep changing, and adds this much lag.
constexpr Duration kMinRequestInterval = 10ms;
// An idle view moves this often. Nodes keep its txid readable for longer.
constexpr Duration kPollWait = 2s;
constexpr Duration kMaxUpdateAge = kPollWait + 500ms;
constexpr Duration kProbeInterval = 50ms;
constexpr Duration kMaxRetryDelay = 200ms;
// Each request carries twice as many watches as the last, up to 2 to this power. More would delay
// the updates, and a node that takes over the clients of another.
constexpr uint64_t kMaxCarriedCountExponent = 9;

}  // namespace

void Subscription::watch_version(const Attributes& attributes, Txid txid, Txid first_txid) {
  const Checksum fingerprint = compute_fingerprint(attributes);
  const auto [watch, is_new] = watches_.try_emplace(attributes.inode);
  if (is_new || watch.fingerprint != fingerprint) {
    if (watch.claim) on_loss_(attributes.inode);
    watch = {fingerprint};
    if (unsent_inodes_.empty()) state_changed_.notify_all();
    unsent_inodes_.insert(attributes.inode);
  }
  watch.txid = std::max(watch.txid, txid);
  watch.first_txid = first_txid;
}

void Subscription::remove_watch(InodeId inode) {
  if (find_claim(inode) != nullptr) on_loss_(inode);
  if (!watches_.erase(inode)) return;
  unsent_inodes_.erase(inode);
  if (link_ != nullptr) removed_inodes_.insert(inode);
}

Txid Subscription::get_last_valid_txid(InodeId inode) const {
  const WatchState* watch = watches_.find(inode);
  if (watch == nullptr) return 0;
  return std::max(watch->txid, watch->is_confirmed ? txid_ : 0);
}

bool Subscription::is_valid_at(InodeId inode, Txid txid) const {
  const WatchState* watch = watches_.find(inode);
  if (watch == nullptr || watch->first_txid > txid) return false;
  return watch->txid >= txid || (watch->is_confirmed && txid_ >= txid);
}

Checksum Subscription::accept_change(const InodeChange& change) {
  WatchState& watch = watches_.at(change.inode);
  const WatchState next{
      compute_fingerprint(change.attributes), txid_, true, true, txid_, watch.claim};
  return std::exchange(watch, next).fingerprint;
}

bool Subscription::is_confirmed(InodeId inode) const {
  const WatchState* watch = watches_.find(inode);
  return watch != nullptr && watch->is_confirmed;
}

bool Subscription::is_watching(const Attributes& attributes) const {
  const WatchState* watch = watches_.find(attributes.inode);
  return watch != nullptr && watch->fingerprint == compute_fingerprint(attributes);
}

void Subscription::request_update() {
  if (!std::exchange(is_urgent_, true)) state_changed_.notify_all();
}

bool Subscription::check_liveness() {
  const MonotonicTime now = runtime_.get_time();
  if (link_ != nullptr && now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    router_.start_probe(*link_, now);
  }
  return now < update_time_ + kMaxUpdateAge;
}

bool Subscription::check_window() {
  const MonotonicTime now = runtime_.get_time();
  if (!window_.is_needed(now)) request_update();
  window_.record_use(now);
  return window_.is_open(now);
}

void Subscription::set_window_user(bool has_user) {
  if (has_user) check_window();
  window_.has_user = has_user;
}

const Subscription::Claim* Subscription::find_claim(InodeId inode) const {
  const WatchState* watch = has_reports_ ? watches_.find(inode) : nullptr;
  return watch != nullptr && watch->claim ? &*watch->claim : nullptr;
}

void Subscription::record_contention(InodeId inode) {
  WatchState* watch = has_reports_ ? watches_.find(inode) : nullptr;
  if (watch == nullptr || !watch->claim || contended_inodes_.size() == kMaxReleasedClaimCount ||
      std::exchange(watch->claim->is_contended, true)) {
    return;
  }
  contended_inodes_.push_back(inode);
  request_delivery();
}

bool Subscription::has_reports_on(const RpcChannel& channel) const {
  return has_reports_ && &link_->get_control_channel().rpc == &channel;
}

// An update after the response's txid may have reported a change of a watch that was still unknown.
Task<Result<QueryResponse>> Subscription::send_watched_query(RpcChannel& channel,
                                                             const QueryRequest& request,
                                                             bool needs_barrier) {
  const uint64_t id = id_;
  const uint64_t removal_count = removal_count_;
  const WatchedQueryRequest watched{request, needs_barrier, id};
  WatchedQueryResponse answer =
      QFS_CO_TRY(co_await channel.call(watched, RoutedCall::kCopyTimeout));
  const QueryResponse& response = answer.response;
  if (id_ != id || !has_reports_ || txid_ > response.txid) co_return std::move(answer.response);
  for (const auto& [inode, scope, is_own] : answer.watches) {
    const auto file = std::ranges::find(
        response.inodes, inode, [](const FetchedInode& each) { return each.attributes.inode; });
    if (file == response.inodes.end() || watches_.find(inode) != nullptr ||
        may_be_removed(inode, removal_count))
      continue;
    watches_.try_emplace(inode).first = {.fingerprint = compute_fingerprint(file->attributes),
                                         .txid = response.txid,
                                         .is_confirmed = true,
                                         .is_sent = true,
                                         .claim = Claim{scope, is_own}};
    raise_minimum_txid(response.txid);
  }
  co_return std::move(answer.response);
}

// A removal that was sent or requested after the query may reach the node after it.
bool Subscription::may_be_removed(InodeId inode, uint64_t removal_count) const {
  if (removed_inodes_.contains(inode) || removal_count_ - removal_count > recent_removals_.size())
    return true;
  return removal_count_ != removal_count && std::ranges::count(recent_removals_, inode) > 0;
}

void Subscription::expedite_watch(InodeId inode) {
  suspend_watch(inode);
  if (unsent_inodes_.contains(inode)) request_update();
}

void Subscription::hold_acknowledgement() {
  if (!held_txid_) held_txid_ = processed_txid_;
}

void Subscription::advance_acknowledgement(Txid txid) {
  if (!held_txid_ || txid <= *held_txid_) return;
  held_txid_ = txid;
  if (is_acknowledgement_awaited_) request_delivery();
}

void Subscription::release_acknowledgement() {
  held_txid_.reset();
  if (std::exchange(is_acknowledgement_awaited_, false)) request_delivery();
}

void Subscription::expedite_acknowledgement() {
  is_acknowledgement_awaited_ = true;
  if (!held_txid_) release_acknowledgement();
}

Task<> Subscription::wait_until_node_stalls() {
  constexpr Duration kCheckInterval = 15s;
  while (true) {
    const Txid previous_txid = txid_;
    co_await runtime_.sleep_for(kCheckInterval);
    if (txid_ != previous_txid || link_ == nullptr) continue;
    const Result<NodeStatus> status = co_await call_node(router_, *link_, GetStatusRequest(), 0s);
    if (!status) continue;
    // Only a node with a live feed reports its lag.
    const auto lag = std::ranges::find(status->metrics, "lag_transactions", &Metric::name);
    if (lag == status->metrics.end() || lag->value > 0) co_return;
  }
}

Task<Result<SubscriptionUpdate>> Subscription::receive_update() {
  while (true) {
    if (const auto has_window = std::exchange(has_window_, std::nullopt)) {
      co_await selector_.record_window(*link_, *has_window);
    }
    while (runtime_.get_time() < get_next_request_time()) {
      co_await runtime_.wait_until(state_changed_, get_next_request_time());
    }
    if (const Status status = choose_node(); !status) {
      reset_subscription();
      co_return status.error();
    }
    const UpdateSubscriptionRequest request = make_request();
    std::optional<Result<SubscriptionUpdate>> update = co_await exchange_unless_superseded(request);
    if (!update) continue;
    if (*update) {
      record_update(request, **update);
    } else {
      if (update->has_error(ErrorCode::unavailable)) {
        link_->record_refused_query(runtime_.get_time());
      }
      reset_subscription();
      if (update->has_error(ErrorCode::overloaded)) abandon_carried_watches();
    }
    co_return std::move(*update);
  }
}

void Subscription::request_delivery() {
  if (!std::exchange(has_message_, true)) state_changed_.notify_all();
}

// Fails if there is no node, or if the subscription must end because there is a better one.
Status Subscription::choose_node() {
  NodeLink* best = selector_.select_link(link_);
  if (best == nullptr) return make_error(ErrorCode::unreachable, "no node responds");
  if (best == link_) return {};
  if (link_ != nullptr) {
    return make_error(ErrorCode::retry, "the subscription moves: node={}", best->get_node().name);
  }
  link_ = best;
  id_ = runtime_.get_random()();
  return {};
}

MonotonicTime Subscription::get_next_request_time() const {
  if (link_ == nullptr) return next_request_time_;
  if (is_urgent_ || has_message_) return {};
  return window_.is_needed(runtime_.get_time())
             ? std::min(next_request_time_, window_.get_renewal_time())
             : next_request_time_;
}

UpdateSubscriptionRequest Subscription::make_request() {
  UpdateSubscriptionRequest request{.subscription = id_,
                                    .sequence = ++sequence_,
                                    .acknowledged_txid = txid_,
                                    .minimum_txid = std::max(minimum_txid_, txid_)};
  processed_txid_ = txid_;
  has_message_ = false;
  request.contended_inodes = std::exchange(contended_inodes_, {});
  if (!held_txid_) request.removed.assign(removed_inodes_.begin(), removed_inodes_.end());
  if (has_reports_ && held_txid_ && *held_txid_ < txid_)
    request.acknowledged_claim_txid = held_txid_;
  const auto add_watch = [&](InodeId inode, WatchState& watch) {
    watch.is_sent = true;
    removed_inodes_.erase(inode);
    request.added.push_back({inode, watch.fingerprint, get_last_valid_txid(inode)});
  };
  while (!unsent_inodes_.empty() && request.added.size() < kMaxListedInodeCount) {
    const InodeId inode = unsent_inodes_.extract(unsent_inodes_.begin()).value();
    add_watch(inode, watches_.at(inode));
  }
  const size_t max_count = size_t{1} << std::min(sequence_, kMaxCarriedCountExponent);
  while (!carried_inodes_.empty() && request.added.size() < max_count) {
    std::ranges::pop_heap(carried_inodes_);  // The newest inodes are the most likely to change.
    WatchState* watch = watches_.find(carried_inodes_.back());
    if (watch != nullptr && watch->is_carried()) add_watch(carried_inodes_.back(), *watch);
    carried_inodes_.pop_back();
  }
  const bool is_urgent = std::exchange(is_urgent_, !unsent_inodes_.empty());
  // The list also covers the watches that begin while the request is in flight. It is short if the
  // last update is recent.
  request.lists_all_changes =
      !carried_inodes_.empty() || (is_urgent && router_.is_lagging() && sequence_ > 1 &&
                                   runtime_.get_time() < update_time_ + kMinRequestInterval);
  request_time_ = runtime_.get_time();
  if (!is_urgent && request.added.empty() && sequence_ > 1) request.timeout = kPollWait;
  add_window_request(request);
  return request;
}

// The node holds a poll until the next window is due.
void Subscription::add_window_request(UpdateSubscriptionRequest& request) {
  if (!window_.is_needed(request_time_)) return;
  const uint32_t version = link_->get_control_channel().rpc.get_peer_version();
  if (version != 0 && version < kWindowWireVersion) window_.record_old_node(request_time_);
  const Duration wait = std::max(window_.get_renewal_time(), request_time_) - request_time_;
  request.timeout = std::min(request.timeout, wait);
  if (version < kWindowWireVersion || (wait > 0s && (request.timeout < wait || !has_reports_))) {
    return;
  }
  request.window = {get_session_id_ ? get_session_id_() : SessionId{}, window_.get_margin(),
                    window_.get_round_trip(), !router_.is_lagging()};
}

// Returns nullopt if `request` only waits for changes, and the client now has more to say.
Task<std::optional<Result<SubscriptionUpdate>>> Subscription::exchange_unless_superseded(
    const UpdateSubscriptionRequest& request) {
  std::optional<Result<SubscriptionUpdate>> update;
  const auto exchange = [&]() -> Task<> {
    update = co_await call_node(router_, *link_, request, request.timeout);
    state_changed_.notify_all();
  };
  TaskScope scope;
  scope.spawn(exchange());
  while (!update &&
         (request.timeout == 0s || (!is_urgent_ && !has_message_ && unsent_inodes_.empty()))) {
    co_await state_changed_.wait();
  }
  co_return update;
}

void Subscription::record_update(const UpdateSubscriptionRequest& request,
                                 SubscriptionUpdate& update) {
  if (update.changed_inodes) {
    extend_unsent_watches(update);
    if (!carried_inodes_.empty()) {
      for (const InodeId inode : *update.changed_inodes) suspend_watch(inode);
    }
  } else if (request.lists_all_changes) {
    abandon_carried_watches();
  }
  txid_ = update.txid;
  retry_delay_ = {};
  update_time_ = runtime_.get_time();
  next_request_time_ = update_time_ + kMinRequestInterval;
  next_probe_time_ = update_time_ + kProbeInterval;
  // An inode that was removed while it was being added must be removed by the next request.
  for (const InodeId inode : request.removed) {
    removed_inodes_.erase(inode);
    recent_removals_[removal_count_++ % recent_removals_.size()] = inode;
  }
  for (const Watch& added : request.added) {
    WatchState* watch = watches_.find(added.inode);
    if (watch == nullptr) {
      removed_inodes_.insert(added.inode);
    } else {
      watch->is_confirmed = !unsent_inodes_.contains(added.inode);
      if (watch->is_confirmed) watch->claim = Claim();
    }
  }
  if (update.window) {
    window_.record_grant(*update.window, request_time_, update_time_);
    // A poll that has ended with news has not waited for a barrier.
    if (!router_.is_lagging() && update.window->wait_time >= request.timeout) {
      has_window_ = window_.is_open(update_time_) || !window_.is_supported();
    }
  }
  if (update.report) {
    has_reports_ = true;
    for (const auto& [inode, scope, is_own] : update.report->claims) {
      WatchState* watch = watches_.find(inode);
      if (watch != nullptr && watch->claim) watch->claim = {scope, is_own};
    }
  }
  // A query whose response was lost or too late may have left the node with a watch.
  for (const InodeChange& change : update.changes) {
    if (has_reports_ && watches_.find(change.inode) == nullptr)
      removed_inodes_.insert(change.inode);
  }
  std::erase_if(update.changes,
                [&](const InodeChange& change) { return !is_confirmed(change.inode); });
}

// Without this, a file that was opened during each update would make every move take two.
void Subscription::extend_unsent_watches(const SubscriptionUpdate& update) {
  for (const InodeId inode : unsent_inodes_) {
    WatchState& watch = watches_.at(inode);
    if (watch.txid >= txid_ && !std::ranges::binary_search(*update.changed_inodes, inode)) {
      watch.txid = std::max(watch.txid, update.txid);
    }
  }
}

// A carried watch is then valid only up to the last update, until a node has confirmed it again.
void Subscription::suspend_watch(InodeId inode) {
  WatchState* watch = watches_.find(inode);
  if (watch == nullptr || !watch->is_carried()) return;
  watch->txid = get_last_valid_txid(inode);
  watch->is_confirmed = false;
  unsent_inodes_.insert(inode);
}

// Each watch that remains will cost the node a read.
void Subscription::abandon_carried_watches() {
  for (const InodeId inode : std::exchange(carried_inodes_, {})) {
    const WatchState* watch = watches_.find(inode);
    if (watch == nullptr || !watch->is_carried()) continue;
    if (readers_.find_file(inode)) {
      suspend_watch(inode);
    } else {
      watches_.erase(inode);
      if (on_drop_) on_drop_(inode);
    }
  }
}

void Subscription::reset_subscription() {
  carried_inodes_.clear();
  watches_.visit_entries([this](InodeId inode, WatchState& watch) {
    watch.is_sent = false;
    watch.claim.reset();
    if (watch.is_confirmed) {
      carried_inodes_.push_back(inode);
    } else {
      unsent_inodes_.insert(inode);
    }
  });
  std::ranges::make_heap(carried_inodes_);
  removed_inodes_.clear();
  link_ = nullptr;
  window_.close();
  has_reports_ = false;
  contended_inodes_.clear();
  sequence_ = 0;
  if (retry_delay_ > 0s) update_time_ = MonotonicTime::min();
  next_request_time_ = runtime_.get_time() + retry_delay_;
  retry_delay_ = std::min(2 * retry_delay_ + 1ms, kMaxRetryDelay);
}

}  // namespace quorumfs::client
