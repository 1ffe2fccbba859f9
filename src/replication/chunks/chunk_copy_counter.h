#pragma once

#include "replication/chunks/chunk_fetcher.h"
#include "replication/chunks/chunk_inventory.h"

namespace quorumfs::replication {

// Estimates on how many sources each chunk is, so that backfill can start with the least replicated
// ones. No copy is verified, so only an order may depend on a count. Serves ProbeChunksRequest.
class ChunkCopyCounter {
 public:
  using Records = std::vector<fs::ChunkRecord>;
  using RecordsByCopyCount = absl::btree_map<size_t, Records>;

  ChunkCopyCounter(ChunkEnvironment environment, chunk::ChunkStore& store,
                   const ChunkInventory& inventory, ChunkFetcher& fetcher);

  // Keeps the order of `records` within each group. A source that fails counts as empty.
  Task<RecordsByCopyCount> group_by_copy_count(std::span<const fs::ChunkRecord> records);

 private:
  Task<> add_copies(NodeDescriptor source, std::span<const fs::ChunkRecord> records,
                    std::span<size_t> copy_counts);
  Task<Result<ProbeChunksRequest::Response>> serve_probe(ProbeChunksRequest request);

  Runtime& runtime_;
  chunk::ChunkStore& store_;
  const ChunkInventory& inventory_;
  ChunkFetcher& fetcher_;
  ChunkPeers peers_;
  absl::btree_map<NodeId, MonotonicTime> retry_times_;  // Of the sources that timed out.
  RequestMonitor disk_monitor_;
};

}  // namespace quorumfs::replication
