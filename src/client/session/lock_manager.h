#pragma once

#include <map>

#include "base/semaphore.h"
#include "client/session/session.h"

namespace quorumfs::client {

// Changes file locks, and mirrors those that the client holds. A change runs in a task of its own
// until its outcome is known. If its caller was cancelled or timed out meanwhile, that task
// restores the previous locks.
class LockManager {
 public:
  LockManager(Router& router, View& view, OpenSet& open_set)
      : router_(router), view_(view), open_set_(open_set) {}

  // Each change of a lock then waits for `barrier` first.
  void set_barrier(std::function<Task<>()> barrier) { barrier_ = std::move(barrier); }

  // Fails with would_block on a conflict.
  Task<Status> set_lock(std::shared_ptr<Session> session, Caller caller, InodeId inode,
                        FileLock lock);

  uint64_t allocate_wait_id() { return ++last_wait_id_; }

  // Removes the waiter `lock.wait_id` from the cluster's queue, in the background.
  void cancel_wait(std::shared_ptr<Session> session, Caller caller, InodeId inode, FileLock lock);

  // Returns true if the owner of `lock` holds or is acquiring any lock of that family on `inode`.
  bool has_locks(const Session& session, InodeId inode, const FileLock& lock) const {
    return owners_.contains({session.get_id(), inode, lock.family, lock.owner});
  }

  // Returns true if any owner holds or is acquiring a lock on `inode`.
  bool has_locks(const Session& session, InodeId inode) const;

  // Returns a lock of another owner in `session` that conflicts with `lock`, or one of type
  // `unlocked`.
  FileLock find_conflict(const Session& session, InodeId inode, const FileLock& lock) const;

  // Fences the handles that relied on the locks of `session`, which has ended: that of a flock, and
  // all handles of a file with an fcntl lock, which covers each descriptor of its process.
  void fence_handles(const Session& session);

  // Fails with session_expired if `file` was fenced.
  static Status check_fence(const OpenSet::Reference& file);

  // The same for a change that names no handle, as fchmod does not: it fails while any handle of
  // its file is fenced.
  Status check_fence(const Operation& change);

 private:
  using OwnerKey = std::tuple<SessionId, InodeId, LockFamily, uint64_t>;

  struct Owner {
    Semaphore mutex{1};
    size_t change_count = 0;
    std::vector<FileLock> locks;  // Disjoint.
  };

  struct Change;

  std::shared_ptr<Change> start_change(std::shared_ptr<Session> session, Caller caller,
                                       InodeId inode, FileLock lock);
  Task<> run_change(std::shared_ptr<Change> change);
  Task<> apply_change(Change& change, Owner& owner);

  Router& router_;
  View& view_;
  OpenSet& open_set_;
  std::map<OwnerKey, Owner> owners_;
  uint64_t last_wait_id_ = 0;
  std::function<Task<>()> barrier_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
