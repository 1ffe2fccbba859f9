// No lease covers the names or attributes of a directory that other mounts keep changing. The
// kernel asks for both before each change in it, mostly with the directory's lock held. These
// functions answer without a query where /proc proves that the call cannot show the difference. Any
// other call gets a query. See journal/shared-directories.md.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// For a GETATTR. Returns attributes of which only the permissions and the size are current, if the
// kernel needs no more. It also serves the renamed files in such a directory.
Task<std::optional<Attributes>> find_checked_permissions(Request& request);

// For a LOOKUP that the caches cannot answer. Returns true if it may report the name as absent,
// because an exclusive CREATE of it follows, which the masters decide.
Task<bool> precedes_exclusive_create(Request& request);

}  // namespace quorumfs::mount
