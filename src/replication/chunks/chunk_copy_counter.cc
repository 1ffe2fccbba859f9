#include "replication/chunks/chunk_copy_counter.h"

#include "chunk/chunk_codec.h"

namespace quorumfs::replication {
namespace {

// A frozen source delays backfill by one timeout in each retry interval.
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kRetryInterval = 20s;

constexpr size_t kConcurrentReadCount = 16;
constexpr uint64_t kMaxServingSize = 16 * kMaxProbeChunkCount * kDiskBlockSize;

}  // namespace

ChunkCopyCounter::ChunkCopyCounter(ChunkEnvironment environment, chunk::ChunkStore& store,
                                   const ChunkInventory& inventory, ChunkFetcher& fetcher)
    : runtime_(environment.runtime),
      store_(store),
      inventory_(inventory),
      fetcher_(fetcher),
      peers_(runtime_, environment.network),
      disk_monitor_(runtime_, kMaxServingSize) {
  environment.server.add_request_handler<ProbeChunksRequest>(
      kNodeRoles, [this](const PeerIdentity&, ProbeChunksRequest request) {
        const uint64_t read_size = request.records.size() * kDiskBlockSize;
        return disk_monitor_.run_request(read_size, serve_probe(std::move(request)));
      });
}

Task<ChunkCopyCounter::RecordsByCopyCount> ChunkCopyCounter::group_by_copy_count(
    std::span<const fs::ChunkRecord> records) {
  std::vector<size_t> copy_counts(records.size());
  const std::vector<NodeDescriptor> sources = co_await fetcher_.wait_for_sources();
  TaskScope probes;
  for (const NodeDescriptor& source : sources) {
    probes.spawn(add_copies(source, records, copy_counts));
  }
  co_await probes.join_all();
  RecordsByCopyCount groups;
  for (size_t index = 0; index < records.size(); ++index) {
    groups[copy_counts[index]].push_back(records[index]);
  }
  co_return groups;
}

Task<> ChunkCopyCounter::add_copies(NodeDescriptor source, std::span<const fs::ChunkRecord> records,
                                    std::span<size_t> copy_counts) {
  if (runtime_.get_time() < retry_times_[source.id]) co_return;
  const std::shared_ptr<ChunkPeer> peer = peers_.get_peer(source);
  while (!records.empty()) {
    const size_t count = std::min(records.size(), kMaxProbeChunkCount);
    const ProbeChunksRequest request{{records.begin(), records.begin() + count}};
    const MonotonicTime deadline = runtime_.get_time() + kProbeTimeout;
    const auto presence = co_await peer->send_request(request, /*size=*/0, kProbeTimeout);
    if (runtime_.get_time() >= deadline) retry_times_[source.id] = deadline + kRetryInterval;
    if (!presence || presence->size() != count) co_return;
    for (size_t index = 0; index < count; ++index) {
      if ((*presence)[index] != 0) ++copy_counts[index];
    }
    records = records.subspan(count);
    copy_counts = copy_counts.subspan(count);
  }
}

Task<Result<ProbeChunksRequest::Response>> ChunkCopyCounter::serve_probe(
    ProbeChunksRequest request) {
  const Records& records = request.records;
  if (records.size() > kMaxProbeChunkCount) {
    co_return make_error(ErrorCode::invalid_argument, "probe is too large: chunk_count={}",
                         records.size());
  }
  for (const fs::ChunkRecord& record : records) {
    QFS_CO_TRY(chunk::check_range({record.chunk, 0, record.chunk.logical_size}));
  }
  ProbeChunksRequest::Response presence(records.size());
  const auto probe_chunks = [&](size_t first_index) -> Task<> {
    for (size_t index = first_index; index < records.size(); index += kConcurrentReadCount) {
      presence[index] =
          inventory_.is_held(records[index]) || co_await store_.has_header(records[index].chunk);
    }
  };
  TaskScope readers;
  for (size_t index = 0; index < kConcurrentReadCount; ++index) readers.spawn(probe_chunks(index));
  co_await readers.join_all();
  co_return presence;
}

}  // namespace quorumfs::replication
