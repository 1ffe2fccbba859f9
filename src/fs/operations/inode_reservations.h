// Inode numbers that a session learns before it creates the files. See operation::Create.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// Returns the first of kReservedInodeCount unused numbers, or zero before semantics version 2. A
// session keeps only its latest reservations.
InodeId reserve_inodes(Transaction& transaction, SessionId session);

// Returns true, once, if `session` has reserved `inode`.
bool claim_reserved_inode(Transaction& transaction, SessionId session, InodeId inode);

}  // namespace quorumfs::fs
