#include "chunk/disk_cache.h"
#include "protocol/client_messages.h"
#include "replication/chunks/chunk_reader.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {
namespace {

// Upstream may have to fetch the chunk itself, and each hedge costs a master another transfer.
constexpr Duration kMinHedgeDelay = 100ms;

constexpr Duration kMaxSpaceWait = 10s;

class CacheChunkService final : public ChunkService {
 public:
  CacheChunkService(ChunkEnvironment environment, ChunkOptions options, uint64_t disk_cache_size)
      : options_(std::move(options)),
        disk_cache_(environment.runtime, environment.disk, disk_cache_size),
        reader_(environment, disk_cache_,
                {.get_sources = [this] { return list_sources(); },
                 .memory_cache_size = options_.memory_cache_size,
                 .minimum_hedge_delay = kMinHedgeDelay,
                 .sources_may_forward = true,
                 .on_fetch =
                     [this](const chunk::EncodedChunk& fetched) {
                       disk_cache_.insert_chunk(fetched.chunk, fetched.encoded);
                     },
                 .on_read = [this](const ChunkRange& range) { disk_cache_.record_read(range); }}) {
    environment.server.add_request_handler<WarmChunkRequest>(
        kAllCredentials, [this](const PeerIdentity&, WarmChunkRequest request) {
          return warm_chunk(request.chunk);
        });
  }

  Task<Status> open_cache() { return disk_cache_.open_cache(); }

  Task<Result<ChunkSlice>> read_slice(ChunkRange range) override {
    return reader_.read_slice(range);
  }

  Task<> report_read_progress(const PeerIdentity& client) override {
    return reader_.report_progress(client);
  }

  void append_metrics(std::vector<Metric>& metrics) const override {
    reader_.append_metrics(metrics);
    metrics.emplace_back("chunk_disk_cache_bytes", disk_cache_.get_size());
    metrics.emplace_back("chunk_disk_cache_missing_bytes", disk_cache_.get_missing_space());
  }

  Task<> scrub_chunks(ScrubProgress& progress) override {
    const chunk::DiskCache::ScrubTotals totals = co_await disk_cache_.scrub_chunks();
    progress.chunk_count += totals.chunk_count;
    progress.chunk_bytes += totals.size;
    progress.repaired_count += totals.damaged_count;
  }

  Task<Result<CachePlacement>> warm_chunk(ChunkReference chunk) override {
    disk_cache_.suspend_protection();
    // This verifies a stored copy, but inserts nothing after a memory hit or if the disk is behind.
    const Buffer encoded =
        QFS_CO_TRY(co_await reader_.read_chunk({.chunk = chunk, .may_forward = true}));
    QFS_CO_TRY(co_await disk_cache_.wait_for_space(kMaxSpaceWait));
    if (const auto segment = disk_cache_.find_segment(chunk.id);
        !segment || disk_cache_.is_near_eviction(*segment)) {
      disk_cache_.insert_chunk(chunk, encoded);
    }
    QFS_CO_TRY(co_await disk_cache_.wait_until_written(chunk, kMaxSpaceWait));
    // The response must reflect the eviction that the insertion causes.
    QFS_CO_TRY(co_await disk_cache_.wait_for_space(kMaxSpaceWait));
    if (const std::optional<SegmentId> segment = disk_cache_.find_segment(chunk.id)) {
      co_return CachePlacement{*segment, disk_cache_.get_first_retained_segment()};
    }
    co_return make_error(ErrorCode::no_space,
                         "a chunk was evicted at once, so cache_size is too small: stored_size={}",
                         chunk.stored_size);
  }

 private:
  std::vector<NodeDescriptor> list_sources() const {
    std::vector<NodeDescriptor> sources = options_.get_sources();
    std::erase_if(sources, [&](const NodeDescriptor& node) { return node.id == options_.self; });
    return sources;
  }

  const ChunkOptions options_;
  chunk::DiskCache disk_cache_;
  ChunkReader reader_;
};

}  // namespace

Task<Result<std::unique_ptr<ChunkService>>> open_cache_chunks(ChunkEnvironment environment,
                                                              ChunkOptions options,
                                                              uint64_t disk_cache_size) {
  auto service =
      std::make_unique<CacheChunkService>(environment, std::move(options), disk_cache_size);
  QFS_CO_TRY(co_await service->open_cache());
  co_return std::move(service);
}

}  // namespace quorumfs::replication
