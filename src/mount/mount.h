#pragma once

#include <string>
#include <vector>

#include "client/client.h"
#include "io/event_loop.h"
#include "mount/kernel/mount_flags.h"

namespace quorumfs::mount {

struct MountOptions {
  std::string mount_point;
  std::string source_name = "quorumfs";  // The first column of /proc/mounts.
  std::string snapshot_name;             // Mounts this snapshot instead of the live tree.
  std::string subdirectory;  // The path in the volume of the mount's root, unless it is empty.
  // A mount by root always has allow_other, because the servers check each caller's permissions.
  MountFlags flags;
  bool is_hard = false;  // Calls wait for a quorum instead of failing after the client's timeout.
  // Retries until the cluster answers, instead of failing after the client's timeout.
  bool waits_for_cluster = false;
  // The supervisor runs it after the daemon's death. It must call resume_mount with these options.
  std::vector<std::string> restart_command;
  bool logs_to_stderr = false;  // Tells the supervisor to do the same.
  // Acknowledges small writes from memory, so that many share one commit. Off, because P1, P3 and
  // P5 then hold only from fsync or close. Turn it on for scratch trees that are written in tiny
  // pieces. See journal/mount-writeback.md.
  bool buffers_writes = false;
  // Creates and deletes trees without waiting for a commit of each change. It is off, because
  // those changes are then durable and visible elsewhere only after a barrier. Turn it on for
  // machines that publish builds by rename. See journal/writeback-metadata.md.
  bool stages_changes = false;
  // Looks up only the stored spelling in a case-insensitive directory. Samba ignores letter case by
  // itself, and refuses to change a spelling if the new one already resolves.
  bool has_exact_names = false;
  // Admits a strict mount without the fence, and callers that /proc does not show. P3 and P4 do not
  // hold for them.
  bool allows_weak_coherence = false;
};

// Connects to the cluster, mounts the filesystem and starts its supervisor. Calls `on_ready` with
// the txid of the root's attributes once the mount is usable, and serves it until it is unmounted
// or SIGINT or SIGTERM arrives. Then unmounts it and closes the client's session.
Task<Status> serve_mount(EventLoop& loop, Network& network, client::ClientOptions client_options,
                         MountOptions options, absl::AnyInvocable<void(Txid)> on_ready);

// Serves the mount of a dead daemon in the same way, in a process that the supervisor has started.
// It needs no cluster to begin.
Task<Status> resume_mount(EventLoop& loop, Network& network, client::ClientOptions client_options,
                          MountOptions options);

}  // namespace quorumfs::mount
