#pragma once

#include <algorithm>

#include "base/units.h"

namespace quorumfs {

// Estimates the latency of similar requests by moving averages, like TCP's retransmission timer.
class HedgeTimer {
 public:
  static constexpr Duration kMinDelay = 5ms;

  void record_latency(Duration latency, Duration minimum_delay = kMinDelay) {
    // The limit keeps one stall from disabling hedging for the requests that follow it.
    latency = std::min(latency, 2 * get_delay(minimum_delay));
    deviation_ += (std::chrono::abs(latency - mean_) - deviation_) / 8;
    mean_ += (latency - mean_) / 8;
  }

  // Returns the age from which a request is unusually slow.
  Duration get_delay(Duration minimum_delay = kMinDelay) const {
    return std::clamp(2 * mean_ + 4 * deviation_, minimum_delay, kMaxDelay);
  }

  Duration get_mean_latency() const { return mean_; }

 private:
  static constexpr Duration kMaxDelay = 2s;

  Duration mean_{};
  Duration deviation_{};
};

}  // namespace quorumfs
