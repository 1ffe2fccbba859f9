#include "io/runtime.h"

namespace quorumfs {
namespace {

void drain_ready_queue() {
  while (resume_ready_coroutine()) {
  }
}

}  // namespace

void TimedAwaiter::await_suspend(std::coroutine_handle<> coroutine) {
  waiter_.coroutine = coroutine;
  runtime_.timers_.insert(*this);
  if (notifier_ != nullptr) notifier_->add_waiter(waiter_);
}

void Runtime::run_coroutines(MonotonicTime expiry_time) {
  drain_ready_queue();
  while (!timers_.empty() && timers_.begin()->deadline_ <= expiry_time) {
    TimedAwaiter& timer = *timers_.begin();
    timer.unlink();
    timer.waiter_.wake();
  }
  drain_ready_queue();
  for (Notifier* phase : {&batch_finished_, &iteration_finished_}) {
    phase->notify_all();
    drain_ready_queue();
    run_deferred_calls();
  }
}

std::optional<MonotonicTime> Runtime::get_next_deadline() const {
  if (batch_finished_.has_waiters() || iteration_finished_.has_waiters()) return MonotonicTime();
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline_;
}

}  // namespace quorumfs
