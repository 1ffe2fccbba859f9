#include "replication/chunks/chunk_restorer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

using RecordSpan = ChunkRestorer::RecordSpan;

constexpr size_t kConcurrentBatchCount = 8;

// While clients are active, a pause this many times as long follows each background batch.
constexpr int kPauseFactor = 2;
constexpr Duration kMaxPause = 500ms;

RecordSpan take_batch(RecordSpan& records, uint64_t max_size) {
  size_t count = 0;
  for (size_t size = 0; count < std::min(records.size(), kMaxFetchChunkCount); ++count) {
    size += records[count].chunk.stored_size;
    if (count > 0 && size > max_size) break;
  }
  return std::exchange(records, records.subspan(count)).first(count);
}

}  // namespace

Task<ChunkRestorer::Outcome> ChunkRestorer::restore_chunks(RecordSpan records, Priority priority,
                                                           OnExamined on_examined) {
  if (!on_examined) on_examined = [](const fs::ChunkRecord&) {};
  Job job{records, priority, std::move(on_examined)};
  co_return co_await run_job(job);
}

Task<ChunkRestorer::Records> ChunkRestorer::verify_chunks(RecordSpan records) {
  Job job{records, Priority::background, [](const fs::ChunkRecord&) {}, /*is_read_only=*/true};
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
  while (!job.remaining.empty()) {
    const MonotonicTime start_time = runtime_.get_time();
    const uint64_t request_count = callbacks_.get_client_request_count();
    const Records missing =
        co_await find_missing_chunks(take_batch(job.remaining, kMaxFetchSize), job);
    if (job.is_read_only) {
      std::ranges::copy(missing, std::back_inserter(job.outcome.unavailable));
    } else if (!missing.empty()) {
      co_await fetch_in_order(missing, job);
    }
    if (job.priority == Priority::background &&
        callbacks_.get_client_request_count() > request_count) {
      co_await runtime_.sleep_for(
          std::min((runtime_.get_time() - start_time) * kPauseFactor, kMaxPause));
    }
  }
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
      inventory_.record_held(id, reset_count);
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
  QFS_CO_TRY(co_await callbacks_.write_chunks(std::move(fetched)));
  Records remaining;
  for (size_t index = 0; index < records.size(); ++index) {
    if (copies[index].empty()) {
      remaining.push_back(records[index]);
      continue;
    }
    ++fetched_count_;
    ++job.outcome.fetched_count;
    inventory_.record_held(records[index].chunk.id, reset_count);
    job.on_examined(records[index]);
  }
  co_return remaining;
}

}  // namespace quorumfs::replication
