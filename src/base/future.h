#pragma once

#include <memory>
#include <optional>

#include "base/notifier.h"

namespace quorumfs {

// The result of an operation that is already running. Await it at most once; dropping it does not
// stop the operation. Copies share one result. Not thread-safe.
template <typename T>
class [[nodiscard]] Future {
  struct State {
    std::optional<T> value;
    Notifier value_set;
  };

 public:
  struct Awaiter {
    bool await_ready() const { return state->value.has_value(); }
    void await_suspend(std::coroutine_handle<> coroutine) {
      waiter.coroutine = coroutine;
      state->value_set.add_waiter(waiter);
    }
    T await_resume() { return std::move(*state->value); }

    std::shared_ptr<State> state;
    Waiter waiter;
  };

  // Called by the producer. Only the first value counts.
  void set_value(T value) const {
    if (is_ready()) return;
    state_->value.emplace(std::move(value));
    state_->value_set.notify_all();
  }

  bool is_ready() const { return state_->value.has_value(); }

  // Notified by set_value, for waiting with a deadline.
  Notifier& get_notifier() const { return state_->value_set; }

  Awaiter operator co_await() const { return {state_, {}}; }

 private:
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace quorumfs
