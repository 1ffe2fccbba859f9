#pragma once

#include "base/task_scope.h"
#include "io/runtime.h"
#include "replication/chunks/chunk_peers.h"

namespace quorumfs::replication {

// Reads one value from several sources, each started when the previous one has failed or is late.
// Attempts run to completion in `scope`, also after another one has succeeded.
template <typename T>
class HedgedRead {
 public:
  HedgedRead(Runtime& runtime, TaskScope& scope) : runtime_(runtime), scope_(scope) {}

  // Does nothing after a success. Otherwise starts `attempt`, and returns when any attempt finishes
  // or `hedge_delay` has passed and the connection to `peer` shows no progress. `peer` is the
  // source, unless that is local.
  Task<> try_source(Task<Result<T>> attempt, Duration hedge_delay,
                    std::shared_ptr<ChunkPeer> peer = nullptr) {
    if (has_succeeded()) co_return;
    ++attempt_count_;
    state_->pending_peers.push_back(peer);
    scope_.spawn(run_attempt(std::move(attempt), state_, peer));
    bool is_notified = co_await runtime_.wait_for(state_->attempt_finished, hedge_delay);
    while (!is_notified && peer && !peer->is_silent() &&
           runtime_.get_time() < peer->get_connection_stall_time()) {
      is_notified = co_await runtime_.wait_for(state_->attempt_finished, kPollInterval);
    }
  }

  // Returns `attempt`, a read of `size` bytes from `peer`, limited by that peer's hedge permits if
  // the local attempt is still running. It is skipped if another attempt succeeds first.
  Task<Result<T>> limit_hedge(Task<Result<T>> attempt, std::shared_ptr<ChunkPeer> peer,
                              uint64_t size) const {
    if (std::ranges::count(state_->pending_peers, nullptr) == 0) return attempt;
    return run_with_permit(std::move(attempt), state_, std::move(peer), size);
  }

  bool has_succeeded() const { return state_->value.has_value(); }
  // Whether every attempt so far has ended with an error.
  bool has_failed() const { return state_->failure_count == attempt_count_; }

  // Waits for the result. Returns false instead once `may_give_up()` holds while only silent peers
  // have yet to answer.
  template <typename Predicate>
  Task<bool> wait_for_result(Predicate may_give_up) {
    const auto is_silent = [](const auto& peer) { return peer && peer->is_silent(); };
    while (!has_succeeded() && !state_->pending_peers.empty()) {
      if (!may_give_up()) {
        co_await state_->attempt_finished.wait();
      } else if (std::ranges::all_of(state_->pending_peers, is_silent)) {
        co_return false;
      } else {
        co_await runtime_.wait_for(state_->attempt_finished, kPollInterval);
      }
    }
    co_return true;
  }

  bool has_found_damage() const { return state_->damaged_count > 0; }
  bool is_denied_by_majority() const { return state_->not_found_count * 2 > attempt_count_; }

  // Returns the first success. Otherwise fails with not_found if most sources said so, since some
  // may be down, or else with `corruption` if every copy is damaged, or else with `unavailable`.
  Task<Result<T>> take_result() {
    while (!has_succeeded() && state_->failure_count < attempt_count_) {
      co_await state_->attempt_finished.wait();
    }
    if (has_succeeded()) co_return std::move(*state_->value);
    if (is_denied_by_majority()) co_return ErrorCode::not_found;
    const bool have_all_answered =
        state_->not_found_count + state_->damaged_count == attempt_count_;
    co_return have_all_answered && state_->damaged_count > 0 ? ErrorCode::corruption
                                                             : ErrorCode::unavailable;
  }

 private:
  static constexpr Duration kPollInterval = 20ms;

  struct State {
    std::optional<T> value;
    size_t failure_count = 0;
    size_t not_found_count = 0;
    size_t damaged_count = 0;
    absl::InlinedVector<std::shared_ptr<ChunkPeer>, 2> pending_peers;
    Notifier attempt_finished;
  };

  static Task<Result<T>> run_with_permit(Task<Result<T>> attempt, std::shared_ptr<State> state,
                                         std::shared_ptr<ChunkPeer> peer, uint64_t size) {
    const Semaphore::Permit permit = co_await peer->acquire_hedge_permit(size);
    if (state->value) co_return ErrorCode::unavailable;
    co_return co_await attempt;
  }

  static Task<> run_attempt(Task<Result<T>> attempt, std::shared_ptr<State> state,
                            std::shared_ptr<ChunkPeer> peer) {
    Result<T> result = co_await attempt;
    state->pending_peers.erase(std::ranges::find(state->pending_peers, peer));
    if (!result) {
      ++state->failure_count;
      if (result.has_error(ErrorCode::not_found)) ++state->not_found_count;
      if (result.has_error(ErrorCode::corruption)) ++state->damaged_count;
    } else if (!state->value) {
      state->value = result.take_value();
    }
    state->attempt_finished.notify_all();
  }

  Runtime& runtime_;
  TaskScope& scope_;
  size_t attempt_count_ = 0;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace quorumfs::replication
