#pragma once

#include <algorithm>

#include "base/units.h"

namespace quorumfs {

// Tells whether an event loop has recently been busy. The hysteresis is wide, because a busy loop
// moves work to another thread, which lowers its utilization.
class LoadMeter {
 public:
  static constexpr Duration kSampleInterval = 50ms;

  explicit LoadMeter(MonotonicTime now) : sample_time_(now) {}

  bool is_busy() const { return is_busy_; }
  double get_utilization() const { return utilization_; }

  // Reports an idle period that ends at `now`. A loop that is never idle reports empty ones.
  void record_idle_period(MonotonicTime now, Duration duration) {
    idle_time_ += duration;
    const Duration interval = now - sample_time_;
    if (interval < kSampleInterval) return;
    is_busy_ = interval - idle_time_ > interval * (is_busy_ ? kLowUtilization : kHighUtilization);
    const double weight = std::min(to_seconds(interval) / to_seconds(kAveragingInterval), 1.0);
    utilization_ += weight * (1 - to_seconds(idle_time_) / to_seconds(interval) - utilization_);
    sample_time_ = now;
    idle_time_ = {};
  }

 private:
  static constexpr double kLowUtilization = 0.25;
  static constexpr double kHighUtilization = 0.7;
  static constexpr Duration kAveragingInterval = 200ms;

  bool is_busy_ = false;
  double utilization_ = 0;  // A moving average.
  MonotonicTime sample_time_;
  Duration idle_time_{};
};

}  // namespace quorumfs
