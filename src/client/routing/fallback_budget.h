#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace quorumfs::client {

// Limits the share of the time in which a lagging client sends queries to the masters. It covers
// any single stall of the read nodes until they count as failed, but not their steady overload.
class FallbackBudget {
 public:
  // Returns true if a query may go to a master now. All queries of one slice share its cost.
  bool admit_query(MonotonicTime now) {
    if (now < slice_end_time_) return true;
    const Duration refill = (now - std::exchange(refill_time_, now)) / kRefillDivisor;
    balance_ = std::min(balance_ + refill, kMaxBalance);
    if (balance_ < kSliceDuration) return false;
    balance_ -= kSliceDuration;
    slice_end_time_ = now + kSliceDuration;
    return true;
  }

 private:
  static constexpr Duration kSliceDuration = 50ms;
  static constexpr Duration kMaxBalance = 1200ms;
  static constexpr int kRefillDivisor = 20;

  Duration balance_ = kMaxBalance;
  MonotonicTime refill_time_;
  MonotonicTime slice_end_time_;
};

}  // namespace quorumfs::client
