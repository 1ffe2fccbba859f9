#pragma once

#include "base/task_scope.h"
#include "fs/operations/chunk_compaction.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {

// Copies the used ranges of sparse chunks and proposes fs::CompactChunk for them. A master owns one
// while it is the sequencer. Its queue is in the tree and apply checks each command, so it may stop
// at any time, and two may run at once.
class ChunkCompactor {
 public:
  // Need not succeed: a chunk that stays sparse is copied again.
  using ProposeFunction = std::function<void(fs::CommandBody)>;

  ChunkCompactor(Runtime& runtime, btree::Tree& tree, MasterChunkReplica& chunks,
                 ProposeFunction propose);

  // Call it for each transaction, after the tree has applied it.
  void observe_changes(const btree::ChangeSet& changes, const fs::Volume& volume);

 private:
  Task<> run_rounds();
  Task<Status> run_round(Txid max_txid);
  Task<Result<fs::CompactionPage>> read_page(std::string begin_key, Txid max_txid);
  Task<Status> copy_chunk(fs::CompactionPlan plan);

  Runtime& runtime_;
  btree::Tree& tree_;
  MasterChunkReplica& chunks_;
  const ProposeFunction propose_;
  bool may_have_work_ = true;
  std::optional<uint64_t> refused_growth_;  // See fs::CompactionPage.
  Notifier work_added_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
