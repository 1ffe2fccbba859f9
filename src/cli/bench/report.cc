#include "cli/bench/report.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/print.h"
#include "base/text.h"
#include "cli/output.h"

namespace quorumfs::cli::bench {
namespace {

double round_milliseconds(Duration duration) {
  return static_cast<double>(std::chrono::ceil<std::chrono::microseconds>(duration).count()) / 1000;
}

Json describe_latencies(const LatencyHistogram& latencies) {
  return {{"count", latencies.get_count()},
          {"p50_ms", round_milliseconds(latencies.get_quantile(0.5))},
          {"p99_ms", round_milliseconds(latencies.get_quantile(0.99))},
          {"p999_ms", round_milliseconds(latencies.get_quantile(0.999))},
          {"max_ms", round_milliseconds(latencies.get_maximum())},
          {"over_500_ms", latencies.count_samples_above(500ms)}};
}

Json describe_options(const BenchOptions& options) {
  return {{"workload", options.workload},
          {"access", options.mount_points.empty() ? "library" : "mounts"},
          {"loop", options.rate > 0 ? "open" : "closed"},
          {"rate", options.rate},
          {"concurrency", options.concurrency},
          {"clients", options.client_count},
          {"client_skew", options.client_skew},
          {"nodes", options.node_names},
          {"duration_seconds", to_seconds(options.duration)},
          {"warmup_seconds", to_seconds(options.warmup)},
          {"files", options.file_count},
          {"size_divisor", options.size_divisor},
          {"mutation_percent", options.mutation_percent},
          {"edit_percent", options.edit_percent},
          {"file_size", options.file_size},
          {"block_size", options.block_size},
          {"fsync", options.syncs_writes},
          {"seed", options.seed}};
}

Json describe_timeline(const Measurements& measurements) {
  Json timeline = Json::array();
  for (const TimelineEntry& entry : measurements.timeline) {
    Json row = {{"time_ms", timeline.size() * (kTimelineInterval / 1ms)},
                {"completed", entry.completed_count},
                {"bytes", entry.byte_count},
                {"errors", entry.error_count}};
    row.update(describe_latencies(entry.latencies));
    timeline.push_back(std::move(row));
  }
  return timeline;
}

Json describe_run(const BenchOptions& options, const Measurements& measurements) {
  const auto get_rate = [&](uint64_t count) {
    return count == 0 ? 0 : std::round(10.0 * count / to_seconds(measurements.elapsed)) / 10;
  };
  Json by_type = Json::object();
  for (size_t type = 0; type < kOperationNames.size(); ++type) {
    const LatencyHistogram& latencies = measurements.latencies_by_type[type];
    if (latencies.get_count() > 0) {
      by_type[std::string(kOperationNames[type])] = describe_latencies(latencies);
    }
  }
  Json by_class = Json::object();
  for (size_t index = 0; index < kClientClassNames.size(); ++index) {
    const ClientClassEntry& entry = measurements.client_classes[index];
    Json row = describe_latencies(entry.latencies);
    row["errors"] = entry.error_count;
    by_class[std::string(kClientClassNames[index])] = std::move(row);
  }
  return {{"options", describe_options(options)},
          {"start_unix_time", to_seconds(measurements.start_time.time_since_epoch())},
          {"elapsed_seconds", to_seconds(measurements.elapsed)},
          {"operations", measurements.operation_count},
          {"ops_per_second", get_rate(measurements.operation_count)},
          {"mutations_per_second", get_rate(measurements.mutation_count)},
          {"read_bytes_per_second", get_rate(measurements.read_byte_count)},
          {"written_bytes_per_second", get_rate(measurements.written_byte_count)},
          {"errors", measurements.error_count + measurements.dropped_count},
          {"dropped", measurements.dropped_count},
          {"error_messages", measurements.error_messages},
          {"latency",
           {{"reads", describe_latencies(measurements.small_reads)},
            {"mutations", describe_latencies(measurements.small_mutations)},
            {"large_reads", describe_latencies(measurements.large_reads)},
            {"large_mutations", describe_latencies(measurements.large_mutations)}}},
          {"latency_by_operation", std::move(by_type)},
          {"latency_by_client_class", std::move(by_class)},
          {"timeline", describe_timeline(measurements)}};
}

void print_summary(const Json& run) {
  print_to(stdout,
           "{:.0f} ops/s, {:.0f} mutations/s, {}/s read, {}/s written, {} errors in {:.1f} s\n",
           run["ops_per_second"].get<double>(), run["mutations_per_second"].get<double>(),
           format_size(run["read_bytes_per_second"]), format_size(run["written_bytes_per_second"]),
           run["errors"].get<uint64_t>(), run["elapsed_seconds"].get<double>());
  for (const char* section : {"latency", "latency_by_operation"}) {
    print_to(stdout, "\n{:16}{:>11}{:>11}{:>11}{:>11}{:>11}\n", "", "count", "p50 ms", "p99 ms",
             "p99.9 ms", "max ms");
    for (const auto& [name, row] : run[section].items()) {
      if (row["count"] == 0) continue;
      print_to(stdout, "{:16}{:11}", name, row["count"].get<uint64_t>());
      for (const char* column : {"p50_ms", "p99_ms", "p999_ms", "max_ms"}) {
        print_to(stdout, "{:11.3f}", row[column].get<double>());
      }
      print_to(stdout, "\n");
    }
  }
}

}  // namespace

void print_report(const BenchOptions& options, const Measurements& measurements) {
  const Json run = describe_run(options, measurements);
  if (options.prints_json) {
    print_json(run);
  } else {
    print_summary(run);
  }
}

}  // namespace quorumfs::cli::bench
