#pragma once

#include "chunk/chunk_store.h"
#include "chunk/memory_cache.h"
#include "fs/schema/chunk_table.h"
#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {

// Makes chunks durable in the local store: verifies the copy that is there, or else fetches one.
// Backfill, repair and scrub all use it. Serves FetchChunkBatchRequest.
class ChunkRestorer {
 public:
  // Background work leaves most of the disk and the network to clients while they are active.
  enum class Priority : uint8_t { foreground, background };

  struct Outcome {
    uint64_t fetched_count = 0;
    std::vector<fs::ChunkRecord> unavailable;  // No source returned a good copy.
  };

  struct Callbacks {
    GetChunkSources get_sources;
    std::function<uint64_t()> get_client_request_count;
    std::function<Task<Status>(std::vector<chunk::EncodedChunk>)> write_chunks;
  };

  ChunkRestorer(ChunkEnvironment environment, chunk::ChunkStore& store,
                chunk::MemoryCache& memory_cache, Callbacks callbacks);

  // `records` are sorted by ID.
  Task<Outcome> restore_chunks(std::span<const fs::ChunkRecord> records, Priority priority);

  uint64_t get_fetched_bytes() const { return fetched_bytes_; }

 private:
  using Records = std::vector<fs::ChunkRecord>;

  Task<> restore_batches(std::span<const fs::ChunkRecord>& records, Priority priority,
                         Outcome& outcome);
  Task<Records> find_missing_chunks(std::span<const fs::ChunkRecord> records);
  Task<Result<Records>> fetch_chunks(const Records& records);
  Task<Result<std::vector<Buffer>>> serve_batch(FetchChunkBatchRequest request);
  Task<Result<std::vector<Buffer>>> read_batch(const std::vector<ChunkReference>& chunks);

  Runtime& runtime_;
  chunk::ChunkStore& store_;
  chunk::MemoryCache& memory_cache_;
  const Callbacks callbacks_;
  ChunkPeers peers_;
  RequestMonitor disk_monitor_;
  uint64_t fetched_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
