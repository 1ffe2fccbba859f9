#include "io/polling_policy.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr int kMissPenalty = 2;
// The cores are oversubscribed if the thread waits for one during this fraction of the time.
constexpr double kMaxRunDelayRatio = 0.4;
// Polling threads that each have a core see no run delay, but leave none for the applications.
constexpr double kMaxRunnableRatio = 0.75;
constexpr Duration kMinSuspension = 2 * PollingPolicy::kSampleInterval;
constexpr Duration kMaxSuspension = 1s;

}  // namespace

void PollingPolicy::record_idle_period(Duration duration) {
  const int change = duration <= kMaxPollDuration ? 1 : -kMissPenalty;
  score_ = std::clamp(score_ + change, 0, kMaxScore);
}

void PollingPolicy::record_load(MonotonicTime now, Duration total_run_delay,
                                double runnable_ratio) {
  const Duration interval = now - sample_time_;
  // An interval that includes a suspension says nothing about the cost of polling.
  if (sample_time_ >= suspended_until_) {
    if (total_run_delay - total_run_delay_ > interval * kMaxRunDelayRatio ||
        runnable_ratio > kMaxRunnableRatio) {
      suspension_ = std::clamp(2 * suspension_, kMinSuspension, kMaxSuspension);
      suspended_until_ = now + suspension_;
    } else {
      suspension_ -= suspension_ / 8;
    }
  }
  sample_time_ = now;
  total_run_delay_ = total_run_delay;
}

}  // namespace quorumfs
