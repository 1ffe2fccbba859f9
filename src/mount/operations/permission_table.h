#pragma once

#include <absl/container/btree_map.h>

#include "mount/coherence/cache_owner.h"
#include "mount/kernel/fuse_kernel.h"

namespace quorumfs::mount {

// The mode and owner that the kernel has of each live regular file. It checks permissions by them,
// and keeps them whenever it discards a reply. See journal/bug-discarded-permissions.md.
class PermissionTable {
 public:
  PermissionTable(client::Client& client, FuseKernel& kernel, CacheOwner& cache,
                  SavedPermissions& saved, bool is_restarted)
      : client_(client),
        kernel_(kernel),
        cache_(cache),
        saved_(saved),
        is_restarted_(is_restarted) {}

  // Call it for each reply with the attributes of a live file. `is_applied` is for the reply to a
  // chmod or chown, which the kernel cannot discard.
  void record_reply(uint64_t node_id, const Attributes& file, bool is_applied = false);

  // Count the kernel's references to a node, as NodeTable does.
  void add_reference(uint64_t node_id, InodeId file);
  void remove_references(uint64_t node_id, InodeId file, uint64_t count);

  // True if a kernel inode of the live `file` may have other permissions. Of the inodes that a dead
  // daemon has left, it finds only `node_id`.
  bool needs_update(uint64_t node_id, const Attributes& file);

  // Returns once each kernel inode of `file` has had its permissions, or newer ones. Fails with
  // timeout after the client's timeout.
  Task<Status> update_kernel(Attributes file);

 private:
  using Key = std::pair<InodeId, uint64_t>;  // With the node ID.

  struct Entry {
    KernelPermissions last_sent;
    uint32_t change_count = 0;  // Of `last_sent`.
    uint64_t reference_count = 0;
    bool is_applied = true;  // The kernel has `last_sent`, and will apply no other permissions.
    bool is_updating = false;
  };

  Entry* find_entry(Key key);
  std::optional<uint64_t> find_stale_node(const Attributes& file, uint64_t min_node_id = 0) const;
  Task<Status> update_node(Key key, Attributes file, MonotonicTime deadline);
  Task<Result<bool>> refresh_node(Key key, Attributes& file, Duration lock_timeout);

  client::Client& client_;
  FuseKernel& kernel_;
  CacheOwner& cache_;
  SavedPermissions& saved_;
  const bool is_restarted_;
  absl::btree_map<Key, Entry> entries_;
  Notifier update_finished_;
};

}  // namespace quorumfs::mount
