#pragma once

#include <pthread.h>
#include <sys/fanotify.h>

#include <climits>

#include "mount/coherence/node_table.h"
#include "mount/kernel/fuse_device.h"
#include "mount/kernel/restart_state.h"
#include "mount/kernel/saved_lookups.h"
#include "mount/kernel/saved_permissions.h"
#include "mount/metadata/saved_grants.h"

namespace quorumfs::mount {

// The kernel sends FUSE_INIT once, but libfuse needs it in every daemon.
struct InitRequest {
  size_t size;
  std::array<char, 256> bytes;
};

// Bounds the descriptor numbers of the fence events that a daemon has read and not answered.
struct PendingEvents {
  fanotify_event_metadata last_event;  // The kernel copies each event here.
  std::atomic<int> max_descriptor;
};

// The memory that all processes of a mount share. It starts as zeros, and a page that is never used
// takes no space. All of them run the first daemon's executable, so the layout needs no version.
struct SharedState {
  // Written by the first daemon before it starts the supervisor.
  std::array<char, 64 * kKiB> daemon_command;  // NUL-terminated arguments, then an empty one.
  std::array<char, PATH_MAX> mount_point;      // Canonical and NUL-terminated.
  dev_t device_number;
  uint64_t mount_id;
  bool has_fence;
  bool refuses_anonymous_callers;
  uint64_t cluster_id;
  VolumeId volume_id;
  Node root;

  // Robust, and locked by the daemon's main thread for its whole life.
  pthread_mutex_t daemon_mutex;
  std::atomic<bool> is_supervised;  // The first supervisor is running.
  std::atomic<pid_t> daemon_pid;
  std::atomic<bool> is_restarting;  // The last daemon that the supervisor started has not served.

  InitRequest init_request;
  PendingRequests pending_requests;
  PendingEvents pending_events;
  SavedNodeSlots node_slots;
  SavedGrants metadata_grants;
  SavedListings listings;
  SavedLookups lookups;
  SavedPermissions permissions;

  std::atomic<uint32_t> generation;
  std::atomic<Txid> view_txid;
  std::atomic<bool> has_unsaved_changes;           // See client::StagingClient.
  std::array<std::atomic<SessionId>, 8> sessions;  // The latest of each recent generation, or zero.
  std::atomic<size_t> grant_slot_count;            // No later slot has been used.
  std::array<std::atomic<uint64_t>, 1 << 22> grant_slots;  // Node IDs, or zero.
  std::array<std::atomic<bool>, 1 << 22> grant_lock_flags;
};

class SharedRestartState final : public RestartState {
 public:
  explicit SharedRestartState(SharedState& state);

  uint32_t get_generation() const override { return state_.generation; }
  void record_view(Txid txid) override;
  Txid get_view_txid() const override { return state_.view_txid; }
  InodeId record_lookup(pid_t thread_id, InodeId parent, std::string_view name,
                        InodeId inode) override;
  Result<size_t> add_grant(uint64_t node_id) override;
  void remove_grant(size_t index) override;
  void record_lock(size_t index) override { state_.grant_lock_flags.at(index) = true; }
  std::vector<Grant> list_grants() const override;

 private:
  SharedState& state_;
  std::vector<size_t> free_indexes_;
};

}  // namespace quorumfs::mount
