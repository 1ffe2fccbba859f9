#pragma once

#include <atomic>
#include <mutex>

#include "io/runtime.h"
#include "io/stage_thread.h"

namespace quorumfs {

// Lets a coroutine of a busy event loop continue on another thread, and return. An idle loop keeps
// the coroutine, so a lone request waits for no wake-up. One coroutine at a time may be on the
// thread. There it must use no Notifier, timer, Runtime or other state of the loop. Call
// cancel_work before destroying a coroutine that may be there. See journal/execution-thread.md.
class Stage {
 public:
  // Resumes the coroutine on the thread or on the loop, unless `is_ready`.
  struct [[nodiscard]] Transfer {
    bool await_ready() const { return is_ready; }
    void await_suspend(std::coroutine_handle<> coroutine) const;
    void await_resume() const {}

    Stage& stage;
    bool is_ready;
    bool targets_thread;
  };

  struct [[nodiscard]] WorkAwaiter : std::suspend_always {
    bool await_suspend(std::coroutine_handle<> coroutine) const;

    Stage& stage;
  };

  Stage(Runtime& runtime, const char* thread_name);
  ~Stage() { cancel_work(); }

  // Call on the loop.
  bool should_offload() { return thread_->should_offload(); }
  Transfer move_to_thread() { return {*this, false, true}; }

  void notify_work();

  // The coroutine calls the next five on either thread.
  bool is_on_thread() const { return is_on_thread_; }
  Transfer move_to_loop() { return {*this, !is_on_thread_, false}; }

  // Continues at once if notify_work was called since the last wait. Otherwise the next call
  // resumes the coroutine on the loop, possibly before the callbacks of call_on_loop have run.
  WorkAwaiter wait_for_work() { return {{}, *this}; }

  // Lets the loop handle its events, or cancel_work proceed. The coroutine stays on its thread.
  Task<> yield();

  // Runs `callback` on the loop, after earlier ones and before the coroutine returns there.
  void call_on_loop(StageThread::Callback callback);

  // Blocks until the coroutine on the thread suspends. It never resumes, and the callbacks that
  // have not run are dropped. The stage can then be used again. Call on the loop.
  void cancel_work();

 private:
  // Shared with the posted callbacks, which do nothing once it is cancelled.
  struct Cancellation {
    std::mutex mutex;  // The thread holds it while it runs the coroutine.
    std::atomic<bool> is_cancelled = false;
  };

  enum class WorkState : uint8_t { running, notified, waiting };

  Runtime& runtime_;
  std::atomic<WorkState> work_state_ = WorkState::running;
  Waiter work_waiter_;
  std::shared_ptr<Cancellation> cancellation_ = std::make_shared<Cancellation>();
  bool is_on_thread_ = false;  // Belongs to the thread that runs the coroutine.
  const std::unique_ptr<StageThread> thread_;
};

}  // namespace quorumfs
