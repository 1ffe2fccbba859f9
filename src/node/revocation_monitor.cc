#include "node/revocation_monitor.h"

#include "fs/schema/key.h"

namespace quorumfs::node {
namespace {

constexpr Duration kLoadInterval = 250ms;

}  // namespace

RevocationMonitor::RevocationMonitor(Runtime& runtime, Network& network, QueryExecutor& executor,
                                     const replication::ChangeFeed& feed)
    : runtime_(runtime), network_(network), executor_(executor), feed_(feed) {
  tasks_.spawn(load_periodically());
}

Task<Status> RevocationMonitor::check_peer(const PeerIdentity& peer) {
  if (!skip_unrelated_transactions()) QFS_CO_TRY(co_await load_revocations());
  co_return network_.check_not_revoked(peer);
}

// Returns true if that reaches the feed's txid.
bool RevocationMonitor::skip_unrelated_transactions() {
  for (; txid_ < feed_.get_txid(); ++txid_) {
    const btree::ChangeSet* changes = feed_.find_changes(txid_ + 1);
    if (changes == nullptr || !fs::select_changes(*changes, fs::KeySpace::revocation).empty()) {
      return false;
    }
  }
  return true;
}

Task<Status> RevocationMonitor::load_revocations() {
  const Semaphore::Permit permit = co_await load_mutex_.acquire();
  if (skip_unrelated_transactions()) co_return {};
  const QueryRequest request{.query = query::ListRevocations{revocation_count_}};
  const QueryResponse response = QFS_CO_TRY(co_await executor_.run_query(request));
  if (!response.answer) {
    co_return make_error(ErrorCode::unavailable, "cannot read the revocations: {}",
                         response.answer.error());
  }
  for (const uint64_t serial_number : std::get<std::vector<uint64_t>>(*response.answer)) {
    network_.revoke_credential(serial_number);
    ++revocation_count_;
  }
  txid_ = std::max(txid_, response.txid);
  co_return {};
}

// Covers the requests that return no data, and idle connections. A cache that nobody
// uses yet reads nothing, since its upstream may still be a master.
Task<> RevocationMonitor::load_periodically() {
  while (true) {
    if (network_.get_statistics().connection_count > 0) std::ignore = co_await load_revocations();
    co_await runtime_.sleep_for(kLoadInterval);
  }
}

}  // namespace quorumfs::node
