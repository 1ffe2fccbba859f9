#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/task_scope.h"
#include "io/runtime.h"
#include "mount/metadata/restarted_calls.h"
#include "mount/metadata/saved_grants.h"

namespace quorumfs::mount {

// Ends the kernel's use of entries without waiting for a lock.
//
// An entry can be expired only under its directory's lock, whose holder may be waiting for the very
// change that makes the entry wrong. But with default_permissions the kernel checks a directory's
// attributes before it uses any of its entries. So a barrier invalidates those attributes, and
// defers the GETATTR of each later walk until a thread has expired the entries.
//
// After a remount as read-write, a call that tries to change the directory sends the same GETATTR
// while it holds the lock. It is answered if /proc proves that the call has resolved its paths.
// Otherwise the call is restarted with ESTALE, upon which the kernel releases the lock and resolves
// them again. See journal/metadata-grants.md.
class EntryBarriers {
 public:
  struct Callbacks {
    std::function<void(InodeId directory)> end_attribute_grant;
    std::function<void(const SavedEntry&)> record_expiry;
    // A call in `directory` is restarted. If it `is_first`, no other restarted call is running, and
    // the attributes of all directories must lose their timeouts.
    std::function<void(InodeId directory, bool is_first)> record_restart;
    // Revokes all entries in `directory`. Returns false if it has to be called again.
    std::function<bool(InodeId directory)> try_close_directory;
  };

  EntryBarriers(Runtime& runtime, MetadataKernel& kernel, SavedGrants& saved,
                SlotPool<SavedEntry>& slots, Callbacks callbacks)
      : runtime_(runtime),
        kernel_(kernel),
        slots_(slots),
        callbacks_(std::move(callbacks)),
        restarted_calls_(runtime, kernel, saved, active_requests_) {}

  // No call that begins later uses `entry`, whose slot is released once it has expired. No reply to
  // a revalidation of it may be pending.
  void revoke_entry(SavedEntry& entry);

  bool has_barrier(InodeId directory) const { return barriers_.contains(directory); }
  bool is_closed(InodeId directory) const { return restarted_calls_.is_closed(directory); }

  // Return false while the attributes of `directory`, or the entries in it, must get no timeout.
  bool allows_attributes(InodeId directory) const {
    return restarted_calls_.is_empty() && !has_barrier(directory);
  }
  bool allows_entries(InodeId directory) const {
    return !is_closed(directory) && !has_barrier(directory);
  }

  void add_request(ActiveRequest& request) { active_requests_.push_back(request); }
  bool has_mutation(InodeId directory) const;
  bool has_reader(InodeId directory) const;  // See ActiveRequest::reads_entries.

  // True if the barrier of `directory` may be waiting for its lock.
  bool is_expiry_blocked(InodeId directory) const;

  RestartedCalls& get_restarted_calls() { return restarted_calls_; }

  // Returns the error for a request in `directory` that makes the kernel repeat the thread's call.
  Error restart_call(pid_t thread_id, InodeId directory);

  // Must precede the answer to a GETATTR of `directory`. Fails with stale_inode to restart the
  // call.
  Task<Status> pass_barrier(ActiveRequest& request, InodeId directory);

  // Returns false if the barrier of `directory` outlasts `timeout`.
  Task<bool> wait_for_barrier(InodeId directory, Duration timeout);

 private:
  struct DeferredRequest : AutoUnlinkHook {
    pid_t thread_id = kAnonymousThreadId;
    DirectoryCall call = DirectoryCall::unknown;
    Future<Status> outcome;
  };

  struct Barrier {
    InodeId directory{};
    std::vector<SavedEntry*> queued_entries;
    std::vector<SavedEntry*> expiring_entries;
    AutoUnlinkList<DeferredRequest> requests;
    MetadataKernel::LockProbe may_wait_for_lock;
    bool has_expired_entries = false;
    bool is_lowered = false;
    bool is_obstructed = false;
    // For how long the expiry has waited while no request about the directory explained that, and
    // while no slow request did either. A pause of the daemon does not count.
    Duration idle_time{};
    Duration stuck_time{};
    Notifier state_changed;
    Notifier lowered;
  };

  Task<Status> close_directory(pid_t thread_id, InodeId directory, bool may_hold_lock);
  static Task<Status> defer_request(pid_t thread_id, DirectoryCall call, Barrier& barrier);
  Task<Status> wait_as_suspect(pid_t thread_id, std::shared_ptr<Barrier> barrier);
  Task<> run_barrier(std::shared_ptr<Barrier> barrier);
  Task<> expire_entries(std::shared_ptr<Barrier> barrier);
  void record_wait(Barrier& barrier, Duration elapsed) const;
  void restart_lock_holders(Barrier& barrier);
  void restart_request(Barrier& barrier, DeferredRequest& request);

  Runtime& runtime_;
  MetadataKernel& kernel_;
  SlotPool<SavedEntry>& slots_;
  const Callbacks callbacks_;
  absl::flat_hash_map<InodeId, std::shared_ptr<Barrier>> barriers_;
  AutoUnlinkList<ActiveRequest> active_requests_;
  RestartedCalls restarted_calls_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
