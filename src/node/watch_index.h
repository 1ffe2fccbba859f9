#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <span>

#include "base/notifier.h"
#include "base/sharded_map.h"
#include "btree/record.h"
#include "io/peer_identity.h"
#include "protocol/subscription_messages.h"

namespace quorumfs::node {

// The inodes that one client watches, and their changes that it has not acknowledged.
class Subscriber {
 public:
  size_t get_watch_count() const { return inodes_.size(); }
  const absl::flat_hash_set<InodeId>& get_inodes() const { return inodes_; }
  size_t get_change_count() const { return changes_.size(); }

  // Omits the entries of the directories that the subscriber's credential may not list.
  std::vector<InodeChange> list_changes(const PeerIdentity& peer) const;

  // Forgets the changes up to `txid`.
  void acknowledge_changes(Txid txid);

  // Notified of each new change.
  Notifier& get_notifier() { return notifier_; }

 private:
  friend class WatchIndex;

  static constexpr size_t kMaxBucketCount = 8192;

  // What one transaction did to an inode.
  struct Delta {
    Txid txid = 0;
    std::optional<Attributes> attributes;
    InodeId parent{};
    std::vector<std::shared_ptr<const EntryRange>> buckets;
  };

  struct Bucket {
    Txid txid = 0;
    std::shared_ptr<const EntryRange> entries;
  };

  struct Change {
    Txid txid = 0;
    std::optional<Attributes> attributes;
    InodeId parent{};
    absl::btree_map<uint64_t, Bucket> buckets;  // By offset.
    Txid gap_txid = 0;                          // Buckets that changed up to here may be missing.
  };

  static Delta decode_delta(Txid txid, InodeId inode, std::span<const btree::RecordChange> records);
  void add_delta(InodeId inode, const Delta& delta);
  void remove_change(InodeId inode);

  absl::flat_hash_set<InodeId> inodes_;
  absl::btree_map<InodeId, Change> changes_;
  size_t bucket_count_ = 0;
  Notifier notifier_;
};

// Maps each watched inode to its subscribers. A transaction costs one lookup for each inode that it
// writes, and nothing for a subscriber whose inodes keep their attributes. It does no I/O.
class WatchIndex {
 public:
  size_t get_watch_count() const { return watch_count_; }
  std::span<Subscriber* const> list_subscribers(InodeId inode) const;

  // `attributes` are those at `txid`, the last transaction that was passed to apply_changes.
  void add_watch(Subscriber& subscriber, const Watch& watch, Txid txid,
                 const std::optional<Attributes>& attributes);
  // For a watch whose version is still current, by its client's word. Fails if that contradicts
  // another watch, so that no client can hide a change from another.
  bool try_add_current_watch(Subscriber& subscriber, const Watch& watch);
  void remove_watch(Subscriber& subscriber, InodeId inode);

  // Returns the attributes that `change_set` has written, or nullopt if it has deleted them.
  static std::optional<Attributes> get_attributes(InodeId inode,
                                                  const btree::ChangeSet& change_set);

  // After add_watch has found another version of `directory`, call it for each transaction since
  // the subscriber's version, in order. The change then lists the changed entries.
  static void replay_changes(Subscriber& subscriber, InodeId directory,
                             const btree::ChangeSet& change_set);

  // Removes any `max_count` watches. A subscriber must have none when it is destroyed.
  void remove_watches(Subscriber& subscriber, size_t max_count);

  void apply_changes(const btree::ChangeSet& change_set);

 private:
  struct WatchedInode {
    Checksum fingerprint = 0;
    absl::InlinedVector<Subscriber*, 2> subscribers;
  };

  void add_subscriber(Subscriber& subscriber, InodeId inode, WatchedInode& watched);

  ShardedMap<absl::flat_hash_map<InodeId, WatchedInode>> inodes_;
  size_t watch_count_ = 0;
};

}  // namespace quorumfs::node
