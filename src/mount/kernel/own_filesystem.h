// For the threads of a daemon that make calls on its own filesystem.
#pragma once

#include "base/result.h"
#include "io/file_descriptor.h"

namespace quorumfs::mount {

// Leaves the calling thread with one descriptor, a clone of `device`, and returns it. A thread that
// waits for a page or a reply cannot be killed. If it held the daemon's descriptors, the supervisor
// would not notice the daemon's death, and without a supervisor that request would never end.
int isolate_descriptors(int device);

// Returns the root of a new detached mount of the connection's superblock. It needs CAP_SYS_ADMIN.
Result<FileDescriptor> open_detached_root(int device);

}  // namespace quorumfs::mount
