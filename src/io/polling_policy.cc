#include "io/polling_policy.h"

#include <algorithm>
#include <cmath>

namespace quorumfs {
namespace {

constexpr int kMissPenalty = 2;
// Polling for the next call may cost this much on average: a few of the wake-ups that it saves.
constexpr Duration kMaxMeanCallGap = 200us;
// The cores are oversubscribed if the thread waits for one during this fraction of the time.
constexpr double kMaxRunDelayRatio = 0.4;
// Polling threads that each have a core see no run delay, but leave none for the applications.
// So a part of the machine must be idle. The busiest loops gain the most, and stop polling last.
constexpr double kMinIdleRatioOfIdleLoop = 0.5;
constexpr double kMinIdleRatioOfBusyLoop = 0.2;
constexpr Duration kAveragingInterval = 50ms;
constexpr Duration kMinSuspension = 2 * PollingPolicy::kSampleInterval;
constexpr Duration kMaxSuspension = 1s;

}  // namespace

void PollingPolicy::record_idle_period(Duration duration) {
  const int change = duration <= kMaxPollDuration ? 1 : -kMissPenalty;
  score_ = std::clamp(score_ + change, 0, kMaxScore);
}

void PollingPolicy::record_call_gap(Duration duration) {
  call_credit_ = std::clamp(call_credit_ + kMaxMeanCallGap - std::min(duration, kMaxPollDuration),
                            Duration(), kMaxCallCredit);
}

void PollingPolicy::record_load(MonotonicTime now, const Load& load) {
  const Duration interval = now - sample_time_;
  idle_ratio_ = std::lerp(
      idle_ratio_,
      to_seconds(load.total_idle_time - last_load_.total_idle_time) / to_seconds(interval),
      std::min(to_seconds(interval) / to_seconds(kAveragingInterval), 1.0));
  // An interval that includes a suspension says nothing about the cost of polling.
  if (sample_time_ >= suspended_until_) {
    if (load.total_run_delay - last_load_.total_run_delay > interval * kMaxRunDelayRatio ||
        idle_ratio_ <
            std::lerp(kMinIdleRatioOfIdleLoop, kMinIdleRatioOfBusyLoop, load.utilization)) {
      suspension_ = std::clamp(2 * suspension_, kMinSuspension, kMaxSuspension);
      suspended_until_ = now + suspension_;
    } else {
      suspension_ -= suspension_ / 8;
    }
  }
  sample_time_ = now;
  last_load_ = load;
}

}  // namespace quorumfs
