#include <sys/file.h>

#include "mount/operations/operations.h"

namespace quorumfs::mount {
namespace {

// libfuse passes ranges with SEEK_SET and a length that is not negative.
FileLock to_range_lock(const fuse_file_info& info, const struct flock& range) {
  FileLock lock{.owner = info.lock_owner,
                .begin = static_cast<uint64_t>(range.l_start),
                .pid = static_cast<uint32_t>(range.l_pid)};
  if (range.l_len != 0) lock.end = lock.begin + range.l_len;
  if (range.l_type == F_RDLCK) lock.type = LockType::shared;
  if (range.l_type == F_WRLCK) lock.type = LockType::exclusive;
  return lock;
}

// close(2) does not wait for RELEASE, so the next call could otherwise meet the closed file's lock.
Task<> wait_for_closed_files(Request& request) {
  MountState& mount = request.mount;
  while (mount.unlocking_inodes.contains(request.node.inode)) co_await mount.unlock_finished.wait();
}

// Runs `attempt`. If its result `is_conflict` with what may be a lock whose RELEASE the kernel is
// holding back, repeats it after that RELEASE.
template <typename Attempt, typename Predicate>
std::invoke_result_t<Attempt> retry_after_release(Request& request, OpenFile& file, Attempt attempt,
                                                  Predicate is_conflict) {
  MountState& mount = request.mount;
  const auto has_flushed_holder = [&] {
    return mount.flushed_lock_inodes.count(request.node.inode) > (file.may_be_closed ? 1U : 0U);
  };
  const bool may_meet_closed_file =
      has_flushed_holder() || mount.unlocking_inodes.contains(request.node.inode);
  auto result = co_await attempt();
  if (!may_meet_closed_file || !is_conflict(result)) co_return result;
  co_await mount.background_queue.wait_for_release(has_flushed_holder);
  co_await wait_for_closed_files(request);
  co_return co_await attempt();
}

Task<Status> set_lock(Request& request, fuse_file_info info, FileLock lock, bool waits) {
  OpenFile& file = request.mount.files.get_object(info.fh);
  if (lock.type != LockType::unlocked) {
    file.lock_owners.emplace(lock.family, lock.owner);
    co_await wait_for_closed_files(request);
  }
  // Any request may release or weaken a lock, and the next holder must see the stores under it.
  CacheOwner& cache = request.mount.cache;
  const bool has_mappings = request.node.is_live();
  if (has_mappings) co_await cache.synchronize_mappings(request.node.inode);
  // A signal must not fail a call that meets no conflict, so the first attempt does not wait.
  Status status = co_await retry_after_release(
      request, file,
      [&] { return request.mount.client.set_lock(*file.handle, lock, /*waits=*/false); },
      [&](const Status& result) { return !waits && result.has_error(ErrorCode::would_block); });
  if (waits && status.has_error(ErrorCode::would_block)) {
    request.start_lock_wait();
    status = co_await request.mount.client.set_lock(*file.handle, lock, /*waits=*/true);
    request.waits_for_lock = false;
  }
  if (status && has_mappings && lock.type != LockType::unlocked) {
    co_await cache.synchronize_mappings(request.node.inode);
  }
  if (!status || lock.type != LockType::unlocked || (file.access_mask & W_OK) == 0)
    co_return status;
  // The lock is released, but the next holder may not see the stores under it.
  const uint64_t failure_number =
      std::exchange(file.unlocked_failure_number, cache.get_write_back_failure_count());
  co_return cache.check_write_backs(request.upcall.node_id,
                                    std::max(failure_number, file.synced_failure_number));
}

}  // namespace

Task<Result<fuse_lk_out>> test_range_lock(Request& request, fuse_file_info info,
                                          struct flock range) {
  co_await wait_for_closed_files(request);
  OpenFile& file = request.mount.files.get_object(info.fh);
  const auto test_lock = [&] {
    return request.mount.client.test_lock(*file.handle, to_range_lock(info, range));
  };
  const auto is_conflict = [](const Result<FileLock>& result) {
    return result && result->type != LockType::unlocked;
  };
  const FileLock conflict =
      QFS_CO_TRY(co_await retry_after_release(request, file, test_lock, is_conflict));
  if (conflict.type == LockType::unlocked) co_return fuse_lk_out{{.type = F_UNLCK}};
  const uint32_t type = conflict.type == LockType::shared ? F_RDLCK : F_WRLCK;
  const uint64_t last_offset = std::min(conflict.end - 1, kMaxFileSize);
  co_return fuse_lk_out{{conflict.begin, last_offset, type, conflict.pid}};
}

Task<Status> set_range_lock(Request& request, fuse_file_info info, struct flock range, bool waits) {
  return set_lock(request, info, to_range_lock(info, range), waits);
}

Task<Status> set_file_lock(Request& request, fuse_file_info info, int operation) {
  FileLock lock{.family = LockFamily::flock,
                .owner = info.lock_owner,
                .pid = static_cast<uint32_t>(request.context.pid)};
  if ((operation & LOCK_SH) != 0) lock.type = LockType::shared;
  if ((operation & LOCK_EX) != 0) lock.type = LockType::exclusive;
  return set_lock(request, info, lock, /*waits=*/(operation & LOCK_NB) == 0);
}

}  // namespace quorumfs::mount
