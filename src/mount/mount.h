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
  // Lets the kernel cache leased subdirectory entries, as it always does on a lagging mount, which
  // saves an upcall for each path component. Off, because a pause of the daemon can extend an entry
  // beyond its lease and so break P2 and P3. Turn it on for deep trees whose directories are not
  // renamed or removed by other hosts. See journal/mount-kernel-caching.md.
  bool caches_directories = false;
  // Acknowledges small writes from memory, so that many share one commit. Off, because P1, P3 and
  // P5 then hold only from fsync or close. Turn it on for scratch trees that are written in tiny
  // pieces. See journal/mount-writeback.md.
  bool buffers_writes = false;
};

// Connects `client`, mounts the filesystem, calls `on_ready` once it is usable, and serves it until
// it is unmounted or SIGINT or SIGTERM arrives. Then unmounts it and closes the client's session.
Task<Status> serve_mount(EventLoop& loop, client::Client& client, MountOptions options,
                         absl::AnyInvocable<void()> on_ready);

}  // namespace quorumfs::mount
