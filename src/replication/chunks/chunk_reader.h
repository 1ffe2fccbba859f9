#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/semaphore.h"
#include "chunk/chunk_source.h"
#include "chunk/memory_cache.h"
#include "protocol/small_chunk_messages.h"
#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {

// Reads chunks from memory, the local disk or other nodes, and serves ReadChunkRequest,
// ReadSmallChunksRequest and FetchChunkRequest.
//
// Concurrent reads of a chunk share one load. A request that returns through a cycle of caches
// therefore joins the load that sent it instead of circulating, and hedging then leaves the cycle.
// A cache fetches only slices for the first few small reads of a chunk, which also ends a cycle.
class ChunkReader {
 public:
  // Only a held chunk can be damaged. Released space looks like damage if a neighbor keeps the
  // block with the chunk's header, and so does a chunk of which only the first parts have arrived.
  enum class LocalState : uint8_t { freed, incomplete, held };

  struct Options {
    GetChunkSources get_sources;
    uint64_t memory_cache_size = 0;
    Duration minimum_hedge_delay{};
    bool sources_may_forward = false;
    std::function<Task<LocalState>(ChunkId)> get_local_state = [](ChunkId) -> Task<LocalState> {
      co_return LocalState::held;
    };
    // Called if the sources have only damaged copies. The result is verified.
    std::function<Task<Result<Buffer>>(ChunkReference)> merge_copies =
        [](ChunkReference) -> Task<Result<Buffer>> { co_return ErrorCode::corruption; };
    std::function<void(ChunkId)> on_local_failure = [](ChunkId) {};
    std::function<void(const chunk::EncodedChunk&)> on_fetch = [](const chunk::EncodedChunk&) {};
    std::function<void(const ChunkRange&)> on_read = [](const ChunkRange&) {};
    std::function<void(Duration latency)> on_served = [](Duration) {};
  };

  ChunkReader(ChunkEnvironment environment, chunk::ChunkSource& local_source, Options options);

  // See ChunkService::read_slice.
  Task<Result<ChunkSlice>> read_slice(ChunkRange range);

  Task<> report_progress(const PeerIdentity& peer);

  // Returns the encoded and verified chunk.
  Task<Result<Buffer>> read_chunk(FetchChunkRequest request);

  chunk::MemoryCache& get_memory_cache() { return memory_cache_; }
  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  // Holds every field of the request, so that an invalid reference cannot fail a valid one.
  using LoadKey = std::tuple<ChunkId, uint32_t, uint32_t, Checksum, bool>;

  struct Load {
    std::optional<Result<Buffer>> result;
    Notifier finished;
  };

  struct Batch;

  Task<Result<std::vector<Buffer>>> read_small_chunks(ReadSmallChunksRequest request);
  Task<> read_run(std::shared_ptr<Batch> batch, size_t begin, size_t end);
  Task<> read_batch_member(std::shared_ptr<Batch> batch, size_t index);

  template <typename T>
  Task<T> serve_request(const PeerIdentity& peer, Task<T> read);
  MonotonicTime get_stall_time() const;
  static LoadKey make_load_key(const FetchChunkRequest& request);
  Task<Result<ChunkSlice>> find_slice(ChunkRange range);
  bool should_fetch_slice(const ChunkReference& chunk);
  Task<Result<ChunkSlice>> fetch_slice(std::shared_ptr<ChunkPeer> peer, ChunkRange range);
  Task<Result<Buffer>> handle_fetch(FetchChunkRequest request);
  Task<> run_load(FetchChunkRequest request, std::shared_ptr<Load> load);
  Task<Result<Buffer>> read_any_copy(ChunkReference chunk);
  Task<Result<Buffer>> read_local_copy(ChunkReference chunk);
  Task<Result<Buffer>> fetch_copy(std::shared_ptr<ChunkPeer> peer, ChunkReference chunk);

  Runtime& runtime_;
  RpcServer& server_;
  chunk::ChunkSource& local_source_;
  const Options options_;
  chunk::MemoryCache memory_cache_;
  RequestMonitor disk_monitor_;
  ChunkPeers peers_;
  // Separate budgets keep local reads from waiting for fetches, and small fetches for large ones.
  Semaphore local_budget_;
  Semaphore large_fetch_budget_;
  Semaphore small_fetch_budget_;
  absl::flat_hash_map<ChunkId, uint8_t> slice_fetch_counts_;
  absl::flat_hash_map<LoadKey, std::shared_ptr<Load>> loads_;
  uint64_t read_count_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t memory_hit_count_ = 0;
  uint64_t damaged_count_ = 0;
  uint64_t fetched_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
