#include "io/stage.h"

namespace quorumfs {

void Stage::Transfer::await_suspend(std::coroutine_handle<> coroutine) const {
  // The other thread may destroy this awaiter as soon as the callback is posted.
  Stage& owner = stage;
  if (!targets_thread) {
    owner.is_on_thread_ = false;
    return owner.thread_->post_to_loop([cancellation = owner.cancellation_, coroutine] {
      if (!cancellation->is_cancelled) coroutine.resume();
    });
  }
  owner.is_on_thread_ = true;
  owner.thread_->post_to_thread([cancellation = owner.cancellation_, coroutine] {
    const std::lock_guard lock(cancellation->mutex);
    if (!cancellation->is_cancelled) coroutine.resume();
  });
}

bool Stage::WorkAwaiter::await_suspend(std::coroutine_handle<> coroutine) const {
  Stage& owner = stage;
  const bool was_on_thread = std::exchange(owner.is_on_thread_, false);
  owner.work_waiter_.coroutine = coroutine;
  WorkState state = WorkState::running;
  if (owner.work_state_.compare_exchange_strong(state, WorkState::waiting)) return true;
  owner.work_state_.exchange(WorkState::running);
  owner.is_on_thread_ = was_on_thread;
  return false;
}

Stage::Stage(Runtime& runtime, const char* thread_name)
    : runtime_(runtime), thread_(runtime.create_stage_thread(thread_name)) {}

void Stage::notify_work() {
  if (work_state_.exchange(WorkState::notified) != WorkState::waiting) return;
  work_state_ = WorkState::running;
  work_waiter_.wake();
}

Task<> Stage::yield() {
  if (is_on_thread_) {
    co_await move_to_thread();
  } else {
    co_await runtime_.yield();
  }
}

void Stage::call_on_loop(StageThread::Callback callback) {
  if (!is_on_thread_) return callback();
  thread_->post_to_loop([cancellation = cancellation_, callback = std::move(callback)]() mutable {
    if (!cancellation->is_cancelled) callback();
  });
}

void Stage::cancel_work() {
  const std::shared_ptr<Cancellation> cancelled = cancellation_;
  cancelled->is_cancelled = true;
  const std::lock_guard lock(cancelled->mutex);
  cancellation_ = std::make_shared<Cancellation>();
  is_on_thread_ = false;
  work_state_ = WorkState::running;
  work_waiter_.unlink();
}

}  // namespace quorumfs
