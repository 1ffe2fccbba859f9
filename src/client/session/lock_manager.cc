#include "client/session/lock_manager.h"

#include <absl/cleanup/cleanup.h>

#include "client/routing/wait_timer.h"

namespace quorumfs::client {
namespace {

FileLock clip_lock(FileLock lock, uint64_t begin, uint64_t end) {
  lock.begin = std::max(lock.begin, begin);
  lock.end = std::min(lock.end, end);
  return lock;
}

void append_if_not_empty(std::vector<FileLock>& locks, const FileLock& lock) {
  if (lock.begin < lock.end) locks.push_back(lock);
}

std::vector<FileLock> subtract_range(const std::vector<FileLock>& locks, const FileLock& range) {
  std::vector<FileLock> remainder;
  for (const FileLock& lock : locks) {
    append_if_not_empty(remainder, clip_lock(lock, 0, range.begin));
    append_if_not_empty(remainder, clip_lock(lock, range.end, UINT64_MAX));
  }
  return remainder;
}

void record_lock(std::vector<FileLock>& locks, const FileLock& lock) {
  locks = subtract_range(locks, lock);
  if (lock.type != LockType::unlocked) locks.push_back(lock);
}

// Returns the changes that undo `change`, if `locks` were held before it.
std::vector<FileLock> plan_rollback(const std::vector<FileLock>& locks, FileLock change) {
  change.type = LockType::unlocked;
  std::vector<FileLock> steps{change};
  for (const FileLock& lock : locks) {
    steps = subtract_range(steps, lock);
    append_if_not_empty(steps, clip_lock(lock, change.begin, change.end));
  }
  return steps;
}

}  // namespace

struct LockManager::Change {
  Task<Result<MutationResult>> submit_step(const FileLock& step) const {
    return session->submit({.caller = caller, .operation = operation::SetLock{inode, step}},
                           /*has_timeout=*/false);
  }

  std::shared_ptr<Session> session;
  Caller caller;
  InodeId inode{};
  FileLock lock;

  std::optional<Status> result;
  bool is_awaited = true;
  bool is_delivered = false;
  Notifier state_changed;
};

std::shared_ptr<LockManager::Change> LockManager::start_change(std::shared_ptr<Session> session,
                                                               Caller caller, InodeId inode,
                                                               FileLock lock) {
  ++owners_[{session->get_id(), inode, lock.family, lock.owner}].change_count;
  auto change = std::make_shared<Change>(std::move(session), std::move(caller), inode, lock);
  tasks_.spawn(run_change(change));
  return change;
}

void LockManager::cancel_wait(std::shared_ptr<Session> session, Caller caller, InodeId inode,
                              FileLock lock) {
  lock.type = LockType::unlocked;
  start_change(std::move(session), std::move(caller), inode, lock);
}

Task<Status> LockManager::set_lock(std::shared_ptr<Session> session, Caller caller, InodeId inode,
                                   FileLock lock) {
  const auto change = start_change(std::move(session), std::move(caller), inode, lock);
  const absl::Cleanup stop_waiting = [&] {
    change->is_awaited = false;
    change->state_changed.notify_all();
  };

  WaitTimer timer(router_.get_runtime());
  while (!change->result) {
    if (timer.update_elapsed() >= router_.get_timeout()) {
      co_return make_error(ErrorCode::timeout,
                           "no master confirmed the lock: inode={} waited={:.1f}s", inode,
                           to_seconds(timer.get_elapsed()));
    }
    co_await timer.wait_until(change->state_changed);
  }
  change->is_delivered = true;
  co_return *change->result;
}

bool LockManager::has_locks(const Session& session, InodeId inode) const {
  const auto entry = owners_.lower_bound({session.get_id(), inode, LockFamily{}, 0});
  return entry != owners_.end() && std::get<SessionId>(entry->first) == session.get_id() &&
         std::get<InodeId>(entry->first) == inode;
}

FileLock LockManager::find_conflict(const Session& session, InodeId inode,
                                    const FileLock& lock) const {
  const auto end = owners_.upper_bound({session.get_id(), inode, lock.family, UINT64_MAX});
  for (auto entry = owners_.lower_bound({session.get_id(), inode, lock.family, 0}); entry != end;
       ++entry) {
    for (const FileLock& held : entry->second.locks) {
      const bool is_exclusive =
          held.type == LockType::exclusive || lock.type == LockType::exclusive;
      const bool overlaps = held.begin < lock.end && lock.begin < held.end;
      if (held.owner != lock.owner && is_exclusive && overlaps) return held;
    }
  }
  return {.family = lock.family};
}

void LockManager::fence_handles(const Session& session) {
  std::erase_if(owners_, [&](const auto& entry) {
    const auto [session_id, inode, family, owner] = entry.first;
    if (session_id != session.get_id()) return false;
    if (auto* handles = open_set_.find_references(inode)) {
      for (OpenSet::Reference& file : *handles) {
        file.is_fenced |= family == LockFamily::fcntl || file.flock_owner == owner;
      }
    }
    return entry.second.change_count == 0;
  });
}

Status LockManager::check_fence(const OpenSet::Reference& file) {
  if (!file.is_fenced) return {};
  return make_error(ErrorCode::session_expired,
                    "the session has ended, and a lock on the open file is gone: inode={}",
                    file.get_inode());
}

Status LockManager::check_fence(const Operation& change) {
  const auto get_file = []<typename T>(const T& operation) {
    if constexpr (requires { operation.location; }) {
      if (operation.location.path.empty()) return operation.location.base;
    }
    return InodeId{};
  };
  if (const auto* handles = open_set_.find_references(std::visit(get_file, change))) {
    for (const OpenSet::Reference& file : *handles) QFS_TRY(check_fence(file));
  }
  return {};
}

Task<> LockManager::run_change(std::shared_ptr<Change> change) {
  const auto entry = owners_.find(
      {change->session->get_id(), change->inode, change->lock.family, change->lock.owner});
  Owner& owner = entry->second;
  co_await apply_change(*change, owner);
  if (change->session->has_ended()) owner.locks.clear();
  if (--owner.change_count == 0 && owner.locks.empty()) owners_.erase(entry);
}

Task<> LockManager::apply_change(Change& change, Owner& owner) {
  const Semaphore::Permit permit = co_await owner.mutex.acquire();
  if (barrier_) co_await barrier_();
  const bool acquires = change.lock.type != LockType::unlocked;
  if (acquires && !change.is_awaited) co_return;

  const auto result = co_await change.submit_step(change.lock);
  change.result = result ? Status() : Status(result.error());
  change.state_changed.notify_all();
  const bool had_wait_id = std::exchange(change.lock.wait_id, 0) != 0;
  if (!result || (had_wait_id && !acquires)) co_return;
  view_.record_own_change(result->txid);  // A lagging client must see the last holder's writes.

  while (acquires && change.is_awaited) co_await change.state_changed.wait();
  std::vector<FileLock> rollback;
  if (acquires && !change.is_delivered) rollback = plan_rollback(owner.locks, change.lock);
  record_lock(owner.locks, change.lock);
  for (const FileLock& step : rollback) {
    if (co_await change.submit_step(step)) record_lock(owner.locks, step);
  }
}

}  // namespace quorumfs::client
