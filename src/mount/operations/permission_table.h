#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "mount/coherence/cache_owner.h"
#include "mount/kernel/fuse_kernel.h"

namespace quorumfs::mount {

// The mode and owner that the kernel has of each live regular file. It checks permissions by them,
// and keeps them whenever it discards a reply. See journal/bugs/discarded-permissions.md.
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
  void add_reference(uint64_t node_id);
  void remove_references(uint64_t node_id, InodeId file, uint64_t count);

  // True if a kernel inode of the live `file` may have other permissions. Of the inodes that a dead
  // daemon has left, it finds only `node_id`.
  bool needs_update(uint64_t node_id, const Attributes& file);

  // Returns once each kernel inode of `file` has had its permissions, or newer ones. Fails with
  // timeout after the client's timeout.
  Task<Status> update_kernel(Attributes file);

 private:
  using Key = std::pair<InodeId, uint64_t>;  // With the node ID.

  static constexpr int kReferenceCountBits = 29;
  static constexpr uint32_t kMaxReferenceCount = (uint32_t{1} << kReferenceCountBits) - 1;

  // There is one for each file in the kernel's cache, which memory_limit does not bound.
  struct Entry {
    uint32_t last_sent_id = 0;  // A value of `permission_ids_`, or zero if unknown.
    uint32_t reference_count : kReferenceCountBits = 0;  // Stays at kMaxReferenceCount.
    bool has_changed : 1 = false;  // `last_sent_id`, since refresh_node began its check.
    bool is_applied : 1 = true;    // The kernel has `last_sent_id`, and will apply no others.
    bool is_updating : 1 = false;
  };
  static_assert(sizeof(Entry) == 8);

  Entry* find_entry(uint64_t node_id);
  Entry& add_entry(Key key, Entry entry);
  uint32_t intern_permissions(KernelPermissions permissions);
  bool is_last_sent(const Entry& entry, KernelPermissions permissions) const;
  bool is_stale(uint64_t node_id, const Attributes& file) const;
  std::optional<uint64_t> find_stale_node(const Attributes& file, uint64_t min_node_id = 0) const;
  Task<Status> update_node(uint64_t node_id, Attributes file, MonotonicTime deadline);
  Task<Result<bool>> refresh_node(uint64_t node_id, Attributes& file, Duration lock_timeout);

  client::Client& client_;
  FuseKernel& kernel_;
  CacheOwner& cache_;
  SavedPermissions& saved_;
  const bool is_restarted_;
  absl::btree_map<uint64_t, Entry> entries_;  // By node ID.
  absl::btree_set<Key> aliases_;              // The entries whose node ID is not the inode number.
  absl::btree_map<KernelPermissions, uint32_t> permission_ids_;
  Notifier update_finished_;
};

}  // namespace quorumfs::mount
