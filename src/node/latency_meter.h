#pragma once

#include <deque>

#include "base/units.h"

namespace quorumfs::node {

// The median of the mean latencies of the last few seconds. One stall, such as a takeover, does not
// move it, and a node that stalls every second has a high one.
class LatencyMeter {
 public:
  void record_latency(MonotonicTime now, Duration latency);

  // Returns zero if too few recent seconds have a sample.
  Duration get_latency(MonotonicTime now) const;

 private:
  struct Interval {
    MonotonicTime start_time;
    Duration total_latency{};
    int64_t sample_count = 0;
  };

  std::deque<Interval> intervals_;
};

}  // namespace quorumfs::node
