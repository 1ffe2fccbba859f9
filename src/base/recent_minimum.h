#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace quorumfs {

// The shortest of the last few latencies, which a single stall does not raise.
class RecentMinimum {
 public:
  // Zero before the first sample.
  Duration get_value() const { return std::ranges::min(samples_); }

  void add_sample(Duration latency) {
    if (sample_count_ == 0) samples_.fill(latency);
    samples_[sample_count_++ % samples_.size()] = latency;
  }

 private:
  std::array<Duration, 4> samples_{};
  size_t sample_count_ = 0;
};

}  // namespace quorumfs
