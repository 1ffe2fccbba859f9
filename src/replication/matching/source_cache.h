#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {

// The chunks that writes are being compared with. Each is decoded and proven once for all the
// writes that follow each other closely, and that work can start ahead of them.
class SourceCache {
 public:
  struct Source {
    ChunkReference chunk;
    MonotonicTime expiry_time;
    std::optional<Result<Buffer>> bytes;
    std::optional<Result<uint64_t>> proven_epoch;  // See MasterChunkReplica::prove_chunk.
    bool is_reading = false;
    bool is_proving = false;
    Notifier state_changed;
  };

  SourceCache(Runtime& runtime, MasterChunkReplica& chunks);

  // Each starts the work that sets one field of the result, unless that has been started.
  std::shared_ptr<Source> request_bytes(const ChunkReference& chunk);
  std::shared_ptr<Source> request_proof(const ChunkReference& chunk);

 private:
  std::shared_ptr<Source> get_source(const ChunkReference& chunk);
  void remove_oldest_source();
  Task<> remove_expired_sources();
  Task<> read_source(std::shared_ptr<Source> source);
  Task<Result<Buffer>> read_chunk(ChunkReference chunk);
  Task<> prove_source(std::shared_ptr<Source> source);

  Runtime& runtime_;
  MasterChunkReplica& chunks_;
  absl::btree_map<std::pair<ChunkId, Checksum>, std::shared_ptr<Source>> sources_;
  std::deque<std::shared_ptr<Source>> expiry_order_;
  uint64_t size_ = 0;
  Notifier source_added_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
