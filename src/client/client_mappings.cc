// The calls of Client that serve the writable shared mappings of a mount.
#include "client/client.h"
#include "client/client_components.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxRenewalCount = 4;  // A renewal that takes longer than the term proves nothing.

}  // namespace

bool Client::needs_mapping_lease(InodeId file) const {
  if (is_lagging()) return get_contents_lease(file).epoch == 0;
  Session* session = components_->session.get();
  return session != nullptr && !session->has_ended() && session->get_file_leases().is_covered(file);
}

Task<> Client::acquire_mapping_lease(InodeId file) {
  const std::shared_ptr<Session> session = components_->get_session();
  if (!components_->leases || !session->is_confirmed()) co_return;
  components_->leases->start_maintenance();
  co_await session->get_file_leases().acquire_mapping_lease(file);
}

void Client::release_mapping_lease(InodeId file) {
  if (components_->session) components_->session->get_file_leases().release_file(file);
}

void Client::retain_mapping_lease(InodeId file) {
  if (components_->session) components_->session->get_file_leases().retain_mapping_lease(file);
}

bool Client::can_restore_mapping_leases() const {
  const Session* session = components_->session.get();
  return session != nullptr && session->is_confirmed() &&
         components_->view.has_reached(session->get_lease_epoch_txid());
}

ContentsLease Client::get_contents_lease(InodeId file) const {
  Session* session = components_->session.get();
  if (session == nullptr || session->has_ended() || !session->get_file_leases().is_current(file)) {
    return {};
  }
  const LeaseCache& leases = *session->get_leases();
  return {session->get_id(), leases.get_epoch(), leases.is_term_valid(get_runtime().get_time())};
}

Task<bool> Client::confirm_contents_lease(InodeId file, ContentsLease lease) {
  const std::shared_ptr<Session> session = components_->session;
  for (size_t count = 0; lease.epoch != 0; ++count) {
    const ContentsLease current = get_contents_lease(file);
    if (current.session != lease.session || current.epoch != lease.epoch) break;
    if (current.is_valid) co_return true;
    if (count == kMaxRenewalCount || !co_await session->report_open_set()) break;
  }
  co_return false;
}

Task<Result<BufferChain>> Client::read_open_file(Caller caller, InodeId file, uint64_t offset,
                                                 uint64_t size, Txid view_txid) {
  const query::ReadFile read{.location = {file}, .offset = offset, .size = size, .is_open = true};
  const ReadOptions options{.view_txid = view_txid, .waits_for_view = false};
  co_return QFS_CO_TRY(co_await components_->reader.read_file(std::move(caller), read, options))
      .bytes;
}

}  // namespace quorumfs::client
