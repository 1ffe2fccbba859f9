#pragma once

#include <deque>

#include "cli/bench/latency_histogram.h"
#include "cli/bench/workload.h"

namespace quorumfs::cli::bench {

constexpr uint64_t kMaxSmallSize = 256 * kKiB;
constexpr Duration kTimelineInterval = 100ms;

// The busiest 1% of the clients, the rest of the busier half, and the other half.
enum class ClientClass : uint8_t { heavy, medium, light };
constexpr std::array<std::string_view, 3> kClientClassNames{"heavy", "medium", "light"};

struct ClientClassEntry {
  LatencyHistogram latencies;  // Of the small operations.
  uint64_t error_count = 0;
};

struct TimelineEntry {
  LatencyHistogram latencies;    // Of the small operations that were scheduled in the interval.
  uint64_t error_count = 0;      // Of those of any size.
  uint64_t completed_count = 0;  // This and byte_count: of those that succeeded in the interval.
  uint64_t byte_count = 0;
};

// The results of a run. Times count from its start. Latencies include the operations that failed.
struct Measurements {
  void add_outcome(const Outcome& outcome, ClientClass client_class, Duration scheduled_time,
                   Duration finish_time);
  void add_measurements(const Measurements& other);

  LatencyHistogram small_reads;
  LatencyHistogram small_mutations;
  LatencyHistogram large_reads;
  LatencyHistogram large_mutations;
  std::array<LatencyHistogram, kOperationNames.size()> latencies_by_type;
  std::array<ClientClassEntry, kClientClassNames.size()> client_classes;
  std::deque<TimelineEntry> timeline;

  // Successful operations only.
  uint64_t operation_count = 0;
  uint64_t mutation_count = 0;
  uint64_t read_byte_count = 0;
  uint64_t written_byte_count = 0;

  uint64_t error_count = 0;
  uint64_t dropped_count = 0;               // Scheduled, but never started.
  std::vector<std::string> error_messages;  // The first few.
  Duration elapsed{};
  WallTime start_time;
};

}  // namespace quorumfs::cli::bench
