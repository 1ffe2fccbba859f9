#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/task_scope.h"
#include "io/file_descriptor.h"
#include "io/load_meter.h"
#include "io/polling_policy.h"
#include "io/runtime.h"
#include "io/worker_pool.h"

namespace quorumfs {

class EventLoop;

// Calls `handler` with the ready epoll events of a descriptor, level-triggered, until it is
// destroyed. EPOLLERR and EPOLLHUP are always reported. The descriptor must outlive the watch. A
// handler may destroy its own watch if it does not use its captures afterwards.
class DescriptorWatch {
 public:
  using Handler = absl::AnyInvocable<void(uint32_t events)>;

  DescriptorWatch(EventLoop& loop, int descriptor, uint32_t events, Handler handler);
  DescriptorWatch(DescriptorWatch&&) = delete;
  ~DescriptorWatch();

  void set_events(uint32_t events);

 private:
  friend class EventLoop;

  void update_registration(int operation);

  EventLoop& loop_;
  const int descriptor_;
  uint32_t events_;
  Handler handler_;
};

// Calls a function once for any number of calls of schedule, when no coroutine is ready: before the
// yielded coroutines of a loop iteration resume, or after them. This batches system calls.
class DeferredCall : public AutoUnlinkHook {
 public:
  DeferredCall(EventLoop& loop, absl::AnyInvocable<void()> function)
      : loop_(loop), function_(std::move(function)) {}

  void schedule();

 private:
  friend class EventLoop;

  EventLoop& loop_;
  absl::AnyInvocable<void()> function_;
};

// The Runtime of a real process. It belongs to the thread that runs it, and must outlive every
// object that was given a reference to it. Create it after any fork.
class EventLoop final : public Runtime {
 public:
  using Runtime::Callback;

  // Aborts at the descriptor limit, so a running process uses create instead.
  EventLoop();

  static Result<std::unique_ptr<EventLoop>> create();

  // For a loop whose events take much longer to handle than a wake-up.
  void disable_polling() { allows_polling_ = false; }

  // With fewer cores, another thread would compete with the loop that it relieves.
  static constexpr size_t kMinOffloadCoreCount = 4;

  // For a loop that serves local callers. While `has_waiting_caller` returns false, the loop polls
  // only if their calls follow each other closely. Null removes the function.
  void set_caller_check(absl::AnyInvocable<bool()> has_waiting_caller) {
    has_waiting_caller_ = std::move(has_waiting_caller);
  }

  // True if the loop currently polls for a moment each time before it blocks.
  bool is_polling() {
    return allows_polling_ && polling_policy_.are_calls_frequent() &&
           polling_policy_.should_poll(get_time());
  }

  bool is_busy() const { return load_meter_.is_busy(); }

  // Handles events until stop is called.
  void run();

  // Handles events until `task` has finished, and returns its result.
  template <typename T>
  T run_task(Task<T> task) {
    TaskResultStorage<T> result;
    TaskScope scope;
    scope.spawn(store_result_and_stop(std::move(task), result));
    run();
    return result.take_result();
  }

  // Makes run return after the callbacks that were posted earlier. Thread-safe.
  void stop();

  // Runs and destroys `callback` on the loop's thread, in posting order. Thread-safe.
  void post(Callback callback);

  // Runs `function` on `pool`, which must be destroyed before the loop, and passes its result to
  // `completion` on the loop's thread.
  template <typename Function, typename Completion>
  void submit_to(WorkerPool& pool, Function function, Completion completion) {
    pool.submit_job(
        [this, function = std::move(function), completion = std::move(completion)]() mutable {
          post([completion = std::move(completion), result = function()]() mutable {
            completion(std::move(result));
          });
        });
  }

  // Like offload, on the threads of `pool`.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Future<T> offload_to(WorkerPool& pool, Function function) {
    Future<T> future;
    submit_to(pool, std::move(function), [future](T value) { future.set_value(std::move(value)); });
    return future;
  }

  MonotonicTime get_time() override;
  WallTime get_wall_time() override;
  Random& get_random() override { return random_; }
  std::string generate_secret() override;
  double get_utilization() const override { return load_meter_.get_utilization(); }
  double measure_cpu_share() override { return load_meter_.measure_cpu_share(); }
  std::unique_ptr<StageThread> create_stage_thread(const char* name) override;
  std::suspend_always abort_process(const Error& error) override;

 private:
  friend class DeferredCall;
  friend class DescriptorWatch;

  static constexpr size_t kMaxEventCount = 128;

  struct Descriptors {
    FileDescriptor epoll;
    FileDescriptor wake_event;
  };

  static Result<Descriptors> open_descriptors();
  explicit EventLoop(Descriptors descriptors);

  template <typename T>
  Task<> store_result_and_stop(Task<T> task, TaskResultStorage<T>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
    is_stopping_ = true;
  }

  void submit_work(Callback work, Callback completion) override;
  void run_deferred_calls() override;

  void wait_for_events();
  bool poll_briefly(MonotonicTime start_time, std::optional<MonotonicTime> deadline);
  void block_until(std::optional<MonotonicTime> deadline);
  bool fetch_events(MonotonicTime now, std::optional<Duration> timeout);
  void dispatch_events();
  void run_posted_callbacks();

  Random random_;
  FileDescriptor epoll_;
  std::array<epoll_event, kMaxEventCount> event_storage_{};
  std::span<epoll_event> pending_events_;
  size_t watch_count_ = 0;
  AutoUnlinkList<DeferredCall> deferred_calls_;
  bool is_stopping_ = false;

  // A sweep is a series of epoll calls that reports every ready descriptor. Timers expire by the
  // start time of the last complete sweep, so none fires ahead of I/O that arrived before its
  // deadline, even if the process was stopped in between.
  MonotonicTime sweep_start_time_;
  size_t sweep_event_count_ = 0;
  MonotonicTime timer_expiry_time_;

  LoadMeter load_meter_;
  bool allows_polling_ = true;
  PollingPolicy polling_policy_;
  absl::AnyInvocable<bool()> has_waiting_caller_;
  FileDescriptor scheduler_statistics_;
  FileDescriptor uptime_;

  std::mutex post_mutex_;
  std::vector<Callback> posted_callbacks_;  // Guarded by post_mutex_.
  std::vector<Callback> running_callbacks_;
  std::atomic<bool> has_posted_callbacks_ = false;
  std::atomic<bool> is_blocking_ = false;
  FileDescriptor wake_event_;
  DescriptorWatch wake_watch_;

  WorkerPool workers_;
};

}  // namespace quorumfs
