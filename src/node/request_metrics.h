#pragma once

#include <array>

#include "io/runtime.h"
#include "protocol/admin_messages.h"
#include "protocol/request_counts.h"

namespace quorumfs::node {

// Counts one kind of request by outcome. An answer of the filesystem, such as not_found, is a
// served request. A refusal, such as no_quorum or no_space, is an error and adds to no other
// figure.
class RequestMetrics {
 public:
  // `name` is "mutation" or "query", and `plural_name` its plural.
  RequestMetrics(Runtime& runtime, std::string_view name, std::string_view plural_name)
      : runtime_(runtime), name_(name), plural_name_(plural_name) {}

  // Counts a received query or operation by its type, whatever its outcome will be.
  template <typename Variant>
  void record_arrival(const Variant& request) {
    arrival_counts_.count_alternative(request);
  }

  template <typename T>
  void record_request(MonotonicTime start_time, const Result<T>& result) {
    record_outcome(start_time, result ? std::nullopt : std::optional(result.error().code));
  }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  static constexpr size_t kBucketsPerOctave = 4;

  // The latencies of one period, in buckets that grow geometrically from a microsecond.
  struct Histogram {
    int64_t period_number = 0;
    std::array<uint32_t, 26 * kBucketsPerOctave> counts{};
  };

  void record_outcome(MonotonicTime start_time, std::optional<ErrorCode> error);
  std::optional<Duration> compute_recent_p99() const;

  Runtime& runtime_;
  const std::string name_;
  const std::string plural_name_;
  RequestCounts arrival_counts_;
  uint64_t served_count_ = 0;
  uint64_t error_count_ = 0;
  Duration total_latency_{};
  std::array<Histogram, 2> histograms_;  // By the parity of their period.
};

}  // namespace quorumfs::node
