#include "node/latency_meter.h"

#include <algorithm>
#include <vector>

namespace quorumfs::node {
namespace {

constexpr Duration kIntervalDuration = 1s;
constexpr size_t kMinIntervalCount = 3;
constexpr size_t kMaxIntervalCount = 5;
constexpr Duration kMaxIntervalAge = 30s;

}  // namespace

void LatencyMeter::record_latency(MonotonicTime now, Duration latency) {
  if (intervals_.empty() || now >= intervals_.back().start_time + kIntervalDuration) {
    if (intervals_.size() == kMaxIntervalCount) intervals_.pop_front();
    intervals_.push_back({.start_time = now});
  }
  intervals_.back().total_latency += latency;
  ++intervals_.back().sample_count;
}

Duration LatencyMeter::get_latency(MonotonicTime now) const {
  std::vector<Duration> means;
  for (const auto& [start_time, total_latency, sample_count] : intervals_) {
    if (now < start_time + kMaxIntervalAge) means.push_back(total_latency / sample_count);
  }
  if (means.size() < kMinIntervalCount) return {};
  std::ranges::sort(means);
  return means[(means.size() - 1) / 2];
}

}  // namespace quorumfs::node
