#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/notifier.h"
#include "protocol/operations.h"

namespace quorumfs::client {

// The files that a session has open, and what its heartbeats have yet to report of them.
//
// A file that is unlinked at txid U is kept until every session has reported a watermark above U.
// An open that found the file linked saw a tree before U, and the watermark stays at or below that
// tree until the open is reported. So an open needs no transaction, and one that is closed before
// the next heartbeat is never reported.
class OpenSet {
 public:
  // Holds the watermark back while an open is in flight at a master.
  class PendingOpen : public AutoUnlinkHook {
   public:
    explicit PendingOpen(OpenSet& open_set) : minimum_txid_(open_set.committed_txid_) {
      open_set.pending_opens_.push_back(*this);
    }

   private:
    friend class OpenSet;
    Txid minimum_txid_;
  };

  void add_reference(InodeId inode);
  void remove_reference(InodeId inode);

  // Records the txid of a heartbeat, which every open that starts later will see.
  void set_committed_txid(Txid txid) { committed_txid_ = txid; }

  // Returns the next heartbeat. The caller must deliver it before it takes another.
  operation::RenewSession take_heartbeat();

  // Returns true if the changes do not fit in one heartbeat.
  bool has_backlog() const;

 private:
  absl::flat_hash_map<InodeId, uint32_t> reference_counts_;
  absl::btree_set<InodeId> opened_inodes_;
  absl::btree_set<InodeId> closed_inodes_;
  AutoUnlinkList<PendingOpen> pending_opens_;  // Oldest first.
  Txid committed_txid_ = 0;
  Txid watermark_ = 0;
};

}  // namespace quorumfs::client
