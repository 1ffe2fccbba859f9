#pragma once

#include "replication/chunks/chunk_reclaimer.h"
#include "replication/resync/history_check.h"

namespace quorumfs::replication {

// Fails with `unavailable` unless the node is live, and has applied the same entries up to `txid`.
struct FindGarbageRequest {
  static constexpr MessageType kType{95};
  using Response = ChunkReclaimer::Garbage;

  SegmentId segment{};
  Txid txid = 0;
  HistoryId history_id;
};

// Frees space on a disk that is too full for a checkpoint, which ChunkReclaimer would wait for. It
// releases what the tree of another node no longer lists. Those deletions are committed, so this
// node will apply them too. Sends and serves FindGarbageRequest.
class RemoteReclaimer {
 public:
  RemoteReclaimer(ChunkEnvironment environment, btree::Tree& tree, chunk::ChunkStore& store,
                  ChunkReclaimer& reclaimer, GetChunkSources list_sources,
                  std::function<bool()> is_live);

  void set_disk_exhausted(bool is_exhausted) { is_disk_exhausted_ = is_exhausted; }

 private:
  Task<Result<ChunkReclaimer::Garbage>> find_garbage(FindGarbageRequest request);
  Task<std::vector<NodeDescriptor>> find_sources();
  Task<> release_periodically();
  Task<Status> release_garbage(NodeDescriptor source);

  const ChunkEnvironment environment_;
  btree::Tree& tree_;
  chunk::ChunkStore& store_;
  ChunkReclaimer& reclaimer_;
  const GetChunkSources list_sources_;
  const std::function<bool()> is_live_;
  bool is_disk_exhausted_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
