#pragma once

#include "base/semaphore.h"
#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {

// Names the chunks that this master takes from clients and sends them to all masters. Serves
// StoreChunkRequest.
class ChunkReplicator {
 public:
  // Returns once the chunk is durable on this master.
  using WriteChunk = std::function<Task<Status>(ChunkReference, Buffer encoded)>;

  ChunkReplicator(ChunkEnvironment environment, NodeId self, MasterChunkCallbacks callbacks,
                  WriteChunk write_chunk);

  // See MasterChunkReplica::store_chunk.
  Task<Result<fs::StoredChunk>> store_chunk(Buffer encoded, MonotonicTime deadline);

  // Returns the segment that takes the next chunk, or zero if that chunk opens a new one.
  SegmentId get_open_segment() const { return open_segment_ ? open_segment_->id : SegmentId{}; }
  void close_segment() { open_segment_.reset(); }

 private:
  struct Segment {
    SegmentId id{};
    uint64_t size = 0;
    size_t active_store_count = 0;
    MonotonicTime last_use_time;
  };

  enum class CopyState : uint8_t { absent, in_transit, durable };

  struct Copy {
    std::shared_ptr<ChunkPeer> peer;  // Null for this master.
    uint64_t incarnation = 0;
    bool is_voter = false;
    CopyState state = CopyState::absent;
    size_t failure_count = 0;
    MonotonicTime retry_time;
  };

  // The sending of one chunk to the members of one epoch.
  struct Transfer {
    bool has_majority(bool (*predicate)(const Copy&)) const;

    StoreChunkRequest request;
    std::vector<Copy> copies;
    Notifier copy_finished;
  };

  std::shared_ptr<Segment> assign_id(ChunkReference& chunk);
  Task<> seal_segments();
  std::shared_ptr<Transfer> create_transfer(const StoreChunkRequest& request);
  Task<Result<fs::StoredChunk>> replicate_chunk(StoreChunkRequest request, MonotonicTime deadline);
  void send_absent_copies(const std::shared_ptr<Transfer>& transfer);
  Task<> send_copy(std::shared_ptr<Transfer> transfer, Copy& copy);
  Task<Result<StoreChunkResponse>> store_local_copy(StoreChunkRequest request);

  Runtime& runtime_;
  const NodeId self_;
  const MasterChunkCallbacks callbacks_;
  const WriteChunk write_chunk_;
  ChunkPeers peers_;
  RequestMonitor disk_monitor_;
  Semaphore store_budget_;
  std::shared_ptr<Segment> open_segment_;
  std::vector<std::shared_ptr<Segment>> unsealed_segments_;
  Notifier segment_opened_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
