// The calls of Client that open and create files.
#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "client/client.h"
#include "client/client_components.h"

namespace quorumfs::client {
namespace {

Task<Result<FileVersion>> query_version(View& view, Caller caller, query::GetAttributes check,
                                        Destination destination, Txid view_txid = 0) {
  auto response =
      co_await view.send_query({.caller = std::move(caller),
                                .query = std::move(check),
                                .view_txid = view_txid,
                                .includes_inodes = view_txid == 0 && view.is_strict_with_windows()},
                               destination);
  const Txid txid = response ? response->txid : 0;
  co_return FileVersion{txid, QFS_CO_TRY(take_answer<Attributes>(std::move(response)))};
}

// A mutation's result shows the middle of its transaction, which may change the file again.
FileVersion get_result_version(const MutationResult& result, bool is_lagging) {
  return {is_lagging ? result.txid - 1 : result.txid, *result.attributes};
}

}  // namespace

Task<Result<std::unique_ptr<FileHandle>>> Client::open_file(Caller caller, Location location,
                                                            uint32_t access_mask, Txid view_txid) {
  const bool writes = (access_mask & W_OK) != 0;
  if (writes && view_txid != 0) co_return ErrorCode::read_only;
  if (writes) QFS_CO_TRY(components_->check_writable());
  query::GetAttributes check{std::move(location), access_mask};
  if (view_txid != 0 || components_->options.is_offline) {
    FileVersion version{view_txid};
    CachedSnapshot* snapshot = components_->find_snapshot(view_txid);
    if (snapshot != nullptr && check.location.path.empty()) {
      version.attributes =
          QFS_CO_TRY(co_await get_attributes(caller, check.location.base, access_mask, view_txid));
    } else {
      version = QFS_CO_TRY(co_await query_version(components_->view, caller, std::move(check),
                                                  Destination::reader, view_txid));
    }
    std::unique_ptr<FileHandle> file(new FileHandle(nullptr, std::move(caller), version));
    file->view_txid_ = view_txid;
    file->access_mask_ = access_mask;
    co_return file;
  }

  auto file = co_await open_live_file(std::move(caller), std::move(check));
  // A read is never refused with EROFS.
  if (!writes && file.has_error(ErrorCode::no_quorum)) file.error().code = ErrorCode::timeout;
  co_return file;
}

Task<Result<std::unique_ptr<FileHandle>>> Client::open_live_file(Caller caller,
                                                                 query::GetAttributes check) {
  const bool writes = (check.access_mask & W_OK) != 0;
  bool has_session = false;
  if (is_lagging() && !writes) {
    has_session = co_await components_->try_to_confirm_session();
  } else {
    const auto session = co_await components_->confirm_session();
    // A reader needs no session if the credential cannot have one.
    if (!session && (writes || !session.has_error(ErrorCode::read_only))) co_return session.error();
    has_session = session.has_value();
  }
  const OpenSet::PendingOpen pending_open(*components_->open_set);
  components_->view.require_txid(pending_open.get_minimum_txid());

  const bool is_exposed = needs_external_cache(check.access_mask) && (has_session || is_lagging());
  const uint32_t access_mask = check.access_mask;
  const bool needs_lease = is_exposed && !is_lagging() && check.location.path.empty() &&
                           (writes || !components_->coverage.may_cover(check.location.base));
  // A recall that arrives from here on must not release the lease.
  const auto reader = needs_lease ? components_->readers.add_reader(check.location.base) : nullptr;
  const FileVersion version = QFS_CO_TRY(
      co_await check_open(caller, std::move(check), needs_lease, pending_open.get_minimum_txid()));
  std::unique_ptr<FileHandle> file(
      new FileHandle(components_->open_set, std::move(caller), version));
  file->access_mask_ = access_mask;
  if (version.attributes.link_count == 0 && has_session) {
    // The watermark may already be past the unlink, so only the open set can keep the file.
    const std::shared_ptr<Session> session = components_->get_session();
    QFS_CO_TRY(co_await session->report_open_set());
    QFS_CO_TRY(co_await query_version(components_->view, file->caller_, {file->get_location()},
                                      Destination::strict_reader));
  }
  if (is_exposed) QFS_CO_TRY(co_await expose_file(*file));
  co_return file;
}

// Checks the access in the cheapest way that is right, and requests the lease if that is one.
Task<Result<FileVersion>> Client::check_open(const Caller& caller, query::GetAttributes check,
                                             bool needs_lease, Txid minimum_txid) {
  View& view = components_->view;
  const bool is_strict = !is_lagging() || (check.access_mask & W_OK) != 0;
  CachedTree& tree = components_->tree;
  const bool names_inode = check.location.path.empty();
  if (names_inode && (view.is_strict_with_windows() ? !needs_lease : !is_strict)) {
    const auto file = QFS_CO_TRY(
        co_await tree.wait_for_attributes(caller, check.location.base, check.access_mask));
    if (file) co_return FileVersion{view.get_txid(), *file};
  }
  if (names_inode && !needs_lease) {
    // It may have been unlinked since that version, which the watermark must not have passed.
    const auto renamed = tree.find_renamed_file(caller, CallerDetail::complete, check.location.base,
                                                check.access_mask);
    if (renamed && renamed->txid >= minimum_txid) co_return *renamed;
  }
  // A leased file is still linked, so the session's watermark is below any unlink of it.
  const std::optional<Attributes> cached =
      names_inode ? tree.find_leased_file(caller, check.location.base, check.access_mask)
                  : std::nullopt;
  const std::shared_ptr<Session> session = components_->get_session();
  FileLeaseTable& leases = session->get_file_leases();
  if (needs_lease) components_->leases->start_maintenance();
  if (cached) {
    const FileVersion version{view.get_required_txid(), *cached};
    if (needs_lease) leases.cover_file(version);
    co_return version;
  }
  // Such a file may have been unlinked since its lookup, which the watermark must not have passed.
  LeaseManager* directories = names_inode ? components_->get_leases(0) : nullptr;
  const auto renamed = directories != nullptr
                           ? directories->find_renamed_file(caller, CallerDetail::complete,
                                                            check.location.base, check.access_mask)
                           : std::nullopt;
  if (renamed && renamed->txid >= minimum_txid) {
    if (needs_lease) leases.cover_file(*renamed);
    co_return *renamed;
  }
  if (needs_lease && !leases.is_held(check.location.base)) {
    co_return co_await leases.acquire_lease(check.location.base, caller, check.access_mask);
  }
  co_return co_await query_version(view, caller, std::move(check),
                                   is_strict ? Destination::strict_reader : Destination::reader);
}

bool Client::needs_external_cache(uint32_t access_mask) const {
  return components_->readers.get_cache() != nullptr && (access_mask & R_OK) != 0;
}

// Nothing may suspend between its end and the return of the open.
Task<Status> Client::expose_file(FileHandle& file) {
  const auto reader = components_->readers.add_reader(file.get_inode());
  file.reader_ = reader;
  if (is_lagging()) {
    file.version_ = QFS_CO_TRY(co_await components_->view.expose_file(*reader, file.version_));
    co_return {};
  }
  if ((file.access_mask_ & W_OK) == 0 &&
      !components_->get_session()->get_file_leases().is_held(file.get_inode()) &&
      QFS_CO_TRY(co_await components_->coverage.expose_file(*reader, file.version_))) {
    co_return {};
  }
  while (true) {
    const std::shared_ptr<Session> session = components_->get_session();
    components_->leases->start_maintenance();
    const auto version = co_await session->get_file_leases().expose_file(*reader, file.version_);
    if (version.has_error(ErrorCode::session_expired)) continue;
    file.version_ = QFS_CO_TRY(version);
    co_return {};
  }
}

std::optional<InodeId> Client::take_reserved_inode() {
  return components_->reserved_inodes.take_inode();
}

Task<Result<std::unique_ptr<FileHandle>>> Client::create_file(Caller caller,
                                                              operation::Create create) {
  QFS_CO_TRY(components_->check_writable());
  const std::shared_ptr<Session> session = QFS_CO_TRY(co_await components_->confirm_session());
  const OpenSet::PendingOpen pending_open(*components_->open_set);
  const bool is_exposed = needs_external_cache(create.access_mask);
  if (is_exposed && !is_lagging()) {
    create.lease_scope = LeaseScope::contents;
    components_->leases->start_maintenance();
  }
  const uint32_t access_mask = create.access_mask;
  InodePool& pool = components_->reserved_inodes;
  const bool refills = create.reserves_inodes = create.reserves_inodes && pool.start_refill();
  InodeId first_reserved_inode{};
  const absl::Cleanup finish_refill = [&] {
    if (refills) pool.finish_refill(session->has_ended() ? InodeId{} : first_reserved_inode);
  };
  const auto result = co_await components_->run_mutation(
      nullptr, {.caller = caller, .operation = std::move(create)}, {});
  QFS_CO_TRY(get_result_attributes(result));
  first_reserved_inode = result->first_reserved_inode;
  std::unique_ptr<FileHandle> file(new FileHandle(components_->open_set, std::move(caller),
                                                  get_result_version(*result, is_lagging())));
  file->was_created_ = result->was_created;
  file->access_mask_ = result->was_created && access_mask == 0 ? R_OK | W_OK : access_mask;
  if (components_->readers.get_cache() != nullptr) QFS_CO_TRY(co_await wait_for_view(result->txid));
  if (!is_exposed) co_return file;

  // A session that has not ended is the one in which the mutation ran.
  if (!is_lagging() && !session->has_ended()) session->get_file_leases().record_grant(*result);
  if (const Status status = co_await expose_file(*file); !status) {
    co_return make_error(ErrorCode::timeout,
                         "the create ran, but the file cannot be kept current: {}", status.error());
  }
  co_return file;
}

}  // namespace quorumfs::client
