// The records of leases. A lease is void once its session has ended or has left its lease epoch;
// its records are then removed by follow-up work or by the first mutation that meets them.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// Of one inode and scope in one command. Later attempts of the mutation reach the others.
constexpr size_t kMaxRecalledLeaseCount = 512;

struct Lease {
  InodeId inode{};
  LeaseScope scope = LeaseScope::none;
  SessionId session{};
  uint64_t epoch = 0;

  Key get_key() const { return Key(KeySpace::lease, inode, scope, session, epoch); }
  Key get_index_key() const { return make_key(session, SessionPart::lease, epoch, inode); }
  Key get_recall_key() const { return make_key(session, SessionPart::recall, epoch, inode); }
};

// Returns the lease that `session` holds on `inode`, with the scope `none` if it holds none.
Lease read_lease(Transaction& transaction, InodeId inode, SessionId session);

// `confirmed_txid` is stored only for LeaseScope::contents.
void add_lease(Transaction& transaction, const Lease& lease, Txid confirmed_txid);
void remove_lease(Transaction& transaction, const Lease& lease);

// Ends the recall of a contents lease, whose holder has confirmed `txid`.
void confirm_lease(Transaction& transaction, const Lease& lease, Txid txid);

// Returns whether a lease of exactly `scope` on `inode` may be in force for another session than
// `author`. It recalls nothing, but removes the void leases that it meets.
bool has_other_holders(Transaction& transaction, SessionId author, InodeId inode, LeaseScope scope);

// Recalls those leases, except contents leases that have confirmed `change_txid`. Returns whether
// `author` has to wait.
bool recall_other_holders(Transaction& transaction, SessionId author, InodeId inode,
                          LeaseScope scope, Txid change_txid = 0);

// Removes a bounded number of the void leases of `session`. Returns whether none is left.
bool remove_void_leases(Transaction& transaction, SessionId session);

}  // namespace quorumfs::fs
