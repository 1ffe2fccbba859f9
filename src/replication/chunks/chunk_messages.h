// The requests that move chunks between nodes. All use bulk connections.
#pragma once

#include <vector>

#include "fs/schema/chunk_table.h"
#include "protocol/message_type.h"

namespace quorumfs::replication {

struct StoreChunkResponse {
  uint64_t incarnation = 0;  // Of the master that now holds the chunk durably.
};

// Masters only. A stale master fails with `unavailable`.
struct StoreChunkRequest {
  static constexpr MessageType kType{60};
  using Response = StoreChunkResponse;

  ChunkReference chunk;
  Buffer encoded;  // Or its first part: see chunk/arriving_chunk.h.
};

// Returns a whole encoded chunk.
struct FetchChunkRequest {
  static constexpr MessageType kType{61};
  using Response = Buffer;

  ChunkReference chunk;
  bool may_forward = false;  // Whether a node without a good copy asks its own sources.
};

constexpr size_t kMaxFetchChunkCount = 1024;
constexpr size_t kMaxFetchSize = 4 * kMiB;

// Masters and slaves only. Returns each encoded chunk, or an empty Buffer if the node has no good
// copy of it.
struct FetchChunkBatchRequest {
  static constexpr MessageType kType{62};
  using Response = std::vector<Buffer>;

  std::vector<ChunkReference> chunks;
  // The highest. A node that has none and is behind it fails with `unavailable`, since the chunks
  // may be in log entries that it has yet to apply.
  Txid birth_txid = 0;
};

// What a node knows about a chunk of which it has no good copy.
struct ChunkInspection {
  bool is_obsolete = false;  // A committed transaction has freed it, or every master has denied it.
  Buffer damaged_copy;       // See ChunkStore::read_damaged_copy.
};

// Masters and slaves only. It has the limits of FetchChunkBatchRequest, and follows one that
// returned no copy.
struct InspectChunksRequest {
  static constexpr MessageType kType{68};
  using Response = std::vector<ChunkInspection>;

  std::vector<fs::ChunkRecord> records;
};

constexpr size_t kMaxProbeChunkCount = 512;

// Masters and slaves only. Returns 1 for each chunk that the node appears to have, and otherwise 0.
struct ProbeChunksRequest {
  static constexpr MessageType kType{63};
  using Response = std::vector<uint8_t>;

  std::vector<fs::ChunkRecord> records;
};

// Masters only. Returns a txid up to which the master holds every chunk that is not lost.
struct GetProvenTxidRequest {
  static constexpr MessageType kType{66};
  using Response = Txid;
};

// The requests of clients that a node has served, and the sum of their latencies.
struct LatencyTotals {
  uint64_t request_count = 0;
  Duration latency{};
};

// Masters and slaves only. Returns the totals since the node started. From wire version 4 on.
struct GetClientLatencyRequest {
  static constexpr MessageType kType{74};
  using Response = LatencyTotals;
};

}  // namespace quorumfs::replication
