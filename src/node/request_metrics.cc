#include "node/request_metrics.h"

#include <cmath>
#include <numeric>

namespace quorumfs::node {
namespace {

constexpr Duration kPeriod = 5s;  // The percentile covers this period and the previous one.

bool is_refusal(ErrorCode code) {
  constexpr ErrorCode kRefusals[] = {
      ErrorCode::io_error,         ErrorCode::corruption,     ErrorCode::timeout,
      ErrorCode::no_quorum,        ErrorCode::unavailable,    ErrorCode::overloaded,
      ErrorCode::no_space,         ErrorCode::quota_exceeded, ErrorCode::unauthorized,
      ErrorCode::version_mismatch, ErrorCode::session_expired};
  return std::ranges::count(kRefusals, code) > 0;
}

int64_t get_period_number(MonotonicTime time) { return time.time_since_epoch() / kPeriod; }

}  // namespace

void RequestMetrics::record_outcome(MonotonicTime start_time, std::optional<ErrorCode> error) {
  // The client sends these again as a part of the protocol.
  if (error == ErrorCode::retry || error == ErrorCode::txid_not_covered) return;
  if (error && is_refusal(*error)) {
    ++error_count_;
    return;
  }
  const MonotonicTime now = runtime_.get_time();
  ++served_count_;
  total_latency_ += now - start_time;

  const int64_t period_number = get_period_number(now);
  Histogram& histogram = histograms_[period_number % 2];
  if (histogram.period_number != period_number) histogram = {period_number};
  const auto index =
      static_cast<size_t>(kBucketsPerOctave * std::log2(1 + (now - start_time) / 1us));
  ++histogram.counts[std::min(index, histogram.counts.size() - 1)];
}

// Returns the upper bound of a bucket, or nullopt if no request was served recently.
std::optional<Duration> RequestMetrics::compute_recent_p99() const {
  auto counts = Histogram().counts;
  for (const Histogram& histogram : histograms_) {
    if (histogram.period_number < get_period_number(runtime_.get_time()) - 1) continue;
    std::ranges::transform(counts, histogram.counts, counts.begin(), std::plus());
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  if (counts.back() == 0) return std::nullopt;
  const auto* bucket = std::ranges::lower_bound(counts, counts.back() - counts.back() / 100);
  const double octave_count = static_cast<double>(bucket - counts.begin() + 1) / kBucketsPerOctave;
  return std::chrono::duration_cast<Duration>(std::exp2(octave_count) * 1us);
}

void RequestMetrics::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back(plural_name_ + "_total", served_count_);
  metrics.emplace_back(name_ + "_errors_total", error_count_);
  metrics.emplace_back(name_ + "_seconds_total", to_seconds(total_latency_));
  arrival_counts_.append_metrics(plural_name_, metrics);
  if (const auto latency = compute_recent_p99()) {
    metrics.emplace_back(name_ + "_p99_seconds", to_seconds(*latency));
  }
}

}  // namespace quorumfs::node
