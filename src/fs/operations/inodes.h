// Changes of inodes and their names that keep entries, back-references, link counts, times, totals
// and quotas consistent. They check no permission, and note each NotedChange for check_leases. Each
// stores the inode that it is given and reads the parent directory anew, so the caller's copy of a
// parent must not be stored later.
#pragma once

#include "fs/operations/transaction.h"
#include "fs/schema/path_resolution.h"

namespace quorumfs::fs {

// Returns an inode without links, not yet stored. A file is numbered next to its siblings, unless
// it has a `reserved_inode`.
Result<Inode> allocate_inode(Transaction& transaction, InodeId parent, uint32_t mode,
                             InodeId reserved_inode = {});

Status create_root_directory(Transaction& transaction);

Status add_link(Transaction& transaction, const ResolvedName& name, Inode& inode);

// Removing the last link makes `inode` an orphan.
Status remove_link(Transaction& transaction, const ResolvedName& name, Inode& inode);

// The halves of a rename. detach_link removes the entry, and attach_link completes the move.
Result<Link> detach_link(Transaction& transaction, const ResolvedName& name);
Status attach_link(Transaction& transaction, const ResolvedName& name, Inode& inode,
                   const Link& old_link);

// Sets the change time and stores `inode`, which differs from `previous` in anything but links.
Status update_inode(Transaction& transaction, const Inode& previous, Inode& inode);

}  // namespace quorumfs::fs
