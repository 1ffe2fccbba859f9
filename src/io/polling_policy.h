#pragma once

#include "base/units.h"

namespace quorumfs {

// Decides whether an event loop polls for a moment before it blocks. Polling saves a wake-up, but
// only if the next event comes soon and no other thread needs the core. See journal/event-loop.md.
class PollingPolicy {
 public:
  static constexpr Duration kMaxPollDuration = 1ms;
  static constexpr Duration kSampleInterval = 10ms;

  bool should_poll(MonotonicTime now) const {
    return score_ >= kMinScore && now >= suspended_until_;
  }

  // Reports the time for which the loop had nothing to do, whether it polled or blocked.
  void record_idle_period(Duration duration);

  bool is_sample_due(MonotonicTime now) const { return now >= sample_time_ + kSampleInterval; }

  // Reports the total time that the thread has spent waiting for a core, and the machine's
  // current number of runnable threads per core.
  void record_load(MonotonicTime now, Duration total_run_delay, double runnable_ratio);

 private:
  static constexpr int kMinScore = 8;
  static constexpr int kMaxScore = 16;

  int score_ = 0;  // Rises with each short idle period and falls with each long one.
  MonotonicTime sample_time_;
  Duration total_run_delay_{};
  Duration suspension_{};
  MonotonicTime suspended_until_;
};

}  // namespace quorumfs
