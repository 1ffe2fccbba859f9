#pragma once

#include "node/disk_reserve.h"
#include "node/history_tracker.h"
#include "node/node.h"
#include "node/tree_query_executor.h"
#include "replication/resync/page_repairer.h"
#include "replication/resync/resync.h"
#include "replication/resync/tree_service.h"

namespace quorumfs::node {

// What masters and slaves share: it keeps a tree, its chunks and its feed at the same transaction,
// and checkpoints, resyncs and scrubs them.
class FullCopy {
 public:
  // Everything in it outlives the FullCopy.
  struct Parts {
    const NodeDescriptor& self;
    RpcServer& server;
    btree::Tree& tree;
    replication::ChunkReplica& chunks;
    replication::ChangeFeed& feed;
    fs::PathCache* path_cache = nullptr;  // Only a master has one.
  };

  struct Callbacks {
    // The role must stop serving and call run_resync.
    std::function<void()> request_resync;
    std::function<std::vector<NodeDescriptor>()> list_nodes;  // Those that may repair a page.
    std::function<void(Txid)> on_checkpoint;                  // Optional.
  };

  FullCopy(Environment environment, Parts parts, Duration checkpoint_interval, Callbacks callbacks);

  // Applies the next transaction, and returns without suspending once it is visible. The caller
  // then publishes it to the feed.
  Task<Status> apply_transaction(const btree::ChangeSet& changes,
                                 std::span<const fs::EmbeddedChunk> embedded_chunks);

  // Repairs the tree, and brings it to the state of `sources`. With `may_keep_state`, a tree at or
  // after `minimum_txid` that can apply transactions needs no source. The result is durable after
  // wait_for_checkpoint.
  Task<Status> run_resync(std::vector<NodeDescriptor> sources, Txid minimum_txid,
                          bool may_keep_state = false);
  Task<> wait_for_checkpoint() { return checkpointer_.wait_for_checkpoint(); }

  // Reports that the next transaction cannot be applied because of `corruption`. The role must then
  // call run_resync.
  void report_apply_failure();

  // Reads every page of the tree that was found at start, once, and reports any damage. A copy of a
  // running node can pair a superblock with pages that were reused later, and nothing else shows
  // it.
  Task<> verify_opened_tree();

  // Attempts the repair of the damaged pages. Returns true if neither that nor a resync can help.
  Task<bool> is_page_repair_postponed();

  // Verifies and repairs all pages and chunks, and checks the invariants of the filesystem.
  Task<Status> run_scrub(ScrubProgress& progress);

  DiskReserve& get_reserve() { return reserve_; }
  QueryExecutor& get_executor() { return executor_; }
  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct ApplyFailure {
    Txid txid = 0;
    uint64_t page_failure_count = 0;

    bool operator==(const ApplyFailure&) const = default;
  };

  std::vector<NodeDescriptor> list_repair_sources() const;
  Task<Status> wait_for_page_repairs();
  void record_measurement();
  void record_resync();
  void record_checkpoint(Txid txid);
  Task<Status> scrub_pages(ScrubProgress& progress);
  Task<Status> scrub_records(ScrubProgress& progress);

  Runtime& runtime_;
  const Parts parts_;
  const Callbacks callbacks_;
  HistoryTracker history_;
  replication::Resync resync_;
  replication::PinService pins_;
  replication::TreeService tree_service_;
  TreeQueryExecutor executor_;
  Checkpointer checkpointer_;
  DiskReserve reserve_;
  std::optional<ApplyFailure> apply_failure_;
  bool has_malformed_records_ = false;
  bool is_resyncing_ = false;
  bool is_opened_tree_verified_ = parts_.tree.get_txid() == 0;
  Semaphore verification_mutex_{1};
  replication::PageRepairer page_repairer_;
};

}  // namespace quorumfs::node
