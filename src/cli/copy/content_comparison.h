#pragma once

#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

// Returns whether two regular files of equal size have the same bytes. `stored` is in the cluster.
// Its data is transferred only where an extent is a part of a chunk; whole chunks are compared by
// their checksums. A chunk that another version of LZ4 has compressed may count as different.
// Fails with file_too_large instead of transferring over `max_transfer_size` bytes.
Task<Result<bool>> have_equal_contents(client::Client& client, const TreeFile& stored,
                                       FileTree& other_tree, const TreeFile& other,
                                       uint64_t max_transfer_size = UINT64_MAX);

}  // namespace quorumfs::cli
