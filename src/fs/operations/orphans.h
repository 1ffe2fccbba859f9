// A file that loses its last link stays as an orphan, because an open may still be in flight. It is
// reclaimed once every session's watermark has passed it and no session has it open.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

void add_orphan(Transaction& transaction, const Inode& inode);

// Keeps an open orphan in its ConfinedTree after its last directory has been reclaimed.
void save_former_ancestors(Transaction& transaction, const Inode& orphan);

// Stores the new `inode` as an orphan that `session` has open.
void add_unnamed_file(Transaction& transaction, const Inode& inode, SessionId session);

// Undoes add_unnamed_file, before the first link. Fails with not_found for an orphan that `session`
// does not have open.
Status remove_unnamed_file(Transaction& transaction, const Inode& inode, SessionId session);

// Both are idempotent and accept an inode that does not exist. Unless it is zero, no open of the
// file by `session` precedes `min_open_txid`.
void add_opener(Transaction& transaction, InodeId inode, SessionId session, Txid min_open_txid = 0);
void remove_opener(Transaction& transaction, InodeId inode, SessionId session);

// Reclaims a bounded number of the orphans from transactions up to `watermark`.
Status reclaim_orphans(Transaction& transaction, Txid watermark);

// One step of JobKind::delete_records. Returns whether the job is finished.
bool continue_deleting_records(Transaction& transaction, InodeId inode);

}  // namespace quorumfs::fs
