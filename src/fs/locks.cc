#include "fs/locks.h"

#include "fs/operations.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxLockCount = 8192;        // On one inode.
constexpr size_t kMaxRemovedLockCount = 128;  // In one step.

Key make_lock_key(InodeId inode, SessionId session, const FileLock& lock) {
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

bool are_incompatible(const FileLock& left, const FileLock& right) {
  return left.family == right.family && left.begin < right.end && right.begin < left.end &&
         (left.type == LockType::exclusive || right.type == LockType::exclusive);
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

  const Key index_key = make_key(session, SessionPart::locked_inode, inode);
  transaction.has_prefix(session_prefix) ? transaction.put_key(index_key)
                                         : transaction.erase_record(index_key);
}

size_t count_locks(Reader& reader, InodeId inode) {
  return reader.list_components<SessionId>(Key(KeySpace::lock, inode), SIZE_MAX).size();
}

}  // namespace

std::optional<FileLock> find_conflicting_lock(Reader& reader, InodeId inode, SessionId session,
                                              const FileLock& lock) {
  std::optional<FileLock> conflict;
  if (lock.type == LockType::unlocked) return conflict;
  reader.scan_prefix(Key(KeySpace::lock, inode), [&](KeyParser key, std::string_view value) {
    const auto holder = key.read_integer<SessionId>();
    const auto held = reader.decode_value<FileLock>(value);
    if (!held || (holder == session && held->owner == lock.owner)) return true;
    if (are_incompatible(*held, lock) && reader.find_session(holder)) conflict = held;
    return !conflict;
  });
  return conflict;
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
  if (lock.family == LockFamily::flock) {
    lock.begin = 0;
    lock.end = UINT64_MAX;
  }
  if (lock.type != LockType::unlocked) QFS_TRY(transaction.get_inode(update.inode));
  if (find_conflicting_lock(transaction, update.inode, context.session, lock)) {
    if (lock.family == LockFamily::fcntl) return ErrorCode::would_block;
    // A failed conversion drops the old lock, as in Linux; else two upgrades would deadlock.
    lock.type = LockType::unlocked;
    replace_range(transaction, update.inode, context.session, lock);
    return transaction.fail_with_changes(ErrorCode::would_block);
  }
  replace_range(transaction, update.inode, context.session, lock);
  if (count_locks(transaction, update.inode) > kMaxLockCount) return ErrorCode::no_locks;
  return MutationResult();
}

}  // namespace quorumfs::fs
