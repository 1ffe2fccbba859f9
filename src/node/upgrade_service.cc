#include "node/upgrade_service.h"

#include "fs/schema/command.h"

namespace quorumfs::node {
namespace {

constexpr Duration kFinalizeTimeout = 20s;
constexpr Duration kProposalInterval = 100ms;

}  // namespace

UpgradeService::UpgradeService(Runtime& runtime, RpcServer& server, consensus::ReplicatedLog& log,
                               const uint32_t& semantics_version)
    : runtime_(runtime), log_(log), semantics_version_(semantics_version) {
  server.add_request_handler<FinalizeUpgradeRequest>(
      kAdminRoles, [this](const PeerIdentity&, FinalizeUpgradeRequest request) {
        return finalize_upgrade(request);
      });
}

Task<Result<EmptyResponse>> UpgradeService::finalize_upgrade(FinalizeUpgradeRequest request) {
  QFS_CO_TRY(fs::check_semantics_version(request.semantics_version));
  const MonotonicTime deadline = runtime_.get_time() + kFinalizeTimeout;
  QFS_CO_TRY(co_await log_.assign_volume_id(deadline));
  const bool needs_key = request.semantics_version >= fs::kConfinementSemanticsVersion;
  const fs::Command raise{
      .body = fs::RaiseSemanticsVersion{request.semantics_version,
                                        needs_key ? runtime_.generate_secret() : ""}};
  while (semantics_version_ < request.semantics_version) {
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "the upgrade has not committed yet: version={}",
                           request.semantics_version);
    }
    std::ignore = log_.propose(encode_to_buffer(raise));
    co_await runtime_.sleep_for(kProposalInterval);
  }
  co_return {};
}

}  // namespace quorumfs::node
