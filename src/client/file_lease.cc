#include "client/file_lease.h"

#include "client/session.h"

namespace quorumfs::client {
namespace {

// The cluster refuses the lease while a change waits for a recall, for at most 3 s.
constexpr Duration kGrantTimeout = 4s;
constexpr Duration kMinRetryInterval = 1ms;
constexpr Duration kMaxRetryInterval = 50ms;

}  // namespace

bool FileLease::is_valid() const {
  return recall_txid_ < grant_txid_ && !session_->has_ended() &&
         session_->get_leases()->get_epoch() <= epoch_;
}

Task<bool> FileLease::acquire_lease() {
  const MutateRequest request{.operation = operation::AcquireLease{{file_}, LeaseScope::contents}};
  const MonotonicTime deadline = runtime_.get_time() + kGrantTimeout;
  for (Duration interval = kMinRetryInterval; runtime_.get_time() < deadline;
       interval = std::min(2 * interval, kMaxRetryInterval)) {
    const auto result = co_await session_->submit(request);
    if (!result) break;
    if (result->lease_scope == LeaseScope::contents) {
      epoch_ = result->lease_epoch;
      grant_txid_ = result->txid;
      co_return true;
    }
    co_await runtime_.sleep_for(interval);
  }
  co_return false;
}

Task<> FileLease::release_lease() {
  // After a failure the cluster revokes the lease by expiry.
  std::ignore = co_await session_->submit({.operation = operation::ReleaseLeases{{file_}}});
}

void FileLease::record_recall(Txid txid) {
  recall_txid_ = txid;
  recall_received_.notify_all();
}

}  // namespace quorumfs::client
