#include "cli/bench/measurements.h"

namespace quorumfs::cli::bench {
namespace {

constexpr size_t kMaxErrorMessageCount = 10;

}  // namespace

void Measurements::add_outcome(const Outcome& outcome, ClientClass client_class,
                               Duration scheduled_time, Duration finish_time) {
  ClientClassEntry& class_entry = client_classes[to_underlying(client_class)];
  if (!outcome.status) {
    ++error_count;
    ++class_entry.error_count;
    if (error_messages.size() < kMaxErrorMessageCount) {
      error_messages.push_back(to_string(outcome.status.error()));
    }
  }
  if (scheduled_time < 0s) return;  // Of the warm-up, only errors count.

  const Duration latency = finish_time - scheduled_time;
  const bool mutates = is_mutation(outcome.type);
  elapsed = std::max(elapsed, finish_time);
  timeline.resize(elapsed / kTimelineInterval + 1);
  TimelineEntry& scheduled_entry = timeline[scheduled_time / kTimelineInterval];
  latencies_by_type[to_underlying(outcome.type)].add_sample(latency);
  if (outcome.size <= kMaxSmallSize) {
    (mutates ? small_mutations : small_reads).add_sample(latency);
    scheduled_entry.latencies.add_sample(latency);
    class_entry.latencies.add_sample(latency);
  } else {
    (mutates ? large_mutations : large_reads).add_sample(latency);
  }
  if (!outcome.status) {
    ++scheduled_entry.error_count;
    return;
  }
  ++operation_count;
  if (mutates) ++mutation_count;
  (mutates ? written_byte_count : read_byte_count) += outcome.size;
  TimelineEntry& finish_entry = timeline[finish_time / kTimelineInterval];
  ++finish_entry.completed_count;
  finish_entry.byte_count += outcome.size;
}

void Measurements::add_measurements(const Measurements& other) {
  small_reads.add_histogram(other.small_reads);
  small_mutations.add_histogram(other.small_mutations);
  large_reads.add_histogram(other.large_reads);
  large_mutations.add_histogram(other.large_mutations);
  for (size_t type = 0; type < latencies_by_type.size(); ++type) {
    latencies_by_type[type].add_histogram(other.latencies_by_type[type]);
  }
  for (size_t index = 0; index < client_classes.size(); ++index) {
    client_classes[index].latencies.add_histogram(other.client_classes[index].latencies);
    client_classes[index].error_count += other.client_classes[index].error_count;
  }
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t index = 0; index < other.timeline.size(); ++index) {
    timeline[index].latencies.add_histogram(other.timeline[index].latencies);
    timeline[index].error_count += other.timeline[index].error_count;
    timeline[index].completed_count += other.timeline[index].completed_count;
    timeline[index].byte_count += other.timeline[index].byte_count;
  }
  operation_count += other.operation_count;
  mutation_count += other.mutation_count;
  read_byte_count += other.read_byte_count;
  written_byte_count += other.written_byte_count;
  error_count += other.error_count;
  dropped_count += other.dropped_count;
  for (const std::string& message : other.error_messages) {
    if (error_messages.size() < kMaxErrorMessageCount) error_messages.push_back(message);
  }
  elapsed = std::max(elapsed, other.elapsed);
}

}  // namespace quorumfs::cli::bench
