#pragma once

#include "client/routing/router.h"
#include "client/view/inode_cache.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {

class StableView;

// A state of the tree and its cache, as CachedTree and FileReader use it. View, which follows the
// live tree, documents each function. SnapshotView stays at one snapshot.
class TreeView {
 public:
  virtual ~TreeView() = default;

  virtual InodeCache& get_cache() = 0;
  virtual bool is_caching() const = 0;
  virtual bool waits_for_barriers() const { return false; }
  virtual bool is_current() const = 0;
  virtual bool is_held_by_readers() const = 0;

  virtual Txid get_minimum_txid() const = 0;
  virtual bool has_reached(Txid txid) const = 0;
  virtual Task<Status> wait_for_txid(Txid txid) = 0;

  virtual Task<Result<QueryResponse>> send_query(QueryRequest request,
                                                 Destination destination = Destination::reader) = 0;
  virtual Task<Result<QueryResponse>> fetch_answer(
      QueryRequest request, Destination destination = Destination::reader) = 0;

  virtual const Attributes* find_version(InodeId inode, Txid minimum_txid) = 0;
  virtual bool is_strict_with_windows() const { return false; }
  virtual StableView* get_stable_view() { return nullptr; }
  virtual bool shows_stable_view() const { return false; }
  virtual bool is_watched(InodeId inode) = 0;
  virtual bool is_watch_pending(InodeId inode) = 0;
  virtual Task<> wait_for_watch(InodeId inode) = 0;
};

}  // namespace quorumfs::client
