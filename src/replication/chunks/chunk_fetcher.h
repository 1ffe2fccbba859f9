#pragma once

#include "chunk/chunk_store.h"
#include "chunk/memory_cache.h"
#include "replication/chunks/chunk_inventory.h"
#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"
#include "replication/chunks/chunk_service.h"
#include "replication/chunks/chunk_table_reader.h"
#include "replication/chunks/fetch_window.h"

namespace quorumfs::replication {

std::vector<ChunkReference> list_references(std::span<const fs::ChunkRecord> records);
uint64_t sum_stored_sizes(std::span<const fs::ChunkRecord> records);

// Moves batches of chunks between full copies. Sends and serves FetchChunkBatchRequest and
// InspectChunksRequest.
class ChunkFetcher {
 public:
  struct Callbacks {
    // Returns the nodes to ask, in order and with every other master, or nullopt while the masters
    // are unknown.
    std::function<std::optional<std::vector<NodeDescriptor>>()> list_sources;
    std::function<void(ChunkId)> on_local_failure;  // While serving.
  };

  ChunkFetcher(ChunkEnvironment environment, ChunkTableReader& table, chunk::ChunkStore& store,
               const ChunkInventory& inventory, chunk::MemoryCache& memory_cache,
               Callbacks callbacks);

  // Returns what one source has of `records`: at least one unverified copy, and an empty Buffer for
  // each of the others. Fails with not_found only if every other master answered that it has none,
  // or the masters that answered know all of them to be freed or lost.
  Task<Result<std::vector<Buffer>>> fetch_chunks(std::span<const fs::ChunkRecord> records);

  Task<std::vector<NodeDescriptor>> wait_for_sources();

  FetchWindow& get_window() { return window_; }
  uint64_t get_fetched_bytes() const { return fetched_bytes_; }

 private:
  struct Fetch {
    FetchChunkBatchRequest request;
    InspectChunksRequest inspection;
    absl::btree_set<ChunkId> obsolete_ids;
    absl::btree_map<ChunkId, std::vector<Buffer>> damaged_copies;
    uint64_t size = 0;
    size_t denying_master_count = 0;
    size_t failure_count = 0;
  };

  Task<Result<std::vector<Buffer>>> ask_source(std::shared_ptr<ChunkPeer> peer,
                                               std::shared_ptr<Fetch> fetch);
  Task<Result<std::vector<Buffer>>> inspect_source(ChunkPeer& peer, Fetch& fetch);
  Task<Result<std::vector<ChunkInspection>>> serve_inspection(InspectChunksRequest request);
  Task<Result<std::vector<Buffer>>> serve_batch(FetchChunkBatchRequest request);
  Task<Result<std::vector<Buffer>>> read_batch(const std::vector<ChunkReference>& chunks);

  Runtime& runtime_;
  ChunkTableReader& table_;
  chunk::ChunkStore& store_;
  const ChunkInventory& inventory_;
  chunk::MemoryCache& memory_cache_;
  const Callbacks callbacks_;
  ChunkPeers peers_;
  RequestMonitor disk_monitor_;
  FetchWindow window_;
  uint64_t pending_size_ = 0;
  uint64_t fetched_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
