#include "replication/chunks/chunk_restorer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

using RecordSpan = ChunkRestorer::RecordSpan;

constexpr size_t kConcurrentBatchCount = 8;

RecordSpan take_batch(RecordSpan& records, uint64_t max_size) {
  size_t count = 0;
  for (size_t size = 0; count < std::min(records.size(), kMaxFetchChunkCount); ++count) {
    size += records[count].chunk.stored_size;
    if (count > 0 && size > max_size) break;
  }
  return std::exchange(records, records.subspan(count)).first(count);
}

}  // namespace

Task<ChunkRestorer::Outcome> ChunkRestorer::restore_chunks(RecordSpan records, Priority priority) {
  Job job{records, priority};
  co_return co_await run_job(job);
}

// A copy that is overlooked costs only a fetch, and a read by the repairer if no source has one.
Task<ChunkRestorer::Outcome> ChunkRestorer::backfill_chunks(RecordSpan records, Priority priority,
                                                            OnExamined on_examined) {
  Job job{records, priority, std::move(on_examined)};
  job.trusts_inventory = true;
  const auto& segments = store_.get_files().get_segments();
  std::optional<SegmentId> previous_id;
  for (const fs::ChunkRecord& record : records) {
    const SegmentId id = record.chunk.id.segment;
    if (std::exchange(previous_id, id) == id || store_.get_buffer().has_segment(id)) continue;
    const auto segment = segments.find(id);
    // The inventory records each write to an aligned segment, but no embedded chunk.
    if (segment == segments.end() || (segment->second.is_new && chunk::is_aligned_segment(id) &&
                                      inventory_.get_reset_count() == 0)) {
      job.empty_segments.insert(id);
    }
  }
  co_return co_await run_job(job);
}

Task<ChunkRestorer::Records> ChunkRestorer::verify_chunks(RecordSpan records) {
  Job job{.remaining = records, .priority = Priority::background, .is_read_only = true};
  Outcome outcome = co_await run_job(job);
  co_return std::move(outcome.unavailable);
}

Task<ChunkRestorer::Outcome> ChunkRestorer::run_job(Job& job) {
  TaskScope workers;
  for (size_t index = 0; index < std::min(kConcurrentBatchCount, job.remaining.size()); ++index) {
    workers.spawn(restore_batches(job));
  }
  co_await workers.join_all();
  co_return std::move(job.outcome);
}

Task<> ChunkRestorer::restore_batches(Job& job) {
  using enum BackgroundPacer::Work;
  const BackgroundPacer::Work work = job.is_read_only ? verification : restoration;
  while (!job.remaining.empty()) {
    if (job.priority == Priority::foreground) {
      co_await restore_batch(take_batch(job.remaining, kMaxFetchSize), job);
      continue;
    }
    const uint64_t max_size = co_await pacer_.wait_for_space(work);
    const RecordSpan batch = take_batch(job.remaining, max_size);
    const uint64_t size = sum_stored_sizes(batch);
    pacer_.start_batch(work, size);
    const absl::Cleanup finish_batch = [&] { pacer_.finish_batch(work, size); };
    co_await restore_batch(batch, job);
  }
}

Task<> ChunkRestorer::restore_batch(RecordSpan records, Job& job) {
  Records missing;
  Records uncertain;
  for (const fs::ChunkRecord& record : records) {
    if (job.trusts_inventory && inventory_.is_held(record)) {
      job.on_examined(record);
    } else {
      (job.empty_segments.contains(record.chunk.id.segment) ? missing : uncertain)
          .push_back(record);
    }
  }
  if (!uncertain.empty()) {
    std::ranges::copy(co_await find_missing_chunks(uncertain, job), std::back_inserter(missing));
    std::ranges::sort(missing, {}, [](const fs::ChunkRecord& record) { return record.chunk.id; });
  }
  if (job.is_read_only) {
    std::ranges::copy(missing, std::back_inserter(job.outcome.unavailable));
  } else if (!missing.empty()) {
    co_await fetch_in_order(missing, job);
  }
}

void ChunkRestorer::record_held(const fs::ChunkRecord& record, const Job& job,
                                uint64_t reset_count) {
  using enum ChunkInventory::Age;
  inventory_.record_held(record.chunk, job.priority == Priority::foreground ? recent : old,
                         reset_count);
}

Task<ChunkRestorer::Records> ChunkRestorer::find_missing_chunks(RecordSpan records, Job& job) {
  chunk::SegmentFiles& files = store_.get_files();
  const uint64_t reset_count = inventory_.get_reset_count();
  std::vector<bool> were_held;
  for (const fs::ChunkRecord& record : records) were_held.push_back(inventory_.is_held(record));
  const auto copies =
      co_await store_.read_chunks(list_references(records), chunk::ReadPath::uncached);
  Records missing;
  std::vector<size_t> damaged_indexes;
  std::optional<SegmentId> synced_segment;
  for (size_t index = 0; index < records.size(); ++index) {
    const fs::ChunkRecord& record = records[index];
    const ChunkId id = record.chunk.id;
    const bool was_held = were_held[index] && inventory_.is_held(record);
    if (copies[index] && !was_held && !job.is_read_only) {
      // A readable copy need not be durable: its writer may have crashed before the sync.
      if (std::exchange(synced_segment, id.segment) != id.segment)
        co_await files.sync_segment(id.segment);
      record_held(record, job, reset_count);
    } else if (!copies[index] && was_held) {
      damaged_indexes.push_back(index);
      inventory_.record_unavailable(record, /*is_denied_by_all=*/false);
      files.close_file(id.segment);  // The name may refer to another file now.
    } else if (!copies[index] && inventory_.has_provisional_stamp(record)) {
      const bool may_be_torn = co_await files.may_be_unwritten(id, record.chunk.stored_size);
      if (!may_be_torn) inventory_.record_damaged(id, reset_count);
    }
    if (copies[index]) {
      job.on_examined(record);
    } else {
      missing.push_back(record);
    }
  }
  if (!damaged_indexes.empty()) {
    const size_t index = damaged_indexes.front();
    QFS_LOG(warning, "repairing damaged chunks: chunk_count={} first: {} error={}",
            damaged_indexes.size(), chunk::format_chunk_id(records[index].chunk.id),
            copies[index].error());
  }
  co_return missing;
}

Task<> ChunkRestorer::fetch_in_order(const Records& records, Job& job) {
  FetchWindow& window = fetcher_.get_window();
  TaskScope fetches;
  {
    const auto turn = co_await job.fetch_order.acquire();
    for (RecordSpan remaining(records); !remaining.empty();) {
      const RecordSpan batch = take_batch(remaining, window.get_batch_size());
      auto space = co_await window.acquire_space(sum_stored_sizes(batch));
      fetches.spawn(fetch_and_write({batch.begin(), batch.end()}, std::move(space), job));
    }
  }
  co_await fetches.join_all();
}

Task<> ChunkRestorer::fetch_and_write(Records records, Semaphore::Permit /*space*/, Job& job) {
  while (!records.empty()) {
    Result<std::vector<Buffer>> copies = co_await fetcher_.fetch_chunks(records);
    Result<Records> remaining = ErrorCode::unavailable;
    if (copies) remaining = co_await write_copies(records, copies.take_value(), job);
    if (remaining) {
      records = remaining.take_value();
      continue;
    }
    for (const fs::ChunkRecord& record : std::exchange(records, {})) {
      inventory_.record_unavailable(record, copies.has_error(ErrorCode::not_found));
      job.outcome.unavailable.push_back(record);
      job.on_examined(record);
    }
  }
}

// Returns the records for which `copies` has no bytes.
Task<Result<ChunkRestorer::Records>> ChunkRestorer::write_copies(const Records& records,
                                                                 std::vector<Buffer> copies,
                                                                 Job& job) {
  std::vector<chunk::EncodedChunk> fetched;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!copies[index].empty()) fetched.push_back({records[index].chunk, copies[index]});
  }
  const uint64_t reset_count = inventory_.get_reset_count();
  const uint64_t write_size = sum_stored_sizes(records) + records.size() * kDiskBlockSize;
  pending_write_size_ += write_size;
  const absl::Cleanup finish_write = [&] { pending_write_size_ -= write_size; };
  QFS_CO_TRY(co_await write_chunks_(std::move(fetched)));
  Records remaining;
  for (size_t index = 0; index < records.size(); ++index) {
    if (copies[index].empty()) {
      remaining.push_back(records[index]);
      continue;
    }
    ++fetched_count_;
    ++job.outcome.fetched_count;
    record_held(records[index], job, reset_count);
    job.on_examined(records[index]);
  }
  co_return remaining;
}

}  // namespace quorumfs::replication
