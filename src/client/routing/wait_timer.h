#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace quorumfs::client {

// Measures how long a call has waited for the cluster. Time during which this process was stopped
// does not count, so a client that resumes does not report a timeout of healthy nodes.
class WaitTimer {
 public:
  explicit WaitTimer(Runtime& runtime) : runtime_(runtime) {}

  // Waits for a notification, at the longest until `deadline`. It may return earlier.
  TimedAwaiter wait_until(Notifier& notifier, MonotonicTime deadline = MonotonicTime::max()) {
    wake_time_ = std::clamp(deadline, update_time_, update_time_ + kMaxWait);
    return runtime_.wait_until(notifier, wake_time_);
  }

  // Adds the last wait to the total and returns the total. Call it before each wait.
  Duration update_elapsed() {
    const MonotonicTime now = runtime_.get_time();
    if (wake_time_ != MonotonicTime()) {
      elapsed_ += std::min(now, wake_time_ + kMaxWakeDelay) - update_time_;
    }
    update_time_ = now;
    wake_time_ = {};
    return elapsed_;
  }

  Duration get_elapsed() const { return elapsed_; }
  MonotonicTime get_update_time() const { return update_time_; }

 private:
  // One stop of the process adds at most the sum of these to the total.
  static constexpr Duration kMaxWait = 100ms;
  static constexpr Duration kMaxWakeDelay = 20ms;

  Runtime& runtime_;
  MonotonicTime update_time_;
  MonotonicTime wake_time_;
  Duration elapsed_{};
};

}  // namespace quorumfs::client
