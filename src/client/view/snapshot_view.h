#pragma once

#include "client/view/view.h"

namespace quorumfs::client {

// The cache of one snapshot. Its records never change, so it needs no watch or lease. It only stops
// answering unless a node has recently confirmed that the snapshot still exists.
// See journal/host-data-cache.md.
class SnapshotView final : public TreeView {
 public:
  // Queries go through `live_view`. `capacity` is in bytes.
  SnapshotView(Runtime& runtime, View& live_view, Txid txid, uint64_t capacity)
      : runtime_(runtime), live_view_(live_view), txid_(txid), cache_(capacity, [](InodeId) {}) {}

  Txid get_txid() const { return txid_; }

  InodeCache& get_cache() override { return cache_; }
  bool is_caching() const override { return true; }
  bool is_current() const override { return true; }
  bool is_held_by_readers() const override { return false; }

  Txid get_minimum_txid() const override { return txid_; }
  bool has_reached(Txid /*txid*/) const override { return true; }
  Task<Status> wait_for_txid(Txid /*txid*/) override { co_return {}; }

  Task<Result<QueryResponse>> send_query(QueryRequest request, Destination destination) override;
  Task<Result<QueryResponse>> fetch_answer(QueryRequest request, Destination destination) override {
    return send_query(std::move(request), destination);
  }

  const Attributes* find_version(InodeId inode, Txid minimum_txid) override;
  bool is_watched(InodeId inode) override { return cache_.peek_inode(inode) != nullptr; }
  bool is_watch_pending(InodeId /*inode*/) override { return false; }
  Task<> wait_for_watch(InodeId /*inode*/) override { co_return; }

 private:
  Task<> confirm_snapshot();

  Runtime& runtime_;
  View& live_view_;
  const Txid txid_;
  InodeCache cache_;
  MonotonicTime valid_until_;
  MonotonicTime next_confirmation_time_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
