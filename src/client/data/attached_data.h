#pragma once

#include <optional>

#include "base/result.h"
#include "protocol/queries.h"

namespace quorumfs::client {

// Fails with corruption unless `extents` are valid, sorted, and begin in [offset, end_offset).
Status check_extents(const std::vector<FileExtent>& extents, uint64_t offset, uint64_t end_offset);

// Returns the verified bytes of `file`, or nullopt unless the node has attached all of them.
std::optional<BufferChain> take_whole_contents(FetchedInode& file);

}  // namespace quorumfs::client
