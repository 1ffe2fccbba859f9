#pragma once

#include <string>
#include <vector>

#include "mount/kernel/calling_thread.h"

namespace quorumfs::mount {

// The means by which a daemon ends the kernel's use of cached attributes and entries. The node ID
// of each inode is its number. The rules of the kernel that they rely on are in
// tests/simulation/dentry_model.h.
class MetadataKernel {
 public:
  using Callback = absl::AnyInvocable<void()>;
  // Returns false if an expiry is known not to wait for a lock.
  using LockProbe = absl::AnyInvocable<bool()>;

  virtual ~MetadataKernel() = default;

  // Ends the timeout of the inode's attributes and drops its ACL, and makes the kernel ignore the
  // attributes in the reply to each LOOKUP, READDIRPLUS and GETATTR that has begun. It takes no
  // lock. Returns false, and has no effect on any reply, if the kernel has no such inode.
  virtual bool invalidate_attributes(InodeId inode) = 0;

  // False if the kernel can only remove an entry, which would detach the mounts below it.
  virtual bool can_expire_entries() const = 0;

  // Ends the timeout of each of `names`, under the exclusive lock of `directory`. `on_finished`
  // runs on the event loop.
  virtual LockProbe start_entry_expiry(InodeId directory, std::vector<std::string> names,
                                       Callback on_finished) = 0;

  // True if the daemon has yet to receive a request that the kernel has made.
  virtual bool has_queued_requests() const = 0;

  // See read_busy_threads.
  virtual Task<std::vector<pid_t>> list_busy_threads() = 0;

  // See select_path_walkers.
  virtual Task<std::vector<pid_t>> list_path_walkers(std::vector<pid_t> thread_ids) {
    co_return thread_ids;
  }

  // Returns nullopt if the thread cannot be observed. One that has exited is idle.
  virtual std::optional<ThreadState> read_caller_state(pid_t thread_id) = 0;

  virtual Task<DirectoryCall> classify_directory_call(pid_t thread_id) = 0;
};

}  // namespace quorumfs::mount
