#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace quorumfs {

template <typename T>
struct TaskResultStorage {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_result() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct TaskResultStorage<void> {
  void return_void() {}
  void take_result() {}
};

// A coroutine that starts when it is awaited or given to a TaskScope. Destroying a suspended Task
// cancels it: its local variables are destroyed and nothing after the co_await runs.
//
// Reference parameters and lambda captures must outlive the task. That holds for a task that is
// awaited in the expression that creates it; a spawned task takes its parameters by value.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskResultStorage<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    // Prevents aggregate initialization of the promise from the coroutine's parameters.
    promise_type() = default;

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, {})) {}
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    coroutine_.promise().continuation = continuation;
    return coroutine_;
  }
  T await_resume() { return coroutine_.promise().take_result(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  std::coroutine_handle<promise_type> coroutine_;
};

}  // namespace quorumfs
