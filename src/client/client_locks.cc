// The calls of Client that lock files.
#include <absl/cleanup/cleanup.h>

#include "client/client.h"
#include "client/client_components.h"

namespace quorumfs::client {
namespace {

constexpr Duration kMinLockPollInterval = 1ms;
constexpr Duration kMaxLockPollInterval = 100ms;

}  // namespace

Task<Status> Client::set_lock(FileHandle& file, FileLock lock, bool waits) {
  // Nothing can change a snapshot, so a lock on it has nothing to exclude.
  if (!file.session_) co_return {};
  LockManager& locks = components_->locks;
  if (lock.type == LockType::unlocked) {
    if (!locks.has_locks(*file.session_, file.get_inode(), lock)) co_return {};
    co_return co_await locks.set_lock(file.session_, file.caller_, file.get_inode(), lock);
  }

  Status status = co_await file.session_->wait_until_confirmed();
  if (status.has_error(ErrorCode::read_only)) status.error().code = ErrorCode::no_locks;
  QFS_CO_TRY(status);
  file.requires_session_ = true;
  if (waits) co_return co_await acquire_queued_lock(file, lock);
  co_return co_await locks.set_lock(file.session_, file.caller_, file.get_inode(), lock);
}

Task<Status> Client::acquire_queued_lock(FileHandle& file, FileLock lock) {
  LockManager& locks = components_->locks;
  lock.wait_id = locks.allocate_wait_id();
  absl::Cleanup cancel_wait = [&] {
    locks.cancel_wait(file.session_, file.caller_, file.get_inode(), lock);
  };
  while (true) {
    const Status status =
        co_await locks.set_lock(file.session_, file.caller_, file.get_inode(), lock);
    if (status) break;
    if (!status.has_error(ErrorCode::would_block)) co_return status;
    // As in flock(2), a conversion gives up the old lock, or two upgrades would deadlock.
    if (lock.family == LockFamily::flock) {
      QFS_CO_TRY(co_await release_locks(file, lock.family, lock.owner));
    }
    QFS_CO_TRY(co_await wait_until_lockable(file, lock));
  }
  std::move(cancel_wait).Cancel();
  co_return {};
}

// Polls with queries, so that waiting costs no transactions.
Task<Status> Client::wait_until_lockable(FileHandle& file, const FileLock& lock) {
  Runtime& runtime = components_->runtime;
  uint64_t queue_index = 0;
  for (Duration interval = kMinLockPollInterval; !file.session_->has_ended();
       interval = std::min(interval * 5 / 4, kMaxLockPollInterval)) {
    co_await runtime.sleep_for(runtime.get_random().draw_duration(interval / 2, interval));
    const FileLock conflict = QFS_CO_TRY(co_await test_lock(file, lock));
    if (conflict.type == LockType::unlocked) break;
    // A free lock is idle until the first waiter polls, so the head of a moving queue polls often.
    if (std::exchange(queue_index, conflict.queue_index) != conflict.queue_index) {
      interval = kMinLockPollInterval * static_cast<int>(queue_index + 1);
    }
  }
  co_return {};
}

Task<Result<FileLock>> Client::test_lock(FileHandle& file, FileLock lock) {
  if (!file.session_) co_return FileLock{.family = lock.family};
  co_return take_answer<FileLock>(co_await components_->queries.send_query(
      {.caller = file.caller_,
       .query = query::TestLock{file.get_inode(), file.session_->get_id(), lock}},
      Destination::master));
}

Task<Status> Client::release_locks(FileHandle& file, LockFamily family, uint64_t owner) {
  return set_lock(file, {.family = family, .owner = owner}, false);
}

}  // namespace quorumfs::client
