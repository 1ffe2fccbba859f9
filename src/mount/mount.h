#pragma once

#include <string>
#include <vector>

#include "client/client.h"
#include "io/event_loop.h"

namespace quorumfs::mount {

struct MountOptions {
  std::string mount_point;
  std::string source_name = "quorumfs";  // The first column of /proc/mounts.
  std::string snapshot_name;             // Mounts this snapshot instead of the live tree.
  // Passed to libfuse, such as "ro", "noexec" and "allow_other". A mount by root always has
  // allow_other, because the servers check each caller's permissions.
  std::vector<std::string> fuse_options;
};

// Connects `client`, mounts the filesystem, calls `on_ready` once it is usable, and serves it until
// it is unmounted or SIGINT or SIGTERM arrives. Then unmounts it and closes the client's session.
Task<Status> serve_mount(EventLoop& loop, client::Client& client, MountOptions options,
                         absl::AnyInvocable<void()> on_ready);

}  // namespace quorumfs::mount
