// The calls of Client that open and create files.
#include <unistd.h>

#include "client/client.h"
#include "client/client_components.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxLeaseAttemptCount = 64;  // Outlasts a revocation of the session's leases.
constexpr Duration kLeaseRetryInterval = 50ms;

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
  const bool has_session = view_txid == 0 && !components_->options.is_offline;
  std::unique_ptr<FileHandle> file(new FileHandle(
      has_session ? components_->get_session() : nullptr, std::move(caller), attributes));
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

}  // namespace quorumfs::client
