#pragma once

#include <algorithm>

#include "base/units.h"

namespace quorumfs::node {

// How many requests an AdmissionQueue runs at once. A request passes through the event loop several
// times, so the limit keeps the loop's iterations short. A node that waits for a disk or a network
// has short iterations, and so keeps the full limit.
class AdmissionLimit {
 public:
  static constexpr size_t kMinCount = 32;
  // Bounds the throughput of one queue to about this many requests per request latency.
  static constexpr size_t kMaxCount = 512;
  static constexpr Duration kSampleInterval = 10ms;
  static constexpr Duration kTargetIterationDuration = 1ms;

  size_t get_count() const { return static_cast<size_t>(count_); }
  bool is_reduced() const { return get_count() < kMaxCount; }

  // `is_sequential` means that the request was the only one of its connection, as those of light
  // clients are.
  void record_request(bool is_sequential) {
    sequential_fraction_ += ((is_sequential ? 1 : 0) - sequential_fraction_) / kMaxCount;
  }

  void record_iteration(Duration duration) {
    const bool is_too_high =
        duration > kTargetIterationDuration && sequential_fraction_ >= kMinSequentialFraction;
    count_ *= is_too_high ? 1 / kStepFactor : kStepFactor;
    count_ = std::clamp<double>(count_, kMinCount, kMaxCount);
  }

 private:
  // Small, because large batches are the fastest way to drain the short backlog of a takeover.
  static constexpr double kStepFactor = 1.02;
  // Small batches cost throughput, and shorten only the waits of light clients.
  static constexpr double kMinSequentialFraction = 0.02;

  double count_ = kMaxCount;
  double sequential_fraction_ = 0;  // A moving average.
};

}  // namespace quorumfs::node
