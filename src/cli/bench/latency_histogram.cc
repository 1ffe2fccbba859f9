#include "cli/bench/latency_histogram.h"

#include <bit>
#include <cmath>

namespace quorumfs::cli::bench {
namespace {

constexpr uint64_t kBucketsPerDoubling = 64;

size_t get_bucket_index(Duration latency) {
  const uint64_t microseconds = std::max(latency, Duration()) / 1us;
  const uint64_t shift = std::bit_width(microseconds / (2 * kBucketsPerDoubling));
  return shift * kBucketsPerDoubling + (microseconds >> shift);
}

Duration get_bucket_end(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index / kBucketsPerDoubling, 1) - 1;
  return std::chrono::microseconds((index - shift * kBucketsPerDoubling + 1) << shift);
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const size_t index = get_bucket_index(latency);
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  ++buckets_[index];
  ++count_;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t index = 0; index < other.buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) return std::min(get_bucket_end(index), maximum_);
  }
  return maximum_;
}

uint64_t LatencyHistogram::count_samples_above(Duration latency) const {
  uint64_t count = 0;
  for (size_t index = get_bucket_index(latency) + 1; index < buckets_.size(); ++index) {
    count += buckets_[index];
  }
  return count;
}

}  // namespace quorumfs::cli::bench
