#pragma once

#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_peers.h"
#include "replication/chunks/chunk_service.h"
#include "replication/chunks/part_receiver.h"
#include "replication/chunks/segment_allocator.h"
#include "replication/chunks/store_window.h"

namespace quorumfs::replication {

// Sends the chunks that this master takes from clients to all masters. Serves
// StoreChunkRequest.
//
// While few chunks are in progress, one that arrives in parts is pipelined: the fastest majority
// gets each part at once, and the other masters get the chunk afterwards, so that they take no
// bandwidth from that majority. See journal/pipelined-writes.md.
class ChunkReplicator {
 public:
  // Returns once the chunk is durable on this master.
  using WriteChunk = std::function<Task<Status>(ChunkReference, chunk::ArrivingChunk&)>;

  ChunkReplicator(ChunkEnvironment environment, NodeId self, MasterChunkCallbacks callbacks,
                  WriteChunk write_chunk);

  // See MasterChunkReplica::store_chunk.
  Task<Result<fs::StoredChunk>> store_chunk(std::shared_ptr<chunk::ArrivingChunk> data,
                                            Duration timeout);

  // Returns the time from which no majority of the voters counts as storing chunks.
  MonotonicTime get_stall_time();

  PartReceiver& get_receiver() { return receiver_; }
  SegmentAllocator& get_allocator() { return allocator_; }

 private:
  enum class CopyState : uint8_t { absent, in_transit, durable };

  // A second connection to a peer, on which one small chunk at a time passes the backlog of
  // streams.
  struct PriorityChannel {
    PriorityChannel(Runtime& runtime, Network& network, const NodeDescriptor& node)
        : rpc(runtime, network, node, TrafficClass::control) {}

    RpcChannel rpc;
    bool is_busy = false;
  };

  struct Copy {
    static bool is_durable(const Copy& copy) { return copy.state == CopyState::durable; }
    RpcChannel& get_channel() const {
      return priority_channel ? priority_channel->rpc : peer->get_channel();
    }

    std::shared_ptr<ChunkPeer> peer;  // Null for this master.
    uint64_t incarnation = 0;
    bool is_voter = false;
    CopyState state = CopyState::absent;
    bool is_disk_full = false;  // It is not tried again.
    uint64_t close_count = 0;   // Of get_channel(), when the copy was sent.
    size_t failure_count = 0;
    MonotonicTime retry_time;
    std::shared_ptr<PriorityChannel> priority_channel;  // Set if the copy was sent on it.
  };

  // The sending of one chunk to the members of one epoch.
  struct Transfer {
    bool has_majority(bool (*predicate)(const Copy&)) const;

    ChunkReference chunk;
    std::shared_ptr<chunk::ArrivingChunk> data;
    std::vector<Copy> copies;
    uint64_t membership_epoch = 0;
    Notifier copy_finished;
  };

  std::shared_ptr<Transfer> create_transfer(const ChunkReference& chunk,
                                            std::shared_ptr<chunk::ArrivingChunk> data);
  Task<Result<fs::StoredChunk>> replicate_chunk(std::shared_ptr<Transfer> transfer,
                                                MonotonicTime start_time, Duration timeout);
  Task<Status> run_pipeline(const std::shared_ptr<Transfer>& transfer);
  const RequestMonitor& get_monitor(const Copy& copy) const;
  std::shared_ptr<PriorityChannel> acquire_priority_channel(const ChunkPeer& peer, uint64_t size);
  void start_copy(const std::shared_ptr<Transfer>& transfer, Copy& copy, bool sends_parts);
  Task<> send_copy(std::shared_ptr<Transfer> transfer, Copy& copy, bool sends_parts);
  Task<Result<StoreChunkResponse>> store_remote_copy(const Transfer& transfer, const Copy& copy,
                                                     bool sends_parts);
  Task<Result<StoreChunkResponse>> handle_store_request(const PeerIdentity& peer,
                                                        StoreChunkRequest request);
  Task<Result<StoreChunkResponse>> store_local_copy(ChunkReference chunk,
                                                    chunk::ArrivingChunk& data);

  Runtime& runtime_;
  Network& network_;
  RpcServer& server_;
  const NodeId self_;
  const MasterChunkCallbacks callbacks_;
  const WriteChunk write_chunk_;
  PartReceiver receiver_;
  ChunkPeers peers_;
  absl::btree_map<NodeId, std::shared_ptr<PriorityChannel>> priority_channels_;
  RequestMonitor disk_monitor_;
  StoreWindow window_;
  MonotonicTime progress_time_;  // When a majority last stored a chunk, or was seen storing others.
  size_t active_store_count_ = 0;
  SegmentAllocator allocator_{runtime_, callbacks_.propose_command};
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
