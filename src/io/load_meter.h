#pragma once

#include "base/units.h"

namespace quorumfs {

// Measures the recent load of an event loop.
class LoadMeter {
 public:
  explicit LoadMeter(MonotonicTime now) : sample_time_(now), wake_time_(now) {}

  // True if events wait longer for the loop than for a handover to another thread. The utilization
  // does not tell that, because a loop that works in batches is nearly always running. See
  // journal/loaded-commits.md.
  bool is_busy() const { return is_busy_; }
  double get_utilization() const { return utilization_; }

  // Call it on the loop's thread. It takes a new sample once the last one is outdated.
  double measure_cpu_share();

  // Reports the idle period between two iterations, which ends at `now` and may be empty.
  void record_idle_period(MonotonicTime now, Duration duration);

 private:
  bool is_busy_ = false;
  double utilization_ = 0;  // A moving average.

  MonotonicTime sample_time_;
  MonotonicTime wake_time_;
  // The sums over the iterations since `sample_time_`.
  double work_seconds_ = 0;
  double squared_work_seconds_ = 0;

  MonotonicTime cpu_sample_time_ = sample_time_;
  Duration cpu_time_{};
  double cpu_share_ = 1;
};

}  // namespace quorumfs
