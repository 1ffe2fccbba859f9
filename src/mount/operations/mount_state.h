#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "client/client.h"
#include "mount/coherence/cache_owner.h"
#include "mount/coherence/entry_table.h"
#include "mount/coherence/node_table.h"
#include "mount/coherence/open_file.h"
#include "mount/kernel/caller_reader.h"
#include "mount/kernel/calling_thread.h"
#include "mount/kernel/libfuse.h"
#include "mount/kernel/restart_state.h"
#include "mount/metadata/directory_table.h"
#include "mount/metadata/listing_policy.h"
#include "mount/metadata/metadata_grants.h"
#include "mount/metadata/move_barriers.h"
#include "mount/metadata/window_grants.h"
#include "mount/operations/background_queue.h"
#include "mount/operations/barrier_chains.h"
#include "mount/operations/link_removals.h"
#include "mount/operations/listing_renewer.h"
#include "mount/operations/lookup_history.h"
#include "mount/operations/move_attempts.h"
#include "mount/operations/permission_table.h"
#include "mount/operations/quorum_monitor.h"
#include "mount/operations/small_offsets.h"
#include "mount/operations/special_files.h"
#include "mount/operations/working_directories.h"

namespace quorumfs::client {
class StagingClient;
}

namespace quorumfs::mount {

struct OpenDirectory {
  client::ListingView view;
  std::optional<DirectoryPage> page;
  uint64_t page_offset = 0;                   // `page` holds the entries after this offset.
  bool needs_attributes = true;               // In a READDIRPLUS.
  std::optional<SmallOffsets> small_offsets;  // If a 32-bit program has opened it.
  bool has_lost_offsets = false;              // Its small offsets are those of a dead daemon.
  ListingRenewer renewer;
};

// Owns the objects behind the kernel's file handles. The kernel releases a handle only after every
// request that uses it has been answered.
template <typename T>
class HandleTable {
 public:
  explicit HandleTable(uint32_t generation) : last_handle_(get_handle_base(generation)) {}

  // Returns a handle other than zero, with the bits of `flags` set.
  uint64_t add_object(std::unique_ptr<T> object, uint64_t flags = 0) {
    const uint64_t handle = ++last_handle_ | flags;
    objects_.emplace(handle, std::move(object));
    return handle;
  }

  // The next result of add_object, without its flags.
  uint64_t get_next_handle() const { return last_handle_ + 1; }
  void skip_handle() { ++last_handle_; }

  // Does nothing if `handle` has an object.
  void restore_object(uint64_t handle, std::unique_ptr<T> object) {
    objects_.try_emplace(handle, std::move(object));
  }

  T& get_object(uint64_t handle) { return *objects_.at(handle); }
  std::unique_ptr<T> take_object(uint64_t handle) {
    return std::move(objects_.extract(handle).mapped());
  }

 private:
  absl::flat_hash_map<uint64_t, std::unique_ptr<T>> objects_;
  uint64_t last_handle_;
};

// What the requests of one mount share.
struct MountState {
  Runtime& runtime;
  client::Client& client;
  CacheOwner& cache;
  MetadataGrants* grants;  // Null unless the mount is read-only and lagging.
  PermissionTable& permissions;
  MoveBarriers& moves;
  PathWalker& walker;
  RestartState& restart_state;
  NodeTable nodes;
  DirectoryTable cached_directories;
  LinkRemovals link_removals;
  bool buffers_writes = false;  // See MountOptions.
  CallerReader callers;
  SystemSetting protected_hardlinks{"fs/protected_hardlinks", 1};
  SystemSetting protected_regular{"fs/protected_regular", 2};
  bool is_hard = false;  // See MountOptions for both.
  bool has_exact_names = false;
  client::StagingClient* staging = nullptr;  // `client`, if it stages changes.
  SavedListings* saved_listings = nullptr;
  LookupHistory lookups;
  BarrierChains barrier_chains{runtime, walker};
  SpecialFiles special_files;
  ListingPolicy listings;
  MoveAttempts move_attempts;
  EntryTable assigned_entries;
  WorkingDirectories working_directories{client,           grants,  walker, cached_directories,
                                         assigned_entries, lookups, moves};
  std::optional<WindowGrants> window_grants;  // Never together with `grants`.
  HandleTable<OpenFile> files{restart_state.get_generation()};
  HandleTable<OpenDirectory> directories{restart_state.get_generation()};

  // The files whose locks are being released after close(2) has already returned.
  std::multiset<InodeId> unlocking_inodes;
  Notifier unlock_finished;
  // The file of each handle that `may_be_closed`.
  std::multiset<InodeId> flushed_lock_inodes;
  BackgroundQueue background_queue{client};
  QuorumMonitor quorum{client};
};

}  // namespace quorumfs::mount
