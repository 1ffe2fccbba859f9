// Keeps a file from getting a new name before the stores to its mappings are committed. See
// journal/bugs/incomplete-mapped-file.md.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Both commit the stores to a file, and the second also those below a directory. They fail with
// no_quorum if that stalls, or once with the error of a failed write-back.
Task<Status> commit_linked_stores(MountState& mount, InodeId file);
Task<Status> commit_renamed_stores(const Request& request, Location location);

}  // namespace quorumfs::mount
