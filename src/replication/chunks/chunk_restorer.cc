#include "replication/chunks/chunk_restorer.h"

#include "chunk/chunk_codec.h"
#include "replication/chunks/hedged_read.h"

namespace quorumfs::replication {
namespace {

constexpr size_t kConcurrentBatchCount = 8;
constexpr uint64_t kMaxServingSize = 128 * kMiB;
constexpr Duration kMinHedgeDelay = 250ms;

// While clients are active, a pause this many times as long follows each background batch.
constexpr int kPauseFactor = 2;
constexpr Duration kMaxPause = 500ms;

std::span<const fs::ChunkRecord> take_batch(std::span<const fs::ChunkRecord>& records) {
  size_t count = 0;
  for (size_t size = 0; count < std::min(records.size(), kMaxFetchChunkCount); ++count) {
    size += records[count].chunk.stored_size;
    if (count > 0 && size > kMaxFetchSize) break;
  }
  return std::exchange(records, records.subspan(count)).first(count);
}

std::vector<ChunkReference> list_references(std::span<const fs::ChunkRecord> records) {
  std::vector<ChunkReference> chunks;
  chunks.reserve(records.size());
  for (const fs::ChunkRecord& record : records) chunks.push_back(record.chunk);
  return chunks;
}

uint64_t sum_stored_sizes(const std::vector<ChunkReference>& chunks) {
  uint64_t size = 0;
  for (const ChunkReference& chunk : chunks) size += chunk.stored_size;
  return size;
}

// Fails with not_found unless the peer has at least one of the chunks.
Task<Result<std::vector<Buffer>>> fetch_batch(std::shared_ptr<ChunkPeer> peer,
                                              FetchChunkBatchRequest request) {
  auto copies = QFS_CO_TRY(co_await peer->send_request(request, sum_stored_sizes(request.chunks)));
  if (copies.size() != request.chunks.size()) co_return ErrorCode::corruption;
  if (std::ranges::all_of(copies, &Buffer::empty)) co_return ErrorCode::not_found;
  co_return copies;
}

}  // namespace

ChunkRestorer::ChunkRestorer(ChunkEnvironment environment, chunk::ChunkStore& store,
                             chunk::MemoryCache& memory_cache, Callbacks callbacks)
    : runtime_(environment.runtime),
      store_(store),
      memory_cache_(memory_cache),
      callbacks_(std::move(callbacks)),
      peers_(runtime_, environment.network),
      disk_monitor_(runtime_, kMaxServingSize) {
  environment.server.add_request_handler<FetchChunkBatchRequest>(
      kNodeRoles, [this](const PeerIdentity&, FetchChunkBatchRequest request) {
        return serve_batch(std::move(request));
      });
}

Task<ChunkRestorer::Outcome> ChunkRestorer::restore_chunks(std::span<const fs::ChunkRecord> records,
                                                           Priority priority) {
  Outcome outcome;
  TaskScope workers;
  for (size_t index = 0; index < std::min(kConcurrentBatchCount, records.size()); ++index) {
    workers.spawn(restore_batches(records, priority, outcome));
  }
  co_await workers.join_all();
  co_return outcome;
}

Task<> ChunkRestorer::restore_batches(std::span<const fs::ChunkRecord>& records, Priority priority,
                                      Outcome& outcome) {
  while (!records.empty()) {
    const MonotonicTime start_time = runtime_.get_time();
    const uint64_t request_count = callbacks_.get_client_request_count();
    Records missing = co_await find_missing_chunks(take_batch(records));
    while (!missing.empty()) {
      Result<Records> remaining = co_await fetch_chunks(missing);
      if (!remaining) break;
      outcome.fetched_count += missing.size() - remaining->size();
      missing = remaining.take_value();
    }
    outcome.unavailable.insert(outcome.unavailable.end(), missing.begin(), missing.end());
    if (priority == Priority::background && callbacks_.get_client_request_count() > request_count) {
      co_await runtime_.sleep_for(
          std::min((runtime_.get_time() - start_time) * kPauseFactor, kMaxPause));
    }
  }
}

Task<ChunkRestorer::Records> ChunkRestorer::find_missing_chunks(
    std::span<const fs::ChunkRecord> records) {
  const auto copies = co_await store_.read_chunks(list_references(records));
  Records missing;
  std::optional<SegmentId> synced_segment;
  for (size_t index = 0; index < records.size(); ++index) {
    const SegmentId segment = records[index].chunk.id.segment;
    if (!copies[index]) {
      missing.push_back(records[index]);
    } else if (std::exchange(synced_segment, segment) != segment) {
      // A readable copy need not be durable: its writer may have crashed before the sync.
      co_await store_.get_files().sync_segment(segment);
    }
  }
  co_return missing;
}

// Stores the chunks that one source returns, at least one, and returns the records of the others.
Task<Result<ChunkRestorer::Records>> ChunkRestorer::fetch_chunks(const Records& records) {
  const FetchChunkBatchRequest request{list_references(records)};
  HedgedRead<std::vector<Buffer>> read(runtime_, tasks_);
  for (const auto& peer : peers_.rank_peers(callbacks_.get_sources(), kMinHedgeDelay)) {
    co_await read.try_source(fetch_batch(peer, request),
                             peer->get_monitor().get_hedge_delay(kMinHedgeDelay));
  }
  const auto copies = QFS_CO_TRY(co_await read.take_result());
  std::vector<chunk::EncodedChunk> fetched;
  Records remaining;
  for (size_t index = 0; index < records.size(); ++index) {
    if (copies[index].empty()) {
      remaining.push_back(records[index]);
    } else {
      fetched.push_back({records[index].chunk, copies[index]});
      fetched_bytes_ += copies[index].size();
    }
  }
  QFS_CO_TRY(co_await callbacks_.write_chunks(std::move(fetched)));
  co_return remaining;
}

Task<Result<std::vector<Buffer>>> ChunkRestorer::serve_batch(FetchChunkBatchRequest request) {
  const uint64_t size = sum_stored_sizes(request.chunks);
  if (request.chunks.size() > kMaxFetchChunkCount || size > kMaxFetchSize) {
    co_return make_error(ErrorCode::invalid_argument, "batch is too large: chunk_count={} size={}",
                         request.chunks.size(), size);
  }
  for (const ChunkReference& chunk : request.chunks) {
    QFS_CO_TRY(chunk::check_range({chunk, 0, chunk.logical_size}));
  }
  co_return co_await disk_monitor_.run_request(size, read_batch(request.chunks));
}

Task<Result<std::vector<Buffer>>> ChunkRestorer::read_batch(
    const std::vector<ChunkReference>& chunks) {
  std::vector<Buffer> copies;
  std::vector<ChunkReference> uncached_chunks;
  for (const ChunkReference& chunk : chunks) {
    copies.push_back(memory_cache_.find_chunk(chunk).value_or(Buffer()));
    if (copies.back().empty()) uncached_chunks.push_back(chunk);
  }
  const auto disk_copies = co_await store_.read_chunks(uncached_chunks);
  auto disk_copy = disk_copies.begin();
  for (Buffer& copy : copies) {
    if (copy.empty()) copy = (disk_copy++)->value_or(Buffer());
  }
  co_return copies;
}

}  // namespace quorumfs::replication
