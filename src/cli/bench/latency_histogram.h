#pragma once

#include <vector>

#include "base/units.h"

namespace quorumfs::cli::bench {

// Counts latencies in buckets that are 1 us or at most 1.6% wide.
class LatencyHistogram {
 public:
  void add_sample(Duration latency);
  void add_histogram(const LatencyHistogram& other);

  uint64_t get_count() const { return count_; }
  Duration get_maximum() const { return maximum_; }

  // Rounds up to the end of the bucket, so it never understates. Returns zero without samples.
  Duration get_quantile(double fraction) const;

  // Counts the samples in the buckets above that of `latency`.
  uint64_t count_samples_above(Duration latency) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration maximum_{};
};

}  // namespace quorumfs::cli::bench
