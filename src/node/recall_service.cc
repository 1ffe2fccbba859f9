#include "node/recall_service.h"

#include <absl/cleanup/cleanup.h>

#include "btree/tree_reader.h"
#include "fs/operations/mutation_checks.h"
#include "fs/queries/query.h"
#include "fs/schema/reader.h"

namespace quorumfs::node {
namespace {

constexpr Duration kMaxWait = 60s;

}  // namespace

RecallService::RecallService(Runtime& runtime, RpcServer& server, btree::Tree& tree)
    : runtime_(runtime), tree_(tree) {
  server.add_request_handler<WaitForRecallsRequest>(
      kAllCredentials, [this](const PeerIdentity& peer, WaitForRecallsRequest request) {
        return handle_request(request, fs::compute_owner(peer));
      });
}

void RecallService::notify_sessions(const std::vector<SessionId>& sessions) {
  for (const SessionId session : sessions) {
    const auto entry = waiters_.find(session);
    if (entry == waiters_.end()) continue;
    entry->second.last_recall_txid = tree_.get_txid();
    entry->second.lease_recalled.notify_all();
  }
}

Task<Result<LeaseRecalls>> RecallService::handle_request(WaitForRecallsRequest request,
                                                         uint64_t owner) {
  SessionWaiters& waiters = waiters_[request.session];
  ++waiters.request_count;
  const absl::Cleanup unregister = [&] {
    if (--waiters.request_count == 0) waiters_.erase(request.session);
  };

  LeaseRecalls recalls = QFS_CO_TRY(co_await read_recalls(request.session, owner));
  const bool has_recalls = !recalls.directories.empty() || !recalls.files.empty();
  if (has_recalls && recalls.txid > request.after_txid) co_return recalls;
  if (waiters.last_recall_txid <= recalls.txid) {
    co_await runtime_.wait_for(waiters.lease_recalled, std::clamp(request.timeout, {}, kMaxWait));
  }
  co_return co_await read_recalls(request.session, owner);
}

Task<Result<LeaseRecalls>> RecallService::read_recalls(SessionId session, uint64_t owner) {
  btree::TreeReader reader(tree_);
  co_return co_await btree::run_read(reader, [&]() -> Result<LeaseRecalls> {
    const std::optional<fs::Session> holder = fs::Reader(reader).find_session(session);
    if (holder && holder->owner != owner) {
      return make_error(ErrorCode::unauthorized,
                        "session belongs to another credential: session={}", session);
    }
    return fs::read_lease_recalls(reader, session);
  });
}

}  // namespace quorumfs::node
