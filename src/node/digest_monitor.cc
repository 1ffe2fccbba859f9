#include "node/digest_monitor.h"

#include <algorithm>

namespace quorumfs::node {
namespace {

constexpr size_t kMaxDigestCount = 65536;
constexpr Duration kCompareInterval = 1s;
constexpr int kMaxAttemptCount = 3;
constexpr Duration kApplyTimeout = 500ms;

struct GetDigestRequest {
  static constexpr MessageType kType{100};
  using Response = Digest;

  Txid txid = 0;
};

}  // namespace

DigestMonitor::DigestMonitor(Runtime& runtime, RpcServer& server, PeerChannels& peers,
                             std::function<void(const Error&)> report_fork)
    : runtime_(runtime), peers_(peers), report_fork_(std::move(report_fork)) {
  server.add_request_handler<GetDigestRequest>(
      kMasterRoles, [this](const PeerIdentity&, GetDigestRequest request) {
        return wait_for_digest(request.txid);
      });
  tasks_.spawn(compare_periodically());
}

void DigestMonitor::record_digest(Txid txid, Digest digest) {
  if (txid != last_txid_ + 1) digests_.clear();
  if (digests_.size() == kMaxDigestCount) digests_.pop_front();
  digests_.push_back(digest);
  last_txid_ = txid;
  digest_recorded_.notify_all();
}

Task<Status> DigestMonitor::confirm_digest() {
  for (int attempt = 1;; ++attempt) {
    // A master that has just restarted may not be connected yet.
    const Status status = co_await compare_digests();
    if (!status.has_error(ErrorCode::no_quorum) || attempt == kMaxAttemptCount) co_return status;
    co_await runtime_.sleep_for(kCompareInterval);
  }
}

Task<Status> DigestMonitor::compare_digests() {
  if (peers_.get_voter_count() == 0) {
    co_return make_error(ErrorCode::no_quorum,
                         "the tree is empty or damaged, and names no masters");
  }
  const Txid txid = last_txid_;
  const Digest local_digest = QFS_CO_TRY(co_await wait_for_digest(txid));
  const auto responses = co_await peers_.call_all(GetDigestRequest{txid}, 2 * kApplyTimeout);
  const auto count_peers = [&responses](Digest digest) -> size_t {
    return std::ranges::count_if(responses,
                                 [&](const auto& entry) { return entry.second == digest; });
  };

  const size_t agreeing_count = count_peers(local_digest) + 1;
  if (agreeing_count >= peers_.get_majority_size()) co_return {};
  for (const auto& [name, digest] : responses) {
    if (count_peers(digest) < peers_.get_majority_size()) continue;
    const Error error =
        make_error(ErrorCode::corruption,
                   "root digest differs from the majority's: txid={} digest={} majority_digest={}",
                   txid, to_string(local_digest), to_string(digest));
    report_fork_(error);
    co_return error;
  }
  co_return make_error(
      ErrorCode::no_quorum,
      "no majority confirms the root digest: txid={} agreeing_count={} response_count={}", txid,
      agreeing_count, responses.size() + 1);
}

Task<Result<Digest>> DigestMonitor::wait_for_digest(Txid txid) {
  const MonotonicTime deadline = runtime_.get_time() + kApplyTimeout;
  while (last_txid_ < txid && co_await runtime_.wait_until(digest_recorded_, deadline)) {
  }
  if (last_txid_ < txid || last_txid_ - txid >= digests_.size()) {
    co_return make_error(ErrorCode::txid_not_covered, "no root digest: txid={} applied_txid={}",
                         txid, last_txid_);
  }
  co_return digests_.rbegin()[last_txid_ - txid];
}

Task<> DigestMonitor::compare_periodically() {
  for (Txid confirmed_txid = 0;;) {
    co_await runtime_.sleep_for(kCompareInterval);
    const Txid txid = last_txid_;
    if (txid == confirmed_txid) continue;
    if (co_await compare_digests()) confirmed_txid = txid;
  }
}

}  // namespace quorumfs::node
