#include "replication/chunks/chunk_fetcher.h"

#include <absl/cleanup/cleanup.h>

#include "chunk/chunk_codec.h"
#include "replication/chunks/hedged_read.h"

namespace quorumfs::replication {
namespace {

constexpr uint64_t kMaxServingSize = 128 * kMiB;
constexpr Duration kSourcePollInterval = 50ms;

// A node denies having an unreadable chunk only after this time, since denials make a chunk lost.
constexpr Duration kTransientErrorDuration = 10s;

// A timeout discards the response and can reset the connection, so it comes long after the hedge.
constexpr int kTimeoutFactor = 4;

bool is_master(const NodeDescriptor& node) { return node.role == NodeRole::master; }

// With equal shares, the slowest link would set the rate of all. Only a source of the same role
// as the first may replace it, so that fallbacks stay last.
void prefer_least_busy_peer(std::vector<std::shared_ptr<ChunkPeer>>& peers) {
  if (peers.empty()) return;
  const NodeRole role = peers.front()->get_node().role;
  const auto best = std::ranges::min_element(peers, {}, [role](const auto& peer) {
    const bool is_usable =
        peer->get_node().role == role && peer->get_hedge_delay(FetchWindow::kMinHedgeDelay) > 0s;
    return is_usable ? peer->get_monitor().get_pending_size() : UINT64_MAX;
  });
  std::rotate(peers.begin(), best, best + 1);
}

// Returns the stored size of `chunks`.
Result<uint64_t> check_batch(std::span<const ChunkReference> chunks) {
  uint64_t size = 0;
  for (const ChunkReference& chunk : chunks) {
    QFS_TRY(chunk::check_range({chunk, 0, chunk.logical_size}));
    size += chunk.stored_size;
  }
  if (chunks.size() <= kMaxFetchChunkCount && size <= kMaxFetchSize) return size;
  return make_error(ErrorCode::invalid_argument, "batch is too large: chunk_count={} size={}",
                    chunks.size(), size);
}

}  // namespace

std::vector<ChunkReference> list_references(std::span<const fs::ChunkRecord> records) {
  std::vector<ChunkReference> chunks;
  chunks.reserve(records.size());
  for (const fs::ChunkRecord& record : records) chunks.push_back(record.chunk);
  return chunks;
}

uint64_t sum_stored_sizes(std::span<const fs::ChunkRecord> records) {
  uint64_t size = 0;
  for (const fs::ChunkRecord& record : records) size += record.chunk.stored_size;
  return size;
}

ChunkFetcher::ChunkFetcher(ChunkEnvironment environment, ChunkTableReader& table,
                           chunk::ChunkStore& store, const ChunkInventory& inventory,
                           chunk::MemoryCache& memory_cache, Callbacks callbacks)
    : runtime_(environment.runtime),
      table_(table),
      store_(store),
      inventory_(inventory),
      memory_cache_(memory_cache),
      callbacks_(std::move(callbacks)),
      peers_(runtime_, environment.network),
      disk_monitor_(runtime_, kMaxServingSize) {
  environment.server.add_data_handler<FetchChunkBatchRequest>(
      kNodeRoles, [this](const PeerIdentity&, FetchChunkBatchRequest request) {
        return serve_batch(std::move(request));
      });
  environment.server.add_data_handler<InspectChunksRequest>(
      kNodeRoles, [this](const PeerIdentity&, InspectChunksRequest request) {
        const uint64_t size = std::min<uint64_t>(sum_stored_sizes(request.records), kMaxFetchSize);
        return disk_monitor_.run_request(size, serve_inspection(std::move(request)));
      });
}

Task<Result<std::vector<Buffer>>> ChunkFetcher::fetch_chunks(
    std::span<const fs::ChunkRecord> records) {
  const std::vector<NodeDescriptor> sources = co_await wait_for_sources();
  const auto fetch = std::make_shared<Fetch>();
  fetch->request = {list_references(records),
                    std::ranges::max(records, {}, &fs::ChunkRecord::birth_txid).birth_txid};
  fetch->inspection.records.assign(records.begin(), records.end());
  fetch->size = sum_stored_sizes(records);
  pending_size_ += fetch->size;
  const absl::Cleanup finish_fetch = [&] { pending_size_ -= fetch->size; };

  HedgedRead<std::vector<Buffer>> read(runtime_, tasks_);
  auto peers = peers_.rank_peers(sources, FetchWindow::kMinHedgeDelay);
  prefer_least_busy_peer(peers);
  for (const auto& peer : peers) {
    const size_t failure_count = fetch->failure_count;
    co_await read.try_source(ask_source(peer, fetch), window_.get_hedge_delay(pending_size_), peer);
    if (read.has_succeeded()) break;
    if (fetch->failure_count == failure_count) window_.record_late_response();
  }
  const auto is_obsolete = [&] { return fetch->obsolete_ids.size() == records.size(); };
  if (!co_await read.wait_for_result(is_obsolete)) co_return ErrorCode::not_found;
  if (auto copies = co_await read.take_result()) co_return copies;
  const bool is_denied_by_all =
      std::cmp_equal(fetch->denying_master_count, std::ranges::count_if(sources, is_master));
  co_return is_denied_by_all || is_obsolete() ? ErrorCode::not_found : ErrorCode::unavailable;
}

Task<std::vector<NodeDescriptor>> ChunkFetcher::wait_for_sources() {
  while (true) {
    if (auto sources = callbacks_.list_sources()) co_return std::move(*sources);
    co_await runtime_.sleep_for(kSourcePollInterval);
  }
}

Task<Result<std::vector<Buffer>>> ChunkFetcher::ask_source(std::shared_ptr<ChunkPeer> peer,
                                                           std::shared_ptr<Fetch> fetch) {
  const MonotonicTime start_time = runtime_.get_time();
  const uint64_t pending_size = pending_size_;
  const Duration timeout =
      std::max(ChunkPeer::kCallTimeout, kTimeoutFactor * window_.get_hedge_delay(pending_size));
  auto copies = co_await peer->send_request(fetch->request, fetch->size, timeout);
  if (copies && copies->size() == fetch->request.chunks.size()) {
    uint64_t size = 0;
    for (const Buffer& copy : *copies) size += copy.size();
    fetched_bytes_ += size;
    if (size == fetch->size)
      window_.record_response(pending_size, runtime_.get_time() - start_time);
    if (size > 0) co_return copies;
    if (auto merged_copies = co_await inspect_source(*peer, *fetch)) co_return merged_copies;
    if (is_master(peer->get_node())) ++fetch->denying_master_count;
  }
  ++fetch->failure_count;
  co_return ErrorCode::unavailable;
}

// Records what `peer` knows about chunks that it has denied. Succeeds if its damaged copies
// complete those seen earlier.
Task<Result<std::vector<Buffer>>> ChunkFetcher::inspect_source(ChunkPeer& peer, Fetch& fetch) {
  const std::vector<ChunkReference>& chunks = fetch.request.chunks;
  const auto inspections = QFS_CO_TRY(co_await peer.send_request(fetch.inspection, fetch.size));
  if (inspections.size() != chunks.size()) co_return ErrorCode::unavailable;
  std::vector<Buffer> copies(chunks.size());
  for (size_t index = 0; index < chunks.size(); ++index) {
    const ChunkReference& chunk = chunks[index];
    const auto& [is_obsolete, damaged_copy] = inspections[index];
    if (is_obsolete && is_master(peer.get_node())) fetch.obsolete_ids.insert(chunk.id);
    if (damaged_copy.empty()) continue;
    if (!fetch.damaged_copies.contains(chunk.id)) {
      Buffer local_copy = co_await store_.read_damaged_copy(chunk);
      fetch.damaged_copies[chunk.id].push_back(std::move(local_copy));
    }
    std::vector<Buffer>& damaged_copies = fetch.damaged_copies[chunk.id];
    damaged_copies.push_back(damaged_copy);
    copies[index] = chunk::merge_damaged_copies(damaged_copies, chunk).value_or(Buffer());
  }
  if (std::ranges::all_of(copies, &Buffer::empty)) co_return ErrorCode::not_found;
  co_return copies;
}

Task<Result<std::vector<ChunkInspection>>> ChunkFetcher::serve_inspection(
    InspectChunksRequest request) {
  QFS_CO_TRY(check_batch(list_references(request.records)));
  const Txid txid = table_.observe_txid();
  std::vector<ChunkInspection> inspections;
  for (const fs::ChunkRecord& record : request.records) {
    ChunkInspection& inspection = inspections.emplace_back();
    const auto listed = QFS_CO_TRY(co_await table_.find_chunks({&record.chunk.id, 1}));
    if (listed.empty()) {
      inspection.is_obsolete = txid >= record.birth_txid;
    } else if (listed.front().chunk == record.chunk) {
      inspection.is_obsolete = inventory_.is_lost(record.chunk.id);
      inspection.damaged_copy = co_await store_.read_damaged_copy(record.chunk);
    }
  }
  co_return inspections;
}

Task<Result<std::vector<Buffer>>> ChunkFetcher::serve_batch(FetchChunkBatchRequest request) {
  const uint64_t size = QFS_CO_TRY(check_batch(request.chunks));
  const Txid txid = table_.observe_txid();
  auto copies = QFS_CO_TRY(co_await disk_monitor_.run_request(size, read_batch(request.chunks)));
  if (txid < request.birth_txid && std::ranges::all_of(copies, &Buffer::empty)) {
    co_return make_error(ErrorCode::unavailable, "the node is behind: txid={} birth_txid={}", txid,
                         request.birth_txid);
  }
  co_return copies;
}

Task<Result<std::vector<Buffer>>> ChunkFetcher::read_batch(
    const std::vector<ChunkReference>& chunks) {
  std::vector<Buffer> copies;
  std::vector<ChunkReference> uncached_chunks;
  for (const ChunkReference& chunk : chunks) {
    copies.push_back(memory_cache_.find_chunk(chunk).value_or(Buffer()));
    if (copies.back().empty()) uncached_chunks.push_back(chunk);
  }
  const auto disk_copies = co_await store_.read_chunks(uncached_chunks);
  auto disk_copy = disk_copies.begin();
  bool may_recover = false;
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (!copies[index].empty()) continue;
    may_recover |= disk_copy->has_error(ErrorCode::io_error) &&
                   inventory_.get_unavailable_duration(chunks[index].id) < kTransientErrorDuration;
    copies[index] = (disk_copy++)->value_or(Buffer());
    if (copies[index].empty()) callbacks_.on_local_failure(chunks[index].id);
  }
  if (may_recover && std::ranges::all_of(copies, &Buffer::empty)) {
    co_return make_error(ErrorCode::unavailable, "the disk fails to read the chunks");
  }
  co_return copies;
}

}  // namespace quorumfs::replication
