// Changes of a regular file's bytes. Each updates `file`, and the caller stores it.
#pragma once

#include "fs/operations/operations.h"
#include "fs/schema/extents.h"

namespace quorumfs::fs {

// Returns the number of bytes written. Fails with `retry` if a StoredChunk or MatchedData is no
// longer acceptable.
Result<uint64_t> write_data(Transaction& transaction, Inode& file, uint64_t offset,
                            const MutationData& data);

// Writes the bytes of `extent` at `offset`, sharing its chunk if it has one.
Status write_extent(Transaction& transaction, Inode& file, uint64_t offset, const Extent& extent);

Status resize_file(Transaction& transaction, Inode& file, uint64_t size);

// Fails with file_too_large if the range ends after kMaxFileSize.
Status check_file_range(uint64_t offset, uint64_t size);

// Applies the side effects of a write: another modification time, and the loss of privileges.
// It has replaced the bytes from `begin` up to `end`.
void mark_modified(const OperationContext& context, Inode& file, uint64_t begin, uint64_t end);

}  // namespace quorumfs::fs
