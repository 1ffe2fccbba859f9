#pragma once

#include "replication/chunks/chunk_inventory.h"
#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"

namespace quorumfs::replication {

// Masters only. The master reads its own copy, and answers like a StoreChunkRequest if that is
// intact and durable.
struct VerifyChunkRequest {
  static constexpr MessageType kType{75};
  using Response = StoreChunkResponse;

  fs::ChunkRecord record;
};

// Proves that an old chunk is as safe as one that has just been stored. That a majority once
// acknowledged it is not enough, since disks may have been replaced or damaged. Sends and serves
// VerifyChunkRequest.
class ChunkProver {
 public:
  struct Parts {
    ChunkTableReader& table;
    chunk::ChunkStore& store;
    const ChunkInventory& inventory;
    std::function<void(ChunkId)> on_local_failure;
  };

  ChunkProver(ChunkEnvironment environment, NodeId self, Parts parts,
              MasterChunkCallbacks callbacks);

  // See MasterChunkReplica::prove_chunk.
  Task<Result<uint64_t>> prove_chunk(ChunkReference chunk);

 private:
  struct Voter {
    std::shared_ptr<ChunkPeer> peer;  // Null for this master.
    uint64_t incarnation = 0;
  };

  struct Poll {
    VerifyChunkRequest request;
    MonotonicTime deadline;
    size_t pending_count = 0;
    size_t proof_count = 0;
    Notifier answered;
  };

  std::vector<Voter> rank_voters();
  Task<> ask_voter(Voter voter, std::shared_ptr<Poll> poll);
  Task<Result<StoreChunkResponse>> verify_local_copy(fs::ChunkRecord record);

  Runtime& runtime_;
  const NodeId self_;
  const Parts parts_;
  const MasterChunkCallbacks callbacks_;
  ChunkPeers peers_;
  RequestMonitor disk_monitor_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
