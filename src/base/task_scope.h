#pragma once

#include <vector>

#include "base/notifier.h"
#include "base/result.h"
#include "base/task.h"

namespace quorumfs {

// Owns concurrent tasks and cancels the unfinished ones when it is destroyed. Declare it after
// everything that its tasks use, so that it is destroyed first. A task must not cancel or destroy
// its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Queues `task`. It starts after the caller suspends or returns to the event loop.
  void spawn(Task<> task);

  void cancel_all();

  // Waits until no task is left.
  Task<> join_all();

 private:
  struct RootTask {
    struct promise_type : AutoUnlinkHook {
      RootTask get_return_object() { return {*this}; }
      std::suspend_always initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }

      Waiter start;
    };

    promise_type& promise;
  };

  RootTask run_root_task(Task<> task);

  AutoUnlinkList<RootTask::promise_type> tasks_;
  Notifier task_finished_;
};

// Runs `tasks` concurrently until all have finished. Returns the first error that occurred.
Task<Status> run_concurrently(std::vector<Task<Status>> tasks);

}  // namespace quorumfs
