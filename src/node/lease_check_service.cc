#include "node/lease_check_service.h"

#include "fs/operations/mutation_checks.h"
#include "fs/schema/reader.h"

namespace quorumfs::node {
namespace {

// With an `owner`, the session of another counts as ended.
Result<LeaseCheck> read_lease_check(btree::RecordSource& source, SessionId id,
                                    std::optional<uint64_t> owner) {
  fs::Reader reader(source);
  const std::optional<fs::Session> session = reader.find_session(id);
  const bool extends_term = reader.read_volume().semantics_version >= 4 && session &&
                            session->owner == owner.value_or(session->owner) &&
                            !session->has_expiring_leases();
  QFS_TRY(reader.get_status());
  return LeaseCheck{source.get_txid(), extends_term ? session->lease_epoch : 0};
}

}  // namespace

LeaseCheckService::LeaseCheckService(RpcServer& server, std::function<Task<Status>()> pass_barrier,
                                     OpenSource open_source)
    : pass_barrier_(std::move(pass_barrier)), open_source_(std::move(open_source)) {
  server.add_request_handler<CheckLeasesRequest>(
      kAllCredentials, [this](const PeerIdentity& peer, CheckLeasesRequest request) {
        return handle_request(request.session, peer.confinement
                                                   ? std::optional(fs::compute_owner(peer))
                                                   : std::nullopt);
      });
}

void LeaseCheckService::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("lease_checks_total", request_count_);
}

Task<Result<LeaseCheck>> LeaseCheckService::handle_request(SessionId session,
                                                           std::optional<uint64_t> owner) {
  ++request_count_;
  QFS_CO_TRY(co_await pass_barrier_());
  const std::unique_ptr<btree::RecordSource> source = open_source_();
  co_return co_await btree::run_read(*source,
                                     [&] { return read_lease_check(*source, session, owner); });
}

}  // namespace quorumfs::node
