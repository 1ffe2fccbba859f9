// Changes of extent records that keep chunk references and usage consistent. Those that take a
// `file` update it, and the caller stores it.
#pragma once

#include "fs/operations/transaction.h"
#include "fs/schema/extents.h"

namespace quorumfs::fs {

// Replaces the contents of the extent's range, and extends the file to its end. The extent absorbs
// a neighbor that continues it in the same chunk. Fails like punch_range.
Status insert_extent(Transaction& transaction, Inode& file, Extent extent);

// Makes [begin, end) a hole. Fails with `retry` if too many punches of the file are pending, or if
// an extent in the range still overlaps hidden records.
Status punch_range(Transaction& transaction, Inode& file, uint64_t begin, uint64_t end);

// Gives up the chunk reference or the inline bytes of an extent whose record is being erased.
void release_extent(Transaction& transaction, InodeId inode, const Extent& extent);

// One step of JobKind::punch_extents. Returns whether the job is finished.
bool continue_punches(Transaction& transaction, InodeId inode);

}  // namespace quorumfs::fs
