#include "replication/chunks/chunk_reader.h"

#include "base/log.h"
#include "chunk/chunk_codec.h"
#include "protocol/client_messages.h"
#include "replication/chunks/hedged_read.h"

namespace quorumfs::replication {
namespace {

constexpr uint64_t kMaxLoadingSize = 48 * kMiB;
constexpr uint64_t kMaxSmallFetchingSize = 4 * kMiB;
constexpr uint64_t kMaxSmallFetchSize = 64 * kKiB;
constexpr uint64_t kMaxPendingDiskSize = 256 * kMiB;
static_assert(kMaxLoadingSize + kMaxSmallFetchingSize < ChunkPeer::kMaxPendingSize);

// The next small read of a chunk fetches and caches all of it.
constexpr uint8_t kMaxSliceFetchesPerChunk = 3;
constexpr size_t kMaxCountedChunkCount = 16384;

constexpr Duration kMaxHedgeBackoff = 1s;

// The least that a load counts towards kMaxLoadingSize, which bounds the number of loads.
constexpr uint64_t kMinLoadSize = 32 * kKiB;

// A partial read takes two disk reads and is not cached, so it has to save most of the bytes.
bool is_partial_read_cheaper(const ChunkRange& range) {
  return (range.size + chunk::kBlockSize) * 4 < range.chunk.stored_size;
}

}  // namespace

ChunkReader::ChunkReader(ChunkEnvironment environment, chunk::ChunkSource& local_source,
                         Options options)
    : runtime_(environment.runtime),
      server_(environment.server),
      local_source_(local_source),
      options_(std::move(options)),
      memory_cache_(options_.memory_cache_size),
      disk_monitor_(runtime_, kMaxPendingDiskSize),
      peers_(runtime_, environment.network),
      local_budget_(kMaxLoadingSize),
      large_fetch_budget_(kMaxLoadingSize),
      small_fetch_budget_(kMaxSmallFetchingSize) {
  environment.server.add_data_handler<ReadChunkRequest>(
      kAllCredentials, [this](const PeerIdentity& peer, ReadChunkRequest request) {
        return serve_request(peer, read_slice(request.range));
      });
  environment.server.add_data_handler<ReadSmallChunksRequest>(
      kAllCredentials, [this](const PeerIdentity& peer, ReadSmallChunksRequest request) {
        return serve_request(peer, read_small_chunks(std::move(request)));
      });
  environment.server.add_data_handler<FetchChunkRequest>(
      kNodeRoles, [this](const PeerIdentity& peer, FetchChunkRequest request) {
        return serve_request(peer, handle_fetch(request));
      });
}

template <typename T>
Task<T> ChunkReader::serve_request(const PeerIdentity& peer, Task<T> read) {
  TaskScope reporter;
  reporter.spawn(report_progress(peer));
  const MonotonicTime start_time = runtime_.get_time();
  T result = co_await read;
  if (result) options_.on_served(runtime_.get_time() - start_time);
  co_return result;
}

Task<> ChunkReader::report_progress(const PeerIdentity& peer) {
  return server_.report_queue_progress(peer, [this] { return get_stall_time(); });
}

// An idle disk does not explain the wait of a read.
MonotonicTime ChunkReader::get_stall_time() const {
  if (disk_monitor_.get_pending_size() == 0) return peers_.get_stall_time();
  return std::max(disk_monitor_.get_stall_time(), peers_.get_stall_time());
}

Task<Result<ChunkSlice>> ChunkReader::read_slice(ChunkRange range) {
  ChunkSlice slice = QFS_CO_TRY(co_await find_slice(range));
  read_bytes_ += range.size;
  options_.on_read(range);
  co_return slice;
}

Task<Result<ChunkSlice>> ChunkReader::find_slice(ChunkRange range) {
  QFS_CO_TRY(chunk::check_range(range));
  if (is_partial_read_cheaper(range) && !memory_cache_.find_chunk(range.chunk)) {
    HedgedRead<ChunkSlice> read(runtime_, tasks_);
    co_await read.try_source(
        disk_monitor_.run_request(range.size + chunk::kBlockSize, local_source_.read_slice(range)),
        disk_monitor_.get_hedge_delay(options_.minimum_hedge_delay));
    if (read.has_failed() && should_fetch_slice(range.chunk)) {
      // Only the best source is tried, since the load below has the hedges and the repairs.
      const Duration delay = options_.minimum_hedge_delay;
      if (const auto peers = peers_.rank_peers(options_.get_sources(), delay); !peers.empty()) {
        co_await read.try_source(fetch_slice(peers[0], range), peers[0]->get_hedge_delay(delay),
                                 peers[0]);
      }
    }
    if (read.has_succeeded()) {
      ++read_count_;
      co_return co_await read.take_result();
    }
  }
  const Buffer encoded =
      QFS_CO_TRY(co_await read_chunk({.chunk = range.chunk, .may_forward = true}));
  co_return chunk::slice_chunk(encoded, range);
}

bool ChunkReader::should_fetch_slice(const ChunkReference& chunk) {
  if (!options_.sources_may_forward ||
      loads_.contains(make_load_key({.chunk = chunk, .may_forward = true}))) {
    return false;
  }
  if (slice_fetch_counts_.size() >= kMaxCountedChunkCount) slice_fetch_counts_.clear();
  uint8_t& count = slice_fetch_counts_[chunk.id];
  if (count == kMaxSliceFetchesPerChunk) return false;
  ++count;
  return true;
}

Task<Result<ChunkSlice>> ChunkReader::fetch_slice(std::shared_ptr<ChunkPeer> peer,
                                                  ChunkRange range) {
  const uint64_t size = range.size + chunk::kBlockSize;
  const auto permit = co_await small_fetch_budget_.acquire(size);
  ChunkSlice slice = QFS_CO_TRY(co_await peer->send_request(ReadChunkRequest{range}, size));
  fetched_bytes_ += slice.header.size() + slice.blocks.size();
  QFS_CO_TRY(chunk::verify_slice(slice, range));
  co_return slice;
}

Task<Result<Buffer>> ChunkReader::handle_fetch(FetchChunkRequest request) {
  Buffer encoded = QFS_CO_TRY(co_await read_chunk(request));
  options_.on_read({request.chunk, 0, request.chunk.logical_size});
  co_return encoded;
}

void ChunkReader::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("chunk_reads_total", read_count_);
  metrics.emplace_back("chunk_read_bytes_total", read_bytes_);
  metrics.emplace_back("chunk_memory_hits_total", memory_hit_count_);
  metrics.emplace_back("chunk_damaged_reads_total", damaged_count_);
  metrics.emplace_back("chunk_fetched_bytes_total", fetched_bytes_);
  metrics.emplace_back("chunk_memory_cache_bytes", memory_cache_.get_size());
}

ChunkReader::LoadKey ChunkReader::make_load_key(const FetchChunkRequest& request) {
  const ChunkReference& chunk = request.chunk;
  return {chunk.id, chunk.stored_size, chunk.logical_size, chunk.checksum, request.may_forward};
}

Task<Result<Buffer>> ChunkReader::read_chunk(FetchChunkRequest request) {
  ++read_count_;
  if (auto encoded = memory_cache_.find_chunk(request.chunk)) {
    ++memory_hit_count_;
    co_return std::move(*encoded);
  }
  QFS_CO_TRY(chunk::check_range({request.chunk, 0, request.chunk.logical_size}));
  const auto [position, is_new] = loads_.try_emplace(make_load_key(request));
  if (is_new) {
    position->second = std::make_shared<Load>();
    tasks_.spawn(run_load(request, position->second));
  }
  const std::shared_ptr<Load> load = position->second;
  while (!load->result) co_await load->finished.wait();
  co_return *load->result;
}

Task<> ChunkReader::run_load(FetchChunkRequest request, std::shared_ptr<Load> load) {
  const ChunkReference& chunk = request.chunk;
  Result<Buffer> result =
      co_await (request.may_forward ? read_any_copy(chunk) : read_local_copy(chunk));
  if (result) {
    memory_cache_.insert_chunk(chunk, *result);
  } else {
    // The original message may hold the chunk's checksum, which is what entitles one to read it.
    result = make_error(result.error().code, "no readable copy of chunk: {} error={}",
                        chunk::format_chunk_id(chunk.id), to_string(result.error().code));
  }
  loads_.erase(make_load_key(request));
  load->result = std::move(result);
  load->finished.notify_all();
}

Task<Result<Buffer>> ChunkReader::read_any_copy(ChunkReference chunk) {
  const uint64_t charged_size = std::max<uint64_t>(chunk.stored_size, kMinLoadSize);
  std::optional<Semaphore::Permit> permit(co_await local_budget_.acquire(charged_size));
  const Duration minimum_delay = options_.minimum_hedge_delay;
  HedgedRead<Buffer> read(runtime_, tasks_);
  co_await read.try_source(read_local_copy(chunk), disk_monitor_.get_hedge_delay(minimum_delay));
  if (read.has_succeeded()) co_return co_await read.take_result();
  if (read.has_failed()) {
    permit.reset();
    Semaphore& budget =
        charged_size <= kMaxSmallFetchSize ? small_fetch_budget_ : large_fetch_budget_;
    permit.emplace(co_await budget.acquire(charged_size));
  }
  const MonotonicTime start_time = runtime_.get_time();
  for (const auto& peer : peers_.rank_peers(options_.get_sources(), minimum_delay)) {
    Duration delay = peer->get_hedge_delay(minimum_delay);
    // Many caches share their sources, so each further hedge must wait longer.
    if (options_.sources_may_forward) {
      delay = std::max(
          delay, minimum_delay + std::min(runtime_.get_time() - start_time, kMaxHedgeBackoff));
    }
    co_await read.try_source(read.limit_hedge(fetch_copy(peer, chunk), peer, chunk.stored_size),
                             delay, peer);
  }
  // A client finds out that a chunk has moved only by not_found, so that must not take a timeout.
  const bool may_be_freed =
      !read.has_succeeded() && (options_.sources_may_forward ||
                                co_await options_.get_local_state(chunk.id) == LocalState::freed);
  if (!co_await read.wait_for_result(
          [&] { return may_be_freed && read.is_denied_by_majority(); })) {
    co_return ErrorCode::not_found;
  }
  Result<Buffer> copy = co_await read.take_result();
  if (!copy && read.has_found_damage()) {
    if (Result<Buffer> merged = co_await options_.merge_copies(chunk)) copy = std::move(merged);
  }
  Buffer encoded = QFS_CO_TRY(std::move(copy));
  options_.on_fetch({chunk, encoded});
  co_return encoded;
}

Task<Result<Buffer>> ChunkReader::read_local_copy(ChunkReference chunk) {
  auto result =
      co_await disk_monitor_.run_request(chunk.stored_size, local_source_.read_chunk(chunk));
  if (result || result.has_error(ErrorCode::overloaded)) co_return result;
  if (!result.has_error(ErrorCode::not_found)) {
    const LocalState state = co_await options_.get_local_state(chunk.id);
    if (state == LocalState::freed) co_return ErrorCode::not_found;
    if (state == LocalState::incomplete) co_return result;
    // The last part may have been written since the first read.
    result = co_await local_source_.read_chunk(chunk);
    if (result) co_return result;
    ++damaged_count_;
    QFS_LOG(warning, "cannot read chunk: {} error={}", chunk::format_chunk_id(chunk.id),
            result.error());
  }
  options_.on_local_failure(chunk.id);
  co_return result;
}

Task<Result<Buffer>> ChunkReader::fetch_copy(std::shared_ptr<ChunkPeer> peer,
                                             ChunkReference chunk) {
  const Buffer encoded = QFS_CO_TRY(co_await peer->send_request(
      FetchChunkRequest{chunk, options_.sources_may_forward}, chunk.stored_size));
  fetched_bytes_ += encoded.size();
  QFS_CO_TRY(co_await chunk::process_bytes(runtime_, encoded.size(), [encoded, chunk] {
    return chunk::verify_chunk(encoded.view(), chunk);
  }));
  co_return encoded;
}

}  // namespace quorumfs::replication
