#pragma once

#include <optional>

#include "base/task_scope.h"

namespace quorumfs::mount {

// Returns the result of `task`. If `interruption` finishes first, cancels `task` and returns
// nullopt.
template <typename T>
Task<std::optional<T>> run_until(Task<T> task, Task<> interruption) {
  std::optional<T> result;
  Notifier finished;
  const auto run_task = [&]() -> Task<> {
    result.emplace(co_await task);
    finished.notify_all();
  };
  const auto run_interruption = [&]() -> Task<> {
    co_await interruption;
    finished.notify_all();
  };
  TaskScope scope;
  scope.spawn(run_task());
  scope.spawn(run_interruption());
  co_await finished.wait();
  co_return result;
}

}  // namespace quorumfs::mount
