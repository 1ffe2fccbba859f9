#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <memory>

#include "base/notifier.h"
#include "protocol/operations.h"

namespace quorumfs::client {

// The files that a client has open, and what its heartbeats have yet to report of them. It outlasts
// sessions.
//
// A file that is unlinked at txid U is kept until every session has reported a watermark of at
// least U. An open that found the file linked saw a tree before U, and the watermark stays at or
// below that tree until the open is reported. So an open needs no transaction, and one that is
// closed before the next heartbeat is never reported.
class OpenSet {
 public:
  // A view that lags by more than this no longer keeps deleted files. It moves at the next open.
  static constexpr Duration kMaxViewLag = 30s;

  // Holds the watermark back while an open is in progress, which must see get_minimum_txid().
  class PendingOpen : public AutoUnlinkHook {
   public:
    explicit PendingOpen(OpenSet& open_set) : minimum_txid_(open_set.next_watermark_) {
      open_set.pending_opens_.push_back(*this);
    }

    Txid get_minimum_txid() const { return minimum_txid_; }

   private:
    Txid minimum_txid_;
  };

  // Keeps a file in the set, for one handle.
  class Reference : public AutoUnlinkHook {
   public:
    Reference(std::shared_ptr<OpenSet> open_set, InodeId inode);
    Reference(const Reference&) = delete;
    ~Reference();

    InodeId get_inode() const { return inode_; }

    std::optional<uint64_t> flock_owner;  // Set once the handle has requested such a lock.
    bool is_fenced = false;               // It relied on a lock of a session that has ended.

   private:
    const std::shared_ptr<OpenSet> open_set_;
    const InodeId inode_;
  };

  bool is_empty() const { return references_.empty(); }

  // Returns null unless `inode` is open.
  AutoUnlinkList<Reference>* find_references(InodeId inode);

  // Starts to report all files to a session that was opened at `txid`, its first watermark.
  void begin_session(Txid txid, MonotonicTime now);

  // Records the txid of a heartbeat, which every strict open that starts later will see.
  void record_heartbeat(Txid txid, MonotonicTime now);

  // Returns the next heartbeat, whose watermark does not pass `view_txid`, up to kMaxViewLag. The
  // caller must deliver it before it takes another.
  operation::RenewSession take_heartbeat(Txid view_txid);

  // Returns true if the changes do not fit in one heartbeat.
  bool has_backlog() const;

 private:
  absl::node_hash_map<InodeId, AutoUnlinkList<Reference>> references_;
  absl::btree_set<InodeId> opened_inodes_;
  absl::btree_set<InodeId> closed_inodes_;
  AutoUnlinkList<PendingOpen> pending_opens_;  // Oldest first.
  Txid committed_txid_ = 0;
  Txid watermark_ = 0;
  Txid next_watermark_ = 0;  // No pending open that starts now holds the watermark below this.

  // The txids of two heartbeats, about kMaxViewLag / 2 apart.
  Txid overdue_txid_ = 0;
  Txid sampled_txid_ = 0;
  MonotonicTime sample_time_;
};

}  // namespace quorumfs::client
