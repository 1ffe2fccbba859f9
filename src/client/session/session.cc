#include "client/session/session.h"

#include "base/log.h"
#include "client/leases/lease_check.h"
#include "client/leases/pending_change.h"
#include "client/routing/routed_call.h"

namespace quorumfs::client {
namespace {

// A larger chunk would delay the requests behind it on the control connection.
constexpr size_t kMaxControlChunkSize = 65 * kKiB;
constexpr int kHeartbeatsPerTimeout = 5;
constexpr Duration kLeaseRenewalInterval = kLeaseTerm / 3;
// A heartbeat then still has over a third of the term before the fence is raised.
constexpr Duration kLeaseCheckTimeout = 150ms;
constexpr Duration kLeaseUseDuration = 2s;
constexpr Duration kRefusalRetryInterval = 30s;
constexpr Duration kFailureRetryInterval = 100ms;
// Each copy of OpenSession opens a session, and an unused one retains orphans until it expires.
constexpr Duration kOpenHedgeDelay = 500ms;

size_t get_data_size(const MutateRequest& request) {
  size_t size = request.encoded_chunk.size();
  if (const auto* batch = std::get_if<operation::Batch>(&request.operation)) {
    for (const operation::BatchStep& step : batch->steps) size += step.encoded_chunk.size();
  }
  return size;
}

}  // namespace

Session::Session(Router& router, const ClientOptions& options, View& view, ReaderTable& readers,
                 OpenSet& open_set, FileCoverage& coverage,
                 std::function<void(const Session&)> on_end)
    : router_(router),
      runtime_(router.get_runtime()),
      view_(view),
      open_set_(open_set),
      on_end_(std::move(on_end)),
      on_open_(options.on_session_opened),
      client_name_(options.client_name),
      // A read-only lagging client must not delay writers, and must not need a quorum.
      leases_(options.uses_leases && (!router.is_lagging() || options.is_writable)
                  ? std::make_unique<LeaseCache>(view.get_cache())
                  : nullptr),
      file_leases_(router, view, readers, coverage, *this, leases_.get()) {}

Task<> Session::run_heartbeats() {
  co_await open();
  while (!has_ended()) {
    const MonotonicTime heartbeat_time = get_next_heartbeat_time();
    const MonotonicTime wake_time = std::min(heartbeat_time, get_next_extension_time());
    const MonotonicTime now = runtime_.get_time();
    if (now < wake_time) {
      co_await runtime_.wait_until(schedule_changed_, wake_time);
    } else if (now >= heartbeat_time || !co_await try_lease_check()) {
      co_await send_heartbeat();
    }
  }
}

Task<> Session::open() {
  const MutateRequest request{.operation = operation::OpenSession{client_name_}};
  while (!has_ended()) {
    const MonotonicTime send_time = runtime_.get_time();
    const auto result = co_await call_cluster(router_, request,
                                              {.request_class = RequestClass::mutation,
                                               .has_timeout = false,
                                               .minimum_hedge_delay = kOpenHedgeDelay});
    if (result && result->session) id_ = result->session->session;
    if (has_ended()) break;
    if (result && result->session) {
      if (on_open_) on_open_(id_);
      router_.enable_read_nodes();
      timeout_ = result->session->timeout;
      open_set_.begin_session(result->txid, runtime_.get_time());
      is_heartbeat_requested_ |= !open_set_.is_empty();
      record_renewal(*result, send_time);
      co_return set_state(State::open);
    }
    const bool is_refused =
        result.has_error(ErrorCode::unauthorized) || result.has_error(ErrorCode::read_only);
    if (is_refused) {
      refusal_ = make_error(ErrorCode::read_only, "cannot open a session: {}", result.error());
      set_state(State::refused);
    }
    co_await runtime_.sleep_for(is_refused ? kRefusalRetryInterval : kFailureRetryInterval);
  }
  open_finished_.notify_all();
}

// Returns false if only a heartbeat can extend the term. No check then follows for a term.
Task<bool> Session::try_lease_check() {
  const MonotonicTime send_time = runtime_.get_time();
  if (send_time < next_check_time_ || send_time >= renewal_time_ + kLeaseCheckPeriod) {
    co_return false;
  }
  std::optional<Result<LeaseCheck>> check;
  const auto run_check = [&]() -> Task<> {
    check = co_await check_leases(router_, id_);
    schedule_changed_.notify_all();
  };
  TaskScope scope;
  scope.spawn(run_check());
  while (!check && !is_heartbeat_requested_ && !has_ended() &&
         co_await runtime_.wait_until(schedule_changed_, send_time + kLeaseCheckTimeout)) {
  }
  const LeaseCheck result = check ? check->value_or(LeaseCheck()) : LeaseCheck();
  if (has_ended() || result.lease_epoch == 0 || result.lease_epoch != lease_epoch_) {
    next_check_time_ = send_time + kLeaseTerm;
    co_return false;
  }
  extend_term(result.txid, result.lease_epoch, send_time);
  co_return true;
}

Task<> Session::send_heartbeat() {
  is_heartbeat_requested_ = open_set_.has_backlog();
  const bool is_complete = !is_heartbeat_requested_;
  if (is_complete) ++started_heartbeat_count_;
  const operation::RenewSession heartbeat =
      open_set_.take_heartbeat(router_.is_lagging() ? view_.get_txid() : UINT64_MAX);
  while (!has_ended()) {
    const MonotonicTime send_time = runtime_.get_time();
    const auto result = co_await submit({.operation = heartbeat}, /*has_timeout=*/false);
    if (result && !has_ended()) {
      finished_heartbeat_count_ = started_heartbeat_count_;
      co_return record_renewal(*result, send_time);
    }
    if (!has_ended()) co_await runtime_.sleep_for(kFailureRetryInterval);
  }
}

void Session::record_renewal(const MutationResult& result, MonotonicTime send_time) {
  renewal_time_ = send_time;
  open_set_.record_heartbeat(result.txid, runtime_.get_time());
  extend_term(result.txid, result.lease_epoch, send_time);
}

void Session::extend_term(Txid txid, uint64_t lease_epoch, MonotonicTime send_time) {
  extension_time_ = send_time;
  renewal_txids_ = {renewal_txids_[1], txid};
  if (std::exchange(lease_epoch_, lease_epoch) != lease_epoch) lease_epoch_txid_ = txid;
  if (leases_) leases_->extend_term(lease_epoch, send_time);
  file_leases_.update_deadline();
  state_changed_.notify_all();
}

MonotonicTime Session::get_next_heartbeat_time() const {
  return is_heartbeat_requested_ ? MonotonicTime()
                                 : renewal_time_ + timeout_ / kHeartbeatsPerTimeout;
}

MonotonicTime Session::get_next_extension_time() const {
  return extension_time_ < lease_use_end_time_ ? extension_time_ + kLeaseRenewalInterval
                                               : MonotonicTime::max();
}

void Session::record_lease_use(MonotonicTime now) {
  if (lease_use_end_time_ <= extension_time_) schedule_changed_.notify_all();
  lease_use_end_time_ = now + kLeaseUseDuration;
}

Task<Status> Session::report_open_set() {
  is_heartbeat_requested_ = true;
  schedule_changed_.notify_all();
  co_return co_await wait_for_heartbeat(started_heartbeat_count_ + 1);
}

// The cluster refuses each sequence below the oldest that was pending when a heartbeat was sent.
Task<Status> Session::end_abandoned_requests() {
  const uint64_t end_sequence = next_sequence_;
  while (!pending_sequences_.empty() && pending_sequences_.front().sequence < end_sequence) {
    co_await runtime_.sleep_for(kFailureRetryInterval);
  }
  co_return co_await report_open_set();
}

Task<Status> Session::wait_for_heartbeat(uint64_t heartbeat_number) {
  WaitTimer timer(runtime_);
  while (!is_confirmed() || finished_heartbeat_count_ < heartbeat_number) {
    if (has_ended()) co_return make_expiry_error();
    if (state_ == State::refused) co_return refusal_;
    if (timer.update_elapsed() >= router_.get_timeout()) {
      co_return make_error(
          ErrorCode::no_quorum,
          "no master with a quorum confirmed the session, so nothing was changed: waited={:.1f}s",
          to_seconds(timer.get_elapsed()));
    }
    co_await timer.wait_until(state_changed_);
  }
  co_return {};
}

Task<Result<MutationResult>> Session::submit(MutateRequest request, bool has_timeout) {
  if (!has_timeout) co_return co_await send_mutation(std::move(request), has_timeout);
  const size_t data_size = request.encoded_chunk.size();
  CallWindow::Slot slot(window_, data_size <= kMaxControlChunkSize ? data_size : 0);
  co_await slot;
  auto result = co_await send_mutation(std::move(request), has_timeout, &slot);
  slot.record_result(result);
  co_return result;
}

Task<Result<MutationResult>> Session::send_mutation(MutateRequest request, bool has_timeout,
                                                    CallWindow::Slot* slot) {
  if (has_ended()) co_return make_expiry_error();
  PendingSequence pending{.sequence = next_sequence_++};
  pending_sequences_.push_back(pending);
  request.id = {id_, pending.sequence, pending_sequences_.front().sequence};
  std::optional<PendingChange> change;
  if (leases_) change.emplace(*leases_, request);
  std::optional<StableView::Mutation> mutation;
  if (view_.is_strict_with_windows()) mutation.emplace(*view_.get_stable_view(), request);
  if (file_leases_.has_covered_files()) {
    QFS_CO_TRY(co_await file_leases_.prepare_change(request.operation));
  }

  const bool is_bulk = get_data_size(request) > kMaxControlChunkSize;
  bool may_have_run = false;
  auto result = co_await sender_.send_mutation(
      request, {.request_class = is_bulk ? RequestClass::bulk_write : RequestClass::mutation,
                .has_timeout = has_timeout,
                .is_balanced = true,
                .slot = slot,
                .may_have_run = &may_have_run});
  if (result.has_error(ErrorCode::session_expired)) {
    if (!has_ended()) QFS_LOG(warning, "{}", make_expiry_error());
    set_state(State::expired);
    if (!may_have_run) co_return make_expiry_error();
    co_return make_error(ErrorCode::timeout, "the change may or may not have taken effect: {}",
                         make_expiry_error());
  }
  if (change) change->record_result(result);
  if (mutation) mutation->record_result(result);
  if (!result) co_return result;
  file_leases_.record_own_change(*result);
  router_.observe_membership_epoch(result->membership_epoch);
  co_return result;
}

Task<> Session::close() {
  if (has_ended()) co_return;
  const State previous_state = state_;
  set_state(State::closed);  // First, because the cluster drops the leases before it replies.
  // The request in flight will open a session, and only its reply has the ID to close.
  if (previous_state == State::opening) co_await open_finished_.wait();
  if (id_ == SessionId{}) co_return;
  const MutateRequest request{.id = {id_, next_sequence_, next_sequence_},
                              .operation = operation::CloseSession{}};
  // After a failure the session expires.
  std::ignore = co_await call_cluster(router_, request, {.request_class = RequestClass::mutation});
}

void Session::set_state(State state) {
  if (has_ended()) return;
  state_ = state;
  if (has_ended() && leases_) leases_->close();
  if (has_ended()) on_end_(*this);
  state_changed_.notify_all();
  schedule_changed_.notify_all();
}

Error Session::make_expiry_error() const {
  return make_error(ErrorCode::session_expired,
                    "the session has ended, and its locks are gone: session={}", id_);
}

}  // namespace quorumfs::client
