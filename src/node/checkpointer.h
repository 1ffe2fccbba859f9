#pragma once

#include "btree/tree.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::node {

// Checkpoints a tree that has changed every `interval`, when the tree needs it, and on request. The
// embedded chunks of a checkpoint are durable before it is.
class Checkpointer {
 public:
  // Reports the txid of each durable checkpoint to `chunks`, and to `on_checkpoint` if that is set.
  Checkpointer(Runtime& runtime, btree::Tree& tree, replication::ChunkReplica& chunks,
               Duration interval, std::function<void(Txid)> on_checkpoint = {});

  void request_checkpoint();

  // Returns once a checkpoint that started after this call is durable.
  Task<> wait_for_checkpoint();

 private:
  Task<> run_checkpoints();
  Task<> forward_tree_requests();
  Task<Status> write_checkpoint();

  Runtime& runtime_;
  btree::Tree& tree_;
  replication::ChunkReplica& chunks_;
  const Duration interval_;
  const std::function<void(Txid)> on_checkpoint_;
  uint64_t request_count_ = 0;
  uint64_t served_request_count_ = 0;
  Notifier checkpoint_requested_;
  Notifier checkpoint_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
