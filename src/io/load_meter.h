#pragma once

#include "base/units.h"

namespace quorumfs {

// Tells whether an event loop has recently been busy. The hysteresis is wide, because a busy loop
// moves work to another thread, which lowers its utilization.
class LoadMeter {
 public:
  static constexpr Duration kSampleInterval = 50ms;

  explicit LoadMeter(MonotonicTime now) : sample_time_(now) {}

  bool is_busy() const { return is_busy_; }

  // Reports an idle period that ends at `now`. A loop that is never idle reports empty ones.
  void record_idle_period(MonotonicTime now, Duration duration) {
    idle_time_ += duration;
    const Duration interval = now - sample_time_;
    if (interval < kSampleInterval) return;
    is_busy_ = interval - idle_time_ > interval * (is_busy_ ? kLowUtilization : kHighUtilization);
    sample_time_ = now;
    idle_time_ = {};
  }

 private:
  static constexpr double kLowUtilization = 0.25;
  static constexpr double kHighUtilization = 0.7;

  bool is_busy_ = false;
  MonotonicTime sample_time_;
  Duration idle_time_{};
};

}  // namespace quorumfs
