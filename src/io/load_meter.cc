#include "io/load_meter.h"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <utility>

namespace quorumfs {
namespace {

constexpr Duration kSampleInterval = 50ms;
constexpr Duration kAveragingInterval = 200ms;

struct Load {
  double utilization = 0;
  Duration mean_wait{};
};

// The hysteresis is wide, because a busy loop moves work to other threads.
constexpr Load kHighLoad{0.7, 120us};
constexpr Load kLowLoad{0.25, 45us};

}  // namespace

double LoadMeter::measure_cpu_share() {
  if (wake_time_ < cpu_sample_time_ + kAveragingInterval) return cpu_share_;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const Duration cpu_time = time.tv_sec * 1s + time.tv_nsec * 1ns;
  cpu_share_ = to_seconds(cpu_time - std::exchange(cpu_time_, cpu_time)) /
               to_seconds(wake_time_ - std::exchange(cpu_sample_time_, wake_time_));
  return cpu_share_;
}

void LoadMeter::record_idle_period(MonotonicTime now, Duration duration) {
  const double work_seconds = to_seconds(now - duration - std::exchange(wake_time_, now));
  work_seconds_ += work_seconds;
  squared_work_seconds_ += work_seconds * work_seconds;
  if (now < sample_time_ + kSampleInterval) return;

  const double interval_seconds = to_seconds(now - std::exchange(sample_time_, now));
  const double utilization = std::exchange(work_seconds_, 0) / interval_seconds;
  // The mean rest of the current iteration, at a random time.
  const double wait_seconds = std::exchange(squared_work_seconds_, 0) / (2 * interval_seconds);
  const Load& limit = is_busy_ ? kLowLoad : kHighLoad;
  is_busy_ = utilization > limit.utilization && wait_seconds > to_seconds(limit.mean_wait);
  utilization_ = std::lerp(utilization_, utilization,
                           std::min(interval_seconds / to_seconds(kAveragingInterval), 1.0));
}

}  // namespace quorumfs
