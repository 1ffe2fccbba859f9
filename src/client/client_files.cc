// The calls of Client that open files, and read, write and lock them.
#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "client/client.h"
#include "client/client_components.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxConcurrentPieceCount = 16;
constexpr size_t kMaxLeaseAttemptCount = 64;  // Outlasts a revocation of the session's leases.
constexpr Duration kLeaseRetryInterval = 50ms;
constexpr Duration kMinLockPollInterval = 1ms;
constexpr Duration kMaxLockPollInterval = 100ms;

Buffer get_piece(const Buffer& data, uint64_t offset) {
  return data.slice(offset, std::min(kMaxChunkSize, data.size() - offset));
}

// A read is never refused with EROFS, and needs no session if the credential cannot have one.
Status convert_session_error_for_read(Error error) {
  if (error.code == ErrorCode::read_only) return {};
  if (error.code == ErrorCode::no_quorum) error.code = ErrorCode::timeout;
  return error;
}

}  // namespace

Task<Result<std::unique_ptr<FileHandle>>> Client::open_file(Caller caller, Location location,
                                                            uint32_t access_mask, Txid view_txid) {
  const bool writes = (access_mask & W_OK) != 0;
  if (writes && view_txid != 0) co_return ErrorCode::read_only;
  if (writes) QFS_CO_TRY(components_->check_writable());
  if (view_txid == 0 && location.path.empty() && needs_file_lease(access_mask)) {
    auto file = co_await open_with_lease(caller, location.base, access_mask);
    if (file || writes) co_return file;
    QFS_CO_TRY(convert_session_error_for_read(file.error()));
  }
  // A leased file is still linked, so the session's watermark is below any unlink of it.
  if (const auto leased = find_leased_file(caller, location, access_mask, view_txid)) {
    std::unique_ptr<FileHandle> file(
        new FileHandle(components_->session, std::move(caller), *leased));
    file->requires_session_ = writes || !is_lagging();
    co_return file;
  }
  query::GetAttributes check{std::move(location), access_mask};
  if (writes || (view_txid == 0 && !is_lagging())) {
    co_return co_await open_at_master(caller, std::move(check));
  }
  auto checked_file = check.location.path.empty()
                          ? get_attributes(caller, check.location.base, access_mask, view_txid)
                          : query(caller, std::move(check), view_txid);
  const Attributes attributes = QFS_CO_TRY(co_await checked_file);
  std::unique_ptr<FileHandle> file(new FileHandle(
      view_txid == 0 ? components_->get_session() : nullptr, std::move(caller), attributes));
  file->view_txid_ = view_txid;
  file->requires_session_ = false;
  co_return file;
}

bool Client::needs_file_lease(uint32_t access_mask) const {
  return components_->contents_cache != nullptr && (access_mask & R_OK) != 0;
}

Task<Result<std::unique_ptr<FileHandle>>> Client::open_with_lease(const Caller& caller,
                                                                  InodeId inode,
                                                                  uint32_t access_mask) {
  const std::shared_ptr<Session> session = QFS_CO_TRY(co_await components_->confirm_session());
  FileLeaseTable& leases = session->get_file_leases();
  const std::shared_ptr<FileLease> lease = components_->leases->use_file_lease(inode);
  const uint64_t version = lease->version;
  const OpenSet::PendingOpen pending_open(session->get_open_set());
  std::optional<Attributes> attributes = find_leased_file(caller, {inode}, access_mask, 0);
  if (attributes) {
    leases.cover_lease(*lease);
  } else if (!leases.is_held(*lease)) {
    attributes = QFS_CO_TRY(co_await leases.acquire_lease(*lease, caller, access_mask));
  }
  std::unique_ptr<FileHandle> file;
  if (attributes && attributes->link_count > 0) {
    file.reset(new FileHandle(session, caller, *attributes));
  } else {
    file = QFS_CO_TRY(co_await open_at_master(caller, {{inode}, access_mask}));
  }
  QFS_CO_TRY(co_await attach_lease(*file, lease, version));
  co_return file;
}

// Returns once `lease` is valid. The ContentsCache learns of the file only then, so the attributes
// are read again unless they were requested at the lease's `version`.
Task<Status> Client::attach_lease(FileHandle& file, std::shared_ptr<FileLease> lease,
                                  std::optional<uint64_t> version) {
  FileLeaseTable& leases = file.session_->get_file_leases();
  size_t attempt_count = 0;
  while (!leases.is_term_valid() || !leases.is_held(*lease) || version != lease->version) {
    if (++attempt_count > kMaxLeaseAttemptCount) {
      co_return make_error(ErrorCode::no_quorum, "no valid lease was granted: inode={}",
                           lease->file);
    }
    if (!leases.is_term_valid()) {
      QFS_CO_TRY(co_await file.session_->report_open_set());
    } else if (!leases.is_held(*lease)) {
      version.reset();
      QFS_CO_TRY(co_await leases.acquire_lease(*lease, {}, 0));
      if (!leases.is_held(*lease)) co_await get_runtime().sleep_for(kLeaseRetryInterval);
    } else {
      const Semaphore::Permit permit = co_await lease->update_mutex.acquire();
      version = lease->version;
      file.attributes_ = QFS_CO_TRY(co_await query({}, query::GetAttributes{file.get_location()}));
    }
  }
  lease->is_suspended = false;
  file.lease_ = std::move(lease);
  co_return {};
}

Task<Result<std::unique_ptr<FileHandle>>> Client::open_at_master(const Caller& caller,
                                                                 query::GetAttributes check) {
  const auto confirmed = co_await components_->confirm_session();
  if (!confirmed) {
    if ((check.access_mask & W_OK) != 0) co_return confirmed.error();
    QFS_CO_TRY(convert_session_error_for_read(confirmed.error()));
  }
  const std::shared_ptr<Session> session = components_->get_session();
  const auto get_attributes = [&](query::GetAttributes request) {
    return extract_answer<Attributes>(components_->queries.send_query(
        {.caller = caller, .query = std::move(request)}, Destination::master));
  };

  const OpenSet::PendingOpen pending_open(session->get_open_set());
  const Attributes attributes = QFS_CO_TRY(co_await get_attributes(std::move(check)));
  std::unique_ptr<FileHandle> file(new FileHandle(session, caller, attributes));
  if (attributes.link_count == 0) {
    // The watermark may already be past the unlink, so only the open set can keep the file.
    const Status report = co_await session->report_open_set();
    if (!report) QFS_CO_TRY(convert_session_error_for_read(report.error()));
    QFS_CO_TRY(co_await get_attributes({file->get_location()}));
  }
  co_return file;
}

Task<Result<std::unique_ptr<FileHandle>>> Client::create_file(Caller caller,
                                                              operation::Create create) {
  QFS_CO_TRY(components_->check_writable());
  const std::shared_ptr<Session> session = QFS_CO_TRY(co_await components_->confirm_session());
  const OpenSet::PendingOpen pending_open(session->get_open_set());
  const bool needs_lease = needs_file_lease(create.access_mask);
  if (needs_lease) {
    create.lease_scope = LeaseScope::contents;
    components_->leases->start_maintenance();
  }
  const auto result = co_await components_->run_mutation(
      session, {.caller = caller, .operation = std::move(create)}, {});
  const Attributes attributes = QFS_CO_TRY(get_result_attributes(result));
  std::unique_ptr<FileHandle> file(new FileHandle(session, std::move(caller), attributes));
  if (result->was_created) file->create_txid_ = result->txid;
  if (!needs_lease || session->has_ended()) co_return file;

  const std::shared_ptr<FileLease> lease = components_->leases->use_file_lease(attributes.inode);
  const bool is_granted = session->get_file_leases().record_grant(*lease, *result);
  const Status status =
      co_await attach_lease(*file, lease, is_granted ? std::optional<uint64_t>(0) : std::nullopt);
  if (!status) {
    co_return make_error(ErrorCode::timeout, "the create ran, but its lease failed: {}",
                         status.error());
  }
  co_return file;
}

Task<Result<BufferChain>> Client::read_file(FileHandle& file, uint64_t offset, uint64_t size) {
  const auto leased_file = find_leased_file(file.caller_, file.get_location(), 0, file.view_txid_);
  if (leased_file && offset >= leased_file->size && !file.session_->has_ended()) {
    co_return BufferChain();
  }
  auto bytes = co_await components_->reader.read_file(
      file.caller_,
      {.location = file.get_location(), .offset = offset, .size = size, .is_open = true},
      file.view_txid_, &file.read_pattern_, leased_file.has_value());
  // The check comes last: it proves that the session's locks were still held during the read.
  if (file.requires_session_ && !file.session_->is_confirmed() &&
      !bytes.has_error(ErrorCode::timeout)) {
    const Status status = co_await file.session_->wait_until_confirmed();
    if (!status) QFS_CO_TRY(convert_session_error_for_read(status.error()));
  }
  co_return bytes;
}

Task<Result<BufferChain>> Client::read_file(Caller caller, Location location, uint64_t offset,
                                            uint64_t size, Txid view_txid) {
  return components_->reader.read_file(
      std::move(caller), {.location = std::move(location), .offset = offset, .size = size},
      view_txid, nullptr);
}

Task<Result<MutationResult>> Client::mutate_file(FileHandle& file, Operation operation,
                                                 Buffer data) {
  if (!file.session_) co_return ErrorCode::read_only;
  co_return co_await components_->run_mutation(
      file.session_, {.caller = file.caller_, .operation = std::move(operation)}, std::move(data));
}

Task<Status> Client::write_file(FileHandle& file, uint64_t offset, Buffer data) {
  if (offset > kMaxFileSize - data.size()) co_return ErrorCode::file_too_large;
  uint64_t started_size = 0;
  const size_t piece_count = align_up(data.size(), kMaxChunkSize) / kMaxChunkSize;
  if (piece_count <= 1) co_return co_await write_pieces(file, offset, data, started_size);
  std::vector<Task<Status>> writers;
  while (writers.size() < std::min(piece_count, kMaxConcurrentPieceCount)) {
    writers.push_back(write_pieces(file, offset, data, started_size));
  }
  co_return co_await run_concurrently(std::move(writers));
}

Task<Status> Client::write_pieces(FileHandle& file, uint64_t offset, const Buffer& data,
                                  uint64_t& started_size) {
  while (started_size < data.size()) {
    Buffer piece = get_piece(data, started_size);
    operation::Write write{
        .location = file.get_location(), .offset = offset + started_size, .is_open = true};
    started_size += piece.size();
    const auto result = co_await mutate_file(file, std::move(write), std::move(piece));
    if (!result) {
      started_size = data.size();  // Stops the other writers.
      co_return result.error();
    }
  }
  co_return {};
}

Task<Result<uint64_t>> Client::append_file(FileHandle& file, Buffer data) {
  const operation::Write append{.location = file.get_location(), .appends = true, .is_open = true};
  const MutationResult first = QFS_CO_TRY(co_await mutate_file(file, append, get_piece(data, 0)));
  for (uint64_t offset = kMaxChunkSize; offset < data.size(); offset += kMaxChunkSize) {
    QFS_CO_TRY(co_await mutate_file(file, append, get_piece(data, offset)));
  }
  co_return first.offset;
}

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
