#pragma once

#include <optional>

#include "base/units.h"

namespace quorumfs {

// Measures the rate of a connection while its receiver waits for the rest of a frame.
class ArrivalMeter {
 public:
  static constexpr Duration kMinInterval = 10ms;

  // Call it after each read of `size` bytes that has left a frame incomplete. Returns the time that
  // 1 MiB takes at the current rate, at most once in kMinInterval.
  std::optional<Duration> record_partial_read(MonotonicTime now, size_t size) {
    if (!start_time_) {
      start_time_ = now;
      size_ = 0;
      return std::nullopt;
    }
    size_ += size;
    const Duration elapsed = now - *start_time_;
    if (elapsed < kMinInterval) return std::nullopt;
    const double scale = static_cast<double>(kMiB) / static_cast<double>(size_);
    start_time_ = now;
    size_ = 0;
    return std::chrono::round<Duration>(std::min<Duration>(elapsed, 1min) * scale);
  }

  // Call it after each read that has ended with a frame.
  void record_complete_read() { start_time_.reset(); }

 private:
  std::optional<MonotonicTime> start_time_;
  size_t size_ = 0;  // Since start_time_.
};

}  // namespace quorumfs
