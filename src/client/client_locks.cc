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
  // The masters record no lock on a snapshot's file, which is right as long as all are shared.
  if (!file.reference_ && lock.type == LockType::exclusive) {
    co_return make_error(ErrorCode::no_locks, "a snapshot's file has no exclusive lock: inode={}",
                         file.get_inode());
  }
  if (!file.reference_) co_return {};
  LockManager& locks = components_->locks;
  if (lock.type == LockType::unlocked) {
    const std::shared_ptr<Session> session = components_->session;
    if (!session || session->has_ended() || !locks.has_locks(*session, file.get_inode(), lock)) {
      co_return {};
    }
    co_return co_await locks.set_lock(session, file.caller_, file.get_inode(), lock);
  }

  if (lock.family == LockFamily::flock) file.reference_->flock_owner = lock.owner;
  while (true) {
    auto session = co_await components_->confirm_session();
    if (session.has_error(ErrorCode::read_only)) session.error().code = ErrorCode::no_locks;
    QFS_CO_TRY(session);
    QFS_CO_TRY(LockManager::check_fence(*file.reference_));
    auto acquisition = waits ? acquire_queued_lock(*session, file, lock)
                             : locks.set_lock(*session, file.caller_, file.get_inode(), lock);
    const Status status = co_await acquisition;
    // The caller may go on to read what the holder has written.
    if (status.has_error(ErrorCode::would_block) && is_lagging()) {
      QFS_CO_TRY(co_await wait_for_newest_txid());
    }
    // What the ended session may have been granted is gone, so the request is safe to repeat.
    if (!status.has_error(ErrorCode::session_expired)) co_return status;
  }
}

Task<Status> Client::acquire_queued_lock(std::shared_ptr<Session> session, FileHandle& file,
                                         FileLock lock) {
  LockManager& locks = components_->locks;
  lock.wait_id = locks.allocate_wait_id();
  absl::Cleanup cancel_wait = [&] {
    if (!session->has_ended()) locks.cancel_wait(session, file.caller_, file.get_inode(), lock);
  };
  while (true) {
    const Status status = co_await locks.set_lock(session, file.caller_, file.get_inode(), lock);
    if (status) break;
    if (!status.has_error(ErrorCode::would_block)) co_return status;
    // As in flock(2), a conversion gives up the old lock, or two upgrades would deadlock.
    if (lock.family == LockFamily::flock) {
      QFS_CO_TRY(co_await release_locks(file, lock.family, lock.owner));
    }
    QFS_CO_TRY(co_await wait_until_lockable(*session, file, lock));
  }
  std::move(cancel_wait).Cancel();
  co_return {};
}

// Polls with queries, so that waiting costs no transactions.
Task<Status> Client::wait_until_lockable(const Session& session, FileHandle& file,
                                         const FileLock& lock) {
  Runtime& runtime = components_->runtime;
  uint64_t queue_index = 0;
  for (Duration interval = kMinLockPollInterval; !session.has_ended();
       interval = std::min(interval * 5 / 4, kMaxLockPollInterval)) {
    co_await runtime.sleep_for(runtime.get_random().draw_duration(interval / 2, interval));
    const FileLock conflict = QFS_CO_TRY(co_await query_lock_conflict(file, lock));
    if (conflict.type == LockType::unlocked) break;
    // A free lock is idle until the first waiter polls, so the head of a moving queue polls often.
    if (std::exchange(queue_index, conflict.queue_index) != conflict.queue_index) {
      interval = kMinLockPollInterval * static_cast<int>(queue_index + 1);
    }
  }
  co_return {};
}

Task<Result<FileLock>> Client::test_lock(FileHandle& file, FileLock lock) {
  if (!file.reference_) co_return FileLock{.family = lock.family};
  if (!components_->options.tests_locks_locally) co_return co_await query_lock_conflict(file, lock);
  co_return components_->locks.find_conflict(*components_->get_session(), file.get_inode(), lock);
}

Task<Result<FileLock>> Client::query_lock_conflict(FileHandle& file, FileLock lock) {
  View& view = components_->view;
  QueryResponse response = QFS_CO_TRY(co_await view.fetch_answer(
      {.caller = file.caller_,
       .query = query::TestLock{file.get_inode(), components_->get_session()->get_id(), lock}},
      Destination::master));
  // A caller that sees an unlock must also see the changes before it.
  view.require_txid(response.txid);
  QFS_CO_TRY(co_await wait_for_view());
  co_return take_answer<FileLock>(std::move(response));
}

Task<Status> Client::release_locks(FileHandle& file, LockFamily family, uint64_t owner) {
  return set_lock(file, {.family = family, .owner = owner}, false);
}

}  // namespace quorumfs::client
