#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Tells from the feed when an inode's attributes were last written. A recent watch then needs no
// read of the tree, which on a cache may be a request to another node. Each transaction is indexed
// once for all subscribers, and only if one asks.
class ChangeHistory {
 public:
  explicit ChangeHistory(const replication::ChangeFeed& feed) : feed_(feed) {}

  // Covers the transactions after `txid`, or as many of the newest as the feed and the limit allow.
  // Call it after each suspension, before the other functions.
  void cover_since(Txid txid);

  // Returns true if `inode` is certain to have had no write after `txid`.
  bool is_unchanged_since(InodeId inode, Txid txid) const;

  // Returns the last transaction that wrote the attributes of `inode`, or null if that is unknown.
  const btree::ChangeSet* find_last_change(InodeId inode) const;

  // Returns the inodes that were written after `txid`, or nullopt if that is beyond the same
  // limits. It needs no cover_since.
  std::optional<std::vector<InodeId>> list_changed_inodes(Txid txid) const;

 private:
  static constexpr size_t kMaxRecordCount = 1 << 17;  // That one call may scan.

  const replication::ChangeFeed& feed_;
  absl::flat_hash_map<InodeId, Txid> last_txids_;  // Of the transactions in (begin, end].
  Txid begin_txid_ = 0;
  Txid end_txid_ = 0;
};

}  // namespace quorumfs::node
