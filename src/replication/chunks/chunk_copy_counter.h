#pragma once

#include "chunk/chunk_store.h"
#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {

// Estimates on how many sources each chunk is, so that backfill can start with the least replicated
// ones. No copy is verified, so only an order may depend on a count. Serves ProbeChunksRequest.
class ChunkCopyCounter {
 public:
  using Records = std::vector<fs::ChunkRecord>;
  using RecordsByCopyCount = absl::btree_map<size_t, Records>;

  // Returns true if this node has the chunk, or false if only its disk can tell.
  using IsKnownPresent = std::function<bool(const fs::ChunkRecord&)>;

  ChunkCopyCounter(ChunkEnvironment environment, chunk::ChunkStore& store,
                   GetChunkSources get_sources, IsKnownPresent is_known_present);

  // Keeps the order of `records` within each group. A source that fails counts as empty.
  Task<RecordsByCopyCount> group_by_copy_count(std::span<const fs::ChunkRecord> records);

 private:
  Task<> add_copies(NodeDescriptor source, std::span<const fs::ChunkRecord> records,
                    std::span<size_t> copy_counts);
  Task<Result<ProbeChunksRequest::Response>> serve_probe(ProbeChunksRequest request);

  Runtime& runtime_;
  chunk::ChunkStore& store_;
  const GetChunkSources get_sources_;
  const IsKnownPresent is_known_present_;
  ChunkPeers peers_;
  absl::btree_map<NodeId, MonotonicTime> retry_times_;  // Of the sources that timed out.
  RequestMonitor disk_monitor_;
};

}  // namespace quorumfs::replication
