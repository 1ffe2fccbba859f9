#include "client/routing/routed_call.h"

namespace quorumfs::client {
namespace {

// A shorter wait, as for a lease recall, does not justify connecting to more nodes.
constexpr Duration kMaxSameNodeRetryTime = 5ms;
// A handshake costs as much as hundreds of requests, so an earlier hedge opens no connection.
constexpr Duration kMinConnectingHedgeTime = 250ms;
constexpr size_t kMaxViableCopyCount = 3;
constexpr size_t kMaxRejectionCount = 3;
constexpr int kOvertakingRatio = 3;
// In TCP's slow start, a transfer may need this many round trips to show progress.
constexpr int kFirstProgressRoundTripCount = 4;
// Beyond this many large writes or other requests on one master, the next master takes some.
constexpr size_t kBusyMasterWriteCount = 4;
constexpr size_t kBusyMasterCallCount = 16;

constexpr Duration kCongestedHedgeDelay = 2s;  // From the last report of congestion.
constexpr Duration kMaxBulkFailoverDelay = 1s;
constexpr Duration kBulkStallTime = 1s;
// Replaces the stall period for a read node that has missed a barrier.
constexpr Duration kMissedBarrierStallPeriod = 200ms;
constexpr Duration kMinRetryDelay = 500us;
constexpr Duration kMinOverloadDelay = 10ms;
constexpr Duration kMaxRetryDelay = 200ms;
// After the timeout, a copy in flight gets this long to be refused, which makes the outcome known.
constexpr Duration kTimeoutGrace = 200ms;

enum class FailureKind : uint8_t {
  result,     // The outcome of the request itself.
  transport,  // The connection failed.
  node,       // This node cannot serve at present.
  back_off,   // No node would do better at present.
  rejection,  // Permanent on this node, and probably on the others.
};

FailureKind classify_failure(const Error& error, bool is_mutation) {
  switch (error.code) {
    case ErrorCode::unreachable:
    case ErrorCode::disconnected:
    case ErrorCode::volume_mismatch:
      return FailureKind::transport;
    case ErrorCode::timeout:
    case ErrorCode::no_quorum:
    case ErrorCode::unavailable:
      return FailureKind::node;
    case ErrorCode::retry:
    case ErrorCode::overloaded:
      return FailureKind::back_off;
    case ErrorCode::unauthorized:
      return FailureKind::rejection;
    case ErrorCode::version_mismatch:
      // Only the stored result of an applied mutation has no message. It holds for every copy.
      return is_mutation && error.message.empty() ? FailureKind::result : FailureKind::rejection;
    default:
      return is_mutation ? FailureKind::result : FailureKind::rejection;
  }
}

}  // namespace

RoutedCall::RoutedCall(Router& router, Route route)
    : router_(router),
      route_(route),
      timer_(router.get_runtime()),
      max_elapsed_(router.get_timeout()) {
  router.add_observer(observer_);
}

NodeLink* RoutedCall::plan_copy() {
  const bool has_progress = get_progress_time() >= timer_.get_update_time() && !copies_.empty();
  const bool restarts_timeout =
      is_delayed_by_congestion() || (has_progress && remaining_failure_count_ > 0);
  const Duration elapsed = timer_.update_elapsed();
  const MonotonicTime now = timer_.get_update_time();
  wake_time_ = now + std::max(router_.get_hedge_delay(route_.request_class), elapsed / 2);
  if (restarts_timeout) max_elapsed_ = elapsed + router_.get_timeout();
  if (has_awaited_slot_) max_elapsed_ -= route_.slot->get_stalled_duration();
  if (route_.has_timeout && elapsed >= max_elapsed_) {
    const bool is_moving = std::ranges::any_of(copies_, [&](const Copy& copy) {
      return copy.is_in_flight && now < copy.channel->get_progress().get_stall_time();
    });
    if ((elapsed >= max_elapsed_ + kTimeoutGrace && !is_moving) ||
        std::ranges::none_of(copies_, &Copy::is_in_flight)) {
      finish_without_result(false);
    }
    return nullptr;
  }
  router_.refresh_links(route_.destination, now);
  if (is_bulk() && std::min(elapsed, now - get_progress_time()) >= kBulkStallTime)
    router_.check_bulk_connections(now);
  NodeLink* link =
      std::ranges::any_of(copies_, &Copy::is_viable) ? plan_hedge(now) : plan_failover(now);
  if (link == nullptr && !is_finished_) link = plan_master_transfer(now);
  if (link != nullptr) copies_.push_back({link, now, link->get_demotion_count()});
  if (next_send_time_ > now) wake_time_ = std::min(wake_time_, next_send_time_);
  return link;
}

bool RoutedCall::requeue_if_refused() {
  has_awaited_slot_ = std::exchange(has_overload_refusal_, false) && route_.slot != nullptr &&
                      !is_finished_ && std::ranges::none_of(copies_, &Copy::is_viable);
  if (has_awaited_slot_) route_.slot->requeue_call();
  return has_awaited_slot_;
}

// True if a congested node has answered another call since the last plan_copy, and no node has
// given this call another reason to wait.
bool RoutedCall::is_delayed_by_congestion() const {
  return route_.slot != nullptr && timer_.get_elapsed() > 0s &&
         route_.slot->get_congestion_time() >= timer_.get_update_time() &&
         (error_link_ == nullptr || error_.code == ErrorCode::overloaded ||
          error_.code == ErrorCode::timeout);
}

MonotonicTime RoutedCall::get_progress_time() const {
  MonotonicTime time;
  for (const Copy& copy : copies_) {
    if (copy.is_in_flight) time = std::max(time, copy.channel->get_progress().get_progress_time());
  }
  return time;
}

// A small request leaves a long queue, because its second copy costs little.
MonotonicTime RoutedCall::get_earliest_hedge_time(const Copy& copy) const {
  const ProgressTracker& progress = copy.channel->get_progress();
  const Duration round_trip = copy.link->get_round_trip();
  if (!is_bulk()) {
    return std::max(copy.send_time + 2 * round_trip, progress.get_transfer_stall_time());
  }
  return std::max(copy.send_time + kFirstProgressRoundTripCount * round_trip,
                  progress.get_stall_time());
}

// Each copy to a read node restarts the wait for a stall, so those waits can add up to the timeout.
NodeLink* RoutedCall::plan_master_transfer(MonotonicTime now) {
  if (copies_.empty() || !std::ranges::all_of(copies_, &Copy::is_read_node_transfer))
    return nullptr;
  const Duration delay =
      2 * get_stall_period() - std::min(timer_.get_elapsed(), now - get_progress_time());
  if (delay <= 0s) return select_link_from(router_.get_links(Destination::master), now, true);
  wake_time_ = std::min(wake_time_, now + delay);
  return nullptr;
}

NodeLink* RoutedCall::plan_hedge(MonotonicTime now) {
  // A copy that waits for a handshake has not left yet. If its node has stopped, a probe shows
  // that.
  Copy& last_copy = copies_.back();
  if (last_copy.is_viable() && !last_copy.channel->is_connected()) last_copy.send_time = now;
  const Duration delay = std::max(
      {router_.get_hedge_delay(route_.request_class), route_.minimum_hedge_delay,
       last_copy.link->is_master() ? last_copy.link->get_congestion_delay(now) : Duration()});
  MonotonicTime hedge_time = std::max(next_send_time_, last_copy.send_time + delay);
  for (const Copy& copy : copies_) {
    if (copy.is_viable()) hedge_time = std::max(hedge_time, get_earliest_hedge_time(copy));
  }
  // A read node hedges its own disk and sources, so if it answers probes, it is slow from load.
  if (last_copy.is_read_node_transfer) {
    Duration period = get_stall_period();
    if (reads_chunk_for_strict_client(*last_copy.link) &&
        router_.get_strict_policy().has_missed_barrier(*last_copy.link, now)) {
      period = std::min(period, kMissedBarrierStallPeriod);
    }
    hedge_time = std::max(hedge_time, get_stall_time(last_copy, period));
  }
  // A second copy of a large write doubles its traffic on every master.
  if (route_.request_class == RequestClass::bulk_write && route_.slot != nullptr) {
    hedge_time = std::max(hedge_time, route_.slot->get_congestion_time() + kCongestedHedgeDelay);
  }
  if (is_bulk() && now >= hedge_time) {
    hedge_time =
        std::max(last_copy.send_time, get_progress_time()) + router_.get_saturation_allowance(now);
  }
  if (now < hedge_time) {
    wake_time_ = std::min(wake_time_, hedge_time);
    return nullptr;
  }
  if (last_copy.is_read_node_transfer && now >= get_stall_time(last_copy, get_stall_period())) {
    last_copy.link->suspend_transfers(now);
    prefers_masters_ = copies_.size() > 1;
  }
  const size_t viable_count = std::ranges::count_if(copies_, &Copy::is_viable);
  const bool may_connect = timer_.get_elapsed() >= kMinConnectingHedgeTime;
  if (!may_connect) {
    wake_time_ = std::min(wake_time_, now + kMinConnectingHedgeTime - timer_.get_elapsed());
  }
  NodeLink* link = viable_count < kMaxViableCopyCount ? select_link(now, may_connect) : nullptr;
  if (link == nullptr || last_copy.is_read_node_transfer) return link;
  return router_.get_hedge_budget().take_token(now) ? link : nullptr;
}

MonotonicTime RoutedCall::get_stall_time(const Copy& transfer, Duration period) const {
  // Other transfers extend the wait only once, because they may be hits while this one is a miss.
  return std::max(std::clamp(transfer.link->get_transfer_time(), transfer.plan_time,
                             transfer.plan_time + period),
                  transfer.channel->get_progress().get_progress_time()) +
         period;
}

// A read node that has missed a probe may be busy with transfers, and an abandoned transfer still
// completes. So each further copy waits longer.
MonotonicTime RoutedCall::get_earliest_failover_time() const {
  MonotonicTime time = next_send_time_;
  Duration delay = router_.get_transfer_failover_delay();
  for (const Copy& copy : copies_) {
    if (!copy.is_in_flight || !copy.is_read_node_transfer) continue;
    time = std::max(time, copy.send_time + delay);
    delay = std::min(4 * delay, kMaxBulkFailoverDelay);
  }
  return time;
}

NodeLink* RoutedCall::plan_failover(MonotonicTime now) {
  // The end of an outage also ends the delay that has grown during it.
  if (was_cut_off_ && !is_cut_off()) {
    was_cut_off_ = false;
    next_send_time_ = now;
    outage_duration_ = timer_.get_elapsed();
  }
  next_send_time_ = get_earliest_failover_time();
  if (now < next_send_time_) return nullptr;
  const bool is_rejected = rejection_count_ > 0 && !has_transient_failure_;
  if (!is_rejected || rejection_count_ < kMaxRejectionCount) {
    if (NodeLink* link = select_link(now, true)) return may_overtake(*link, now) ? link : nullptr;
  }
  if (is_rejected || rejection_count_ >= kMaxRejectionCount) {
    finish_without_result(true);
    return nullptr;
  }
  copies_.erase(std::ranges::remove(copies_, false, &Copy::is_in_flight).begin(), copies_.end());
  rejection_count_ = 0;
  has_transient_failure_ = false;
  prefers_masters_ = false;
  was_cut_off_ = is_cut_off();
  delay_next_copy(now, kMinRetryDelay);
  return nullptr;
}

// An overload makes all nodes miss their probes. A further copy would then only lengthen a queue,
// unless the copies in flight have waited much longer than a probe of `link` takes.
bool RoutedCall::may_overtake(NodeLink& link, MonotonicTime now) {
  Duration wait = Duration::max();
  for (const Copy& copy : copies_) {
    if (copy.is_in_flight && copy.has_left) wait = std::min(wait, now - copy.send_time);
  }
  if (is_bulk() || wait >= kOvertakingRatio * link.get_probe_delay(now)) return true;
  router_.start_probe(link, now);
  wake_time_ = std::min(wake_time_, now + std::max(wait / 8, kMinRetryDelay));
  return false;
}

bool RoutedCall::is_cut_off() const {
  return std::ranges::all_of(router_.get_links(Destination::master), &NodeLink::is_silent);
}

NodeLink* RoutedCall::select_link(MonotonicTime now, bool may_connect) {
  const std::vector<NodeLink*>& links = router_.get_links(route_.destination);
  if (reads_strictly_from_read_node(*links[0])) return select_strict_reader(now, may_connect);
  NodeLink* link = route_.first_link;
  if (link != nullptr && !link->is_silent() && !link->is_demoted(now) &&
      find_copy(*link) == nullptr) {
    return link;
  }
  link = nullptr;
  if (prefers_masters_) {
    link = select_link_from(router_.get_links(Destination::master), now, may_connect);
  }
  if (link == nullptr || link->is_demoted(now)) link = select_link_from(links, now, may_connect);
  if (link == nullptr || !link->is_master() || admit_to_masters(now)) return link;
  return select_link_from({links.begin(), std::ranges::find_if(links, &NodeLink::is_master)}, now,
                          may_connect);
}

NodeLink* RoutedCall::select_strict_reader(MonotonicTime now, bool may_connect) {
  const StrictReadPolicy::Choice choice = router_.get_strict_policy().choose_node(
      router_.get_preferred_read_nodes(), now, may_connect,
      [this](const NodeLink& link) { return find_copy(link) != nullptr; });
  // No call is rejected before a master has seen it.
  if (choice.allows_masters || rejection_count_ > 0 || has_used_half_of_timeout()) {
    NodeLink* master = select_link_from(router_.get_links(Destination::master), now, may_connect);
    if (master != nullptr) return master;
  }
  return choice.read_node;
}

bool RoutedCall::admit_to_masters(MonotonicTime now) {
  // The first two mean that a node had no good copy of a chunk.
  return rejection_count_ > 0 || route_.first_rank > 0 || has_used_half_of_timeout() ||
         router_.admit_to_masters(route_.destination, now);
}

bool RoutedCall::has_used_half_of_timeout() const {
  return max_elapsed_ - timer_.get_elapsed() <=
         router_.get_timeout() - router_.get_configured_timeout() / 2;
}

NodeLink* RoutedCall::select_link_from(std::span<NodeLink* const> links, MonotonicTime now,
                                       bool may_connect) {
  NodeLink* least_busy = nullptr;
  NodeLink* first_demoted = nullptr;
  for (size_t index = 0; index < links.size(); ++index) {
    NodeLink* link = links[(route_.first_rank + index) % links.size()];
    if (link->is_silent()) router_.start_probe(*link, now);
    if (link->is_silent() || find_copy(*link) != nullptr) continue;
    if (!may_connect && !link->is_connected()) continue;
    if (is_avoided(*link, now)) {
      // Two demotions suggest an overload, and more connections would add to it.
      if (first_demoted != nullptr && !reads_chunk_from_read_node(*link)) may_connect = false;
      if (first_demoted == nullptr) first_demoted = link;
      continue;
    }
    const size_t excess_count = get_excess_call_count(*link);
    if (least_busy != nullptr && !link->is_master()) continue;
    if (excess_count == 0) return link;
    if (least_busy == nullptr || excess_count < get_excess_call_count(*least_busy)) {
      least_busy = link;
    }
  }
  return least_busy != nullptr ? least_busy : first_demoted;
}

// A read node that is behind or loses hedges still serves chunks.
bool RoutedCall::is_avoided(const NodeLink& link, MonotonicTime now) const {
  if (!reads_chunk_from_read_node(link)) return link.is_demoted(now);
  return link.has_transfer_outage(now) ||
         (reads_chunk_for_strict_client(link) &&
          router_.get_strict_policy().has_refused_barrier(link, now));
}

// A lagging client keeps its node when the masters are down, since that node may have the chunk.
bool RoutedCall::reads_chunk_for_strict_client(const NodeLink& link) const {
  return reads_chunk_from_read_node(link) && !router_.is_lagging();
}

bool RoutedCall::reads_chunk_from_read_node(const NodeLink& link) const {
  return route_.destination == Destination::chunk_holder && !link.is_master();
}

bool RoutedCall::reads_strictly_from_read_node(const NodeLink& link) const {
  return route_.destination == Destination::strict_reader && !link.is_master();
}

// Returns by how many calls `link` would exceed its share if it took this one.
size_t RoutedCall::get_excess_call_count(NodeLink& link) const {
  if (!route_.is_balanced || !link.is_master()) return 0;
  const bool is_write = route_.request_class == RequestClass::bulk_write;
  const size_t limit = is_write ? kBusyMasterWriteCount : kBusyMasterCallCount;
  const size_t count =
      is_write ? link.get_bulk_call_count() : link.get_control_channel().call_count;
  return std::max(count + 1, limit) - limit;
}

NodeLink::ChannelUse RoutedCall::begin_copy(NodeLink& link) {
  router_.start_monitoring(link, router_.get_hedge_delay(route_.request_class));
  NodeLink::Channel& channel = is_bulk() ? link.select_bulk_channel() : link.get_control_channel();
  copies_.back().channel = &channel.rpc;
  copies_.back().is_read_node_transfer = is_bulk() && !link.is_master();
  copies_.back().has_left = channel.rpc.is_connected();
  return NodeLink::ChannelUse(channel);
}

bool RoutedCall::confirm_copy(NodeLink& link) {
  Copy* copy = find_copy(link);
  if (!copy->channel->is_connected()) return true;  // It fails with the reason.
  const MonotonicTime now = router_.get_runtime().get_time();
  router_.record_response(link, now, Duration::max());
  if (std::ranges::any_of(copies_, [&](const Copy& other) {
        return other.has_left && other.is_viable() && other.send_time > copy->plan_time;
      })) {
    copies_.erase(copy);
    return false;
  }
  copy->has_left = true;
  copy->send_time = now;
  return true;
}

void RoutedCall::record_success(NodeLink& link) {
  const MonotonicTime now = router_.get_runtime().get_time();
  const Duration latency = now - find_copy(link)->send_time;
  router_.record_response(link, now, latency);
  if (route_.destination == Destination::reader) link.record_answered_query();
  if (route_.request_class == RequestClass::barrier_query) {
    router_.get_strict_policy().record_answer(link);
  }
  if (route_.request_class == RequestClass::bulk_read) link.record_transfer(now);
  router_.record_latency(route_.request_class, latency);
  for (const Copy& copy : copies_) {
    // After a takeover all copies finish together, which says nothing about their nodes.
    const bool is_much_slower = copy.is_viable() && now - copy.send_time > 3 * latency;
    if (copy.is_in_flight && copy.send_time < now - latency &&
        reads_strictly_from_read_node(*copy.link)) {
      router_.get_strict_policy().record_lost_hedge(*copy.link, now);
    }
    // In an overload the slower master only has the longer queue, and none may be left idle.
    const bool is_queued = copy.link->is_master() && route_.slot != nullptr &&
                           route_.slot->get_congestion_time() >= copy.send_time;
    if (is_much_slower && !is_queued && copy.link->record_lost_hedge(now)) {
      router_.demote_node(*copy.link);
    }
  }
  is_finished_ = true;
  observer_.notifier.notify_all();
}

void RoutedCall::record_failure(NodeLink& link, Error error) {
  const FailureKind kind = classify_failure(error, is_mutation());
  if (kind == FailureKind::result) {
    // An ended session no longer knows the result of another copy.
    if (error.code == ErrorCode::session_expired && route_.may_have_run != nullptr) {
      *route_.may_have_run =
          may_have_run_ || std::ranges::count_if(copies_, &Copy::is_in_flight) > 1;
    }
    error_ = std::move(error);
    return record_success(link);
  }
  const MonotonicTime now = router_.get_runtime().get_time();
  Copy* copy = find_copy(link);
  copy->is_in_flight = false;
  if (copy->has_left)
    remaining_failure_count_ = kind == FailureKind::transport ? remaining_failure_count_ - 1 : 0;
  may_have_run_ |= error.code == ErrorCode::timeout || error.code == ErrorCode::disconnected;
  has_transient_failure_ |= kind == FailureKind::node || kind == FailureKind::back_off;
  if (kind == FailureKind::transport) router_.mark_silent(link, error);
  if (kind == FailureKind::node && reads_strictly_from_read_node(link)) {
    router_.get_strict_policy().record_refusal(link, now);
  } else if (kind == FailureKind::node) {
    router_.demote_node(link);
  }
  if (kind == FailureKind::node && reads_chunk_from_read_node(link)) link.suspend_transfers(now);
  if (kind == FailureKind::node && route_.destination == Destination::reader) {
    link.record_refused_query(now);
    prefers_masters_ = true;  // The other read nodes may follow the same stalled master.
  }
  if (kind == FailureKind::back_off) {
    has_overload_refusal_ = error.code == ErrorCode::overloaded;
    delay_next_copy(now, has_overload_refusal_ ? kMinOverloadDelay : kMinRetryDelay);
    if (timer_.get_elapsed() < kMaxSameNodeRetryTime) copies_.erase(copy);
  }
  if (kind == FailureKind::rejection || rejection_count_ == 0) {
    error_ = std::move(error);
    error_link_ = &link;
  }
  if (kind == FailureKind::rejection) ++rejection_count_;
  observer_.notifier.notify_all();
}

RoutedCall::Copy* RoutedCall::find_copy(const NodeLink& link) {
  const auto copy = std::ranges::find(copies_, &link, &Copy::link);
  return copy == copies_.end() ? nullptr : &*copy;
}

// The delay is a fraction of the time already spent, so it adds little to the latency.
void RoutedCall::delay_next_copy(MonotonicTime now, Duration minimum_delay) {
  const Duration elapsed = timer_.get_elapsed() - outage_duration_;
  const Duration delay =
      std::clamp(std::min(elapsed, 10ms + elapsed / 8), minimum_delay, kMaxRetryDelay);
  next_send_time_ = now + router_.get_runtime().get_random().draw_duration(delay / 2, delay);
}

void RoutedCall::finish_without_result(bool is_rejected) {
  is_finished_ = true;
  may_have_run_ |= std::ranges::any_of(copies_, &Copy::is_in_flight);
  if (is_rejected && !(is_mutation() && may_have_run_)) return;

  if (error_link_ == nullptr) {
    error_link_ = copies_.empty() ? router_.get_links(route_.destination)[0] : copies_[0].link;
    error_ = error_link_->is_silent() ? error_link_->get_silence_reason()
                                      : Error{ErrorCode::timeout, "no response"};
  }
  const Duration elapsed = is_rejected
                               ? timer_.get_elapsed()
                               : std::max(timer_.get_elapsed(), router_.get_configured_timeout());
  const std::string details =
      fmt::format("waited={:.1f}s node={} error=\"{}\"", to_seconds(elapsed),
                  error_link_->get_node().name, error_);
  if (!is_mutation()) {
    error_ = make_error(ErrorCode::timeout, "no node can serve the read: {}", details);
  } else if (may_have_run_) {
    error_ =
        make_error(ErrorCode::timeout,
                   "no master confirmed the change, so it may or may not take effect: {}", details);
  } else {
    error_ = make_error(ErrorCode::no_quorum,
                        "no master with a quorum accepted the change, so nothing was changed: {}",
                        details);
  }
}

bool RoutedCall::is_bulk() const {
  return route_.request_class == RequestClass::bulk_read ||
         route_.request_class == RequestClass::bulk_write;
}

bool RoutedCall::is_mutation() const {
  return route_.request_class == RequestClass::mutation ||
         route_.request_class == RequestClass::bulk_write;
}

}  // namespace quorumfs::client
