// The second process of each mount. It raises the fence when the daemon's lease is about to lapse,
// and replaces a daemon that has died. It never waits for the mount or for the cluster.
#pragma once

#include "base/result.h"

namespace quorumfs::mount {

// The supervisor's argv[0], and its name in ps. It does not contain the daemon's name, so that a
// signal sent by name reaches only the daemon.
constexpr const char* kSupervisorName = "qfs-supervisor";

// Runs in a process that a SupervisorLink has started. Returns once the mount has ended.
Status run_supervisor();

}  // namespace quorumfs::mount
