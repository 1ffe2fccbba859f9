#pragma once

#include <absl/functional/any_invocable.h>

#include <boost/intrusive/set.hpp>
#include <optional>

#include "base/error.h"
#include "base/future.h"
#include "base/random.h"
#include "base/task.h"
#include "base/units.h"

namespace quorumfs {

class Runtime;
class StageThread;

// Suspends a coroutine until a deadline or, if given, a notification.
class [[nodiscard]] TimedAwaiter : public std::suspend_always,
                                   public boost::intrusive::set_base_hook<
                                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  TimedAwaiter(Runtime& runtime, MonotonicTime deadline, Notifier* notifier)
      : runtime_(runtime), deadline_(deadline), notifier_(notifier) {}

  void await_suspend(std::coroutine_handle<> coroutine);

  // Returns false if the deadline expired.
  bool await_resume() {
    const bool is_pending = is_linked();
    unlink();
    return is_pending;
  }

  bool operator<(const TimedAwaiter& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Runtime;

  Runtime& runtime_;
  MonotonicTime deadline_;
  Notifier* notifier_;
  Waiter waiter_;
};

// The clock and event loop of one node or client. All its state belongs to the loop's thread, and
// every function of this layer must be called there unless it says otherwise. The simulator
// substitutes its own Runtime, Disk and Network, so code above `io` uses no other source of time,
// randomness, threads or I/O.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // CLOCK_BOOTTIME, read at each call.
  virtual MonotonicTime get_time() = 0;

  // May jump in either direction. Use it for timestamps only.
  virtual WallTime get_wall_time() = 0;

  virtual Random& get_random() = 0;

  // Returns a key that no output of get_random reveals.
  virtual std::string generate_secret() = 0;

  // The fraction of the last 200 ms or so in which the loop was not waiting for events.
  virtual double get_utilization() const { return 0; }

  // The fraction of a similar period in which the loop's thread was running on a core.
  virtual double measure_cpu_share() { return 1; }

  TimedAwaiter sleep_until(MonotonicTime deadline) { return {*this, deadline, nullptr}; }
  TimedAwaiter sleep_for(Duration duration) { return sleep_until(get_time() + duration); }

  // Wait for a notification. The co_await expression is false after a timeout.
  TimedAwaiter wait_until(Notifier& notifier, MonotonicTime deadline) {
    return {*this, deadline, &notifier};
  }
  TimedAwaiter wait_for(Notifier& notifier, Duration timeout) {
    return wait_until(notifier, get_time() + timeout);
  }

  // Resumes after the events that have already arrived were handled, and before the output that
  // they caused is sent. This batches short, urgent work without a timer.
  Notifier::Awaiter wait_for_batch_end() { return batch_finished_.wait(); }

  // Resumes after that output was sent. This lets a long computation share the thread.
  Notifier::Awaiter yield() { return iteration_finished_.wait(); }

  // Runs the CPU-bound `function` on a worker thread and returns its non-void result. The function
  // must own all that it uses, because it keeps running if the awaiting task is cancelled.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Future<T> offload(Function function) {
    Future<T> future;
    auto result = std::make_shared<std::optional<T>>();
    submit_work([result, function = std::move(function)]() mutable { result->emplace(function()); },
                [result, future] { future.set_value(std::move(**result)); });
    return future;
  }

  // The thread starts at its first use. `name` has at most 15 characters. See io/stage.h.
  virtual std::unique_ptr<StageThread> create_stage_thread(const char* name) = 0;

  // Ends the process like a crash, after an error that makes continuing unsafe, such as a failed
  // fsync. Await the result: the coroutine never resumes.
  [[nodiscard]] virtual std::suspend_always abort_process(const Error& error) = 0;

 protected:
  using Callback = absl::AnyInvocable<void()>;

  // Runs `work` on another thread, then runs and destroys `completion` on the loop's thread.
  virtual void submit_work(Callback work, Callback completion) = 0;

  // Starts the I/O that was queued to save system calls.
  virtual void run_deferred_calls() {}

  // The loop calls this after each batch of I/O events. It resumes the ready coroutines, then those
  // whose deadline is at or before `expiry_time`, then those that wait for the end of the batch,
  // then those that yielded.
  void run_coroutines(MonotonicTime expiry_time);
  void run_coroutines() { run_coroutines(get_time()); }

  // Returns when run_coroutines must be called again if no I/O event arrives first.
  std::optional<MonotonicTime> get_next_deadline() const;

 private:
  friend class TimedAwaiter;

  boost::intrusive::multiset<TimedAwaiter, boost::intrusive::constant_time_size<false>> timers_;
  Notifier batch_finished_;
  Notifier iteration_finished_;
};

}  // namespace quorumfs
