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

  // True unless the loop serves callers that mostly do something else between their calls. The
  // loop then polls only while one of them waits.
  bool are_calls_frequent() const { return call_credit_ >= kMaxCallCredit / 2; }

  // Reports the time for which the loop had nothing to do, whether it polled or blocked.
  void record_idle_period(Duration duration);

  // Also reports such a time here, if the loop serves callers and none of them was waiting.
  void record_call_gap(Duration duration);

  bool is_sample_due(MonotonicTime now) const { return now >= sample_time_ + kSampleInterval; }

  struct Load {
    Duration total_run_delay{};  // The time that the thread has spent waiting for a core.
    Duration total_idle_time{};  // Of the machine's average core.
    double utilization = 0;      // Of the loop.
  };
  void record_load(MonotonicTime now, const Load& load);

 private:
  static constexpr int kMinScore = 8;
  static constexpr int kMaxScore = 16;
  static constexpr Duration kMaxCallCredit = 8ms;

  int score_ = 0;  // Rises with each short idle period and falls with each long one.
  Duration call_credit_ = kMaxCallCredit;  // What polling between calls may cost, less what it has.
  MonotonicTime sample_time_;
  Load last_load_;
  double idle_ratio_ = 1;  // Of the machine, as a moving average.
  Duration suspension_{};
  MonotonicTime suspended_until_;
};

}  // namespace quorumfs
