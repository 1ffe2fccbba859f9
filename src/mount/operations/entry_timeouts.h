// How requests obtain and end the kernel timeouts that CachedEntries tracks.
#pragma once

#include <span>

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Returns the timeout for the reply to a lookup of `name` that found the live `directory`. Nothing
// may suspend the request afterwards.
Duration choose_entry_timeout(Request& request, const char* name, const Node& directory);

// Ends the timeouts of `names`, which the request is about to rename or remove, and whose parents
// must be suspended. It may fail with stale_inode, which makes the kernel repeat the system call.
Task<Status> expire_entries(Request& request, std::span<const CachedEntries::Name> names);

}  // namespace quorumfs::mount
