#include "fs/operations/locks.h"

#include "fs/operations/operations.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxLockCount = 8192;        // On one inode.
constexpr size_t kMaxRemovedLockCount = 128;  // In one step.
constexpr uint8_t kWaiterTag = UINT8_MAX;     // Replaces the LockFamily in the key of a waiter.

Key make_lock_key(InodeId inode, SessionId session, const FileLock& lock) {
  if (lock.wait_id != 0) return Key(KeySpace::lock, inode, session, kWaiterTag, lock.wait_id);
  return Key(KeySpace::lock, inode, session, lock.family, lock.owner, lock.begin);
}

std::vector<FileLock> list_locks(Reader& reader, const Key& prefix, size_t max_count) {
  std::vector<FileLock> locks;
  reader.scan_prefix(prefix, [&](KeyParser, std::string_view value) {
    if (const auto lock = reader.decode_value<FileLock>(value)) locks.push_back(*lock);
    return locks.size() < max_count;
  });
  return locks;
}

struct SessionLock {
  SessionId session{};
  FileLock lock;
};

bool are_incompatible(const SessionLock& first, const SessionLock& second) {
  const FileLock& left = first.lock;
  const FileLock& right = second.lock;
  if (first.session == second.session && left.owner == right.owner) return false;
  return left.family == right.family && left.begin < right.end && right.begin < left.end &&
         (left.type == LockType::exclusive || right.type == LockType::exclusive);
}

const FileLock* find_holder(Reader& reader, const std::vector<SessionLock>& holders,
                            const SessionLock& request) {
  for (const SessionLock& holder : holders) {
    if (are_incompatible(holder, request) && reader.find_session(holder.session)) {
      return &holder.lock;
    }
  }
  return nullptr;
}

// Removes the waiter of `request`, if it has one, and all later ones.
void keep_earlier_waiters(std::vector<SessionLock>& waiters, const SessionLock& request) {
  const auto own = std::ranges::find_if(waiters, [&](const SessionLock& waiter) {
    return waiter.session == request.session && waiter.lock.wait_id == request.lock.wait_id;
  });
  if (own == waiters.end()) return;
  std::erase_if(waiters, [own_index = own->lock.queue_index](const SessionLock& waiter) {
    return waiter.lock.queue_index >= own_index;
  });
}

void update_session_index(Transaction& transaction, InodeId inode, SessionId session) {
  const Key index_key = make_key(session, SessionPart::locked_inode, inode);
  transaction.has_prefix(Key(KeySpace::lock, inode, session)) ? transaction.put_key(index_key)
                                                              : transaction.erase_record(index_key);
}

// Returns false if the inode has too many locks.
bool enqueue_waiter(Transaction& transaction, InodeId inode, SessionId session, FileLock lock) {
  const Key key = make_lock_key(inode, session, lock);
  if (transaction.has_record(key)) return true;
  const std::vector<FileLock> locks = list_locks(transaction, Key(KeySpace::lock, inode), SIZE_MAX);
  if (locks.size() >= kMaxLockCount) return false;
  lock.queue_index = 0;
  for (const FileLock& other : locks) {
    lock.queue_index = std::max(lock.queue_index, other.queue_index + 1);
  }
  transaction.put_value(key, lock);
  update_session_index(transaction, inode, session);
  return true;
}

// Gives the range of `lock` its type, splitting and merging the other locks of its owner.
void replace_range(Transaction& transaction, InodeId inode, SessionId session,
                   const FileLock& lock) {
  const auto put_range = [&](FileLock part, uint64_t begin, uint64_t end) {
    if (begin >= end || part.type == LockType::unlocked) return;
    part.begin = begin;
    part.end = end;
    transaction.put_value(make_lock_key(inode, session, part), part);
  };
  const Key session_prefix(KeySpace::lock, inode, session);
  uint64_t merged_begin = lock.begin;
  uint64_t merged_end = lock.end;
  for (const FileLock& held :
       list_locks(transaction, Key(session_prefix, lock.family, lock.owner), SIZE_MAX)) {
    if (held.end < lock.begin || held.begin > lock.end) continue;
    transaction.erase_record(make_lock_key(inode, session, held));
    if (held.type == lock.type) {
      merged_begin = std::min(merged_begin, held.begin);
      merged_end = std::max(merged_end, held.end);
    } else {
      put_range(held, held.begin, lock.begin);
      put_range(held, lock.end, held.end);
    }
  }
  put_range(lock, merged_begin, merged_end);
  update_session_index(transaction, inode, session);
}

size_t count_locks(Reader& reader, InodeId inode) {
  return reader.list_components<SessionId>(Key(KeySpace::lock, inode), SIZE_MAX).size();
}

}  // namespace

std::optional<FileLock> find_conflicting_lock(Reader& reader, InodeId inode, SessionId session,
                                              const FileLock& lock) {
  if (lock.type == LockType::unlocked) return std::nullopt;
  std::vector<SessionLock> holders;
  std::vector<SessionLock> waiters;
  reader.scan_prefix(Key(KeySpace::lock, inode), [&](KeyParser key, std::string_view value) {
    if (const auto other = reader.decode_value<FileLock>(value)) {
      (other->wait_id == 0 ? holders : waiters).push_back({key.read_integer<SessionId>(), *other});
    }
    return true;
  });
  const SessionLock request{session, lock};
  keep_earlier_waiters(waiters, request);

  const FileLock* conflict = find_holder(reader, holders, request);
  for (const SessionLock& waiter : waiters) {
    if (conflict != nullptr) break;
    // Yielding to a waiter that is itself blocked could deadlock a correct program.
    if (are_incompatible(waiter, request) && reader.find_session(waiter.session) &&
        find_holder(reader, holders, waiter) == nullptr) {
      conflict = &waiter.lock;
    }
  }
  if (conflict == nullptr) return std::nullopt;
  FileLock result = *conflict;
  result.queue_index = waiters.size();
  return result;
}

bool remove_session_locks(Transaction& transaction, SessionId session) {
  const Key index_prefix = make_key(session, SessionPart::locked_inode);
  const std::vector<InodeId> inodes = transaction.list_components<InodeId>(index_prefix, 1);
  if (inodes.empty()) return true;
  const InodeId inode = inodes.front();
  const std::vector<FileLock> locks =
      list_locks(transaction, Key(KeySpace::lock, inode, session), kMaxRemovedLockCount);
  for (const FileLock& lock : locks) transaction.erase_record(make_lock_key(inode, session, lock));
  if (locks.size() < kMaxRemovedLockCount) transaction.erase_record(Key(index_prefix, inode));
  return false;
}

OperationResult run_operation(const OperationContext& context, const operation::SetLock& update) {
  Transaction& transaction = context.transaction;
  FileLock lock = update.lock;
  lock.queue_index = 0;
  if (lock.family == LockFamily::flock) {
    lock.begin = 0;
    lock.end = UINT64_MAX;
  }
  if (lock.type != LockType::unlocked) {
    const Inode file = QFS_TRY(transaction.get_inode(update.inode));
    const bool needs_write_access =
        lock.family == LockFamily::fcntl && lock.type == LockType::exclusive;
    QFS_TRY(check_open_access(transaction, context.caller, context.session, file,
                              needs_write_access ? W_OK : R_OK | W_OK));
  }
  if (find_conflicting_lock(transaction, update.inode, context.session, lock)) {
    if (lock.wait_id != 0 && !enqueue_waiter(transaction, update.inode, context.session, lock)) {
      return ErrorCode::no_locks;
    }
    // A failed conversion drops the old lock, as in Linux; else two upgrades would deadlock.
    if (lock.family == LockFamily::flock) {
      replace_range(transaction, update.inode, context.session,
                    {.family = lock.family, .owner = lock.owner});
    }
    return transaction.fail_with_changes(ErrorCode::would_block);
  }
  if (lock.wait_id != 0) {
    const Key waiter_key = make_lock_key(update.inode, context.session, lock);
    if (transaction.has_record(waiter_key)) transaction.erase_record(waiter_key);
    lock.wait_id = 0;
    if (lock.type == LockType::unlocked) {
      update_session_index(transaction, update.inode, context.session);
      return MutationResult();
    }
  }
  replace_range(transaction, update.inode, context.session, lock);
  if (count_locks(transaction, update.inode) > kMaxLockCount) return ErrorCode::no_locks;
  return MutationResult();
}

}  // namespace quorumfs::fs
