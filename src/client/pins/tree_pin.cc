#include "client/pins/tree_pin.h"

namespace quorumfs::client {
namespace {

// A lagging client reads without a quorum, so it does not wait long for one.
constexpr Duration kLaggingPinTimeout = 3s;

constexpr Duration kClusterRenewalInterval = kMaxClientPinLifetime / 6;
constexpr Duration kNodeRenewalInterval = 1s;

}  // namespace

Task<Result<std::unique_ptr<TreePin>>> TreePin::acquire(Client& client, Duration lifetime) {
  std::unique_ptr<TreePin> pin(new TreePin(client, lifetime));
  Result<Txid> txid = co_await pin->pin_in_cluster();
  pin->is_replicated_ = txid.has_value();
  // A refusal, as by a full volume, must not stop a read. A strict one needs a quorum anyway.
  if (!txid && (client.is_lagging() || !txid.has_error(ErrorCode::no_quorum))) {
    txid = co_await pin->pin_on_node();
  }
  pin->txid_ = QFS_CO_TRY(txid);
  pin->renewals_.spawn(pin->renew_periodically());
  co_return std::move(pin);
}

Task<> TreePin::release() {
  renewals_.cancel_all();
  if (is_replicated_) std::ignore = co_await holder_.renew_pins(0);
}

Task<Result<Txid>> TreePin::pin_in_cluster() {
  if (!client_.is_lagging()) co_return co_await holder_.pin_tree();
  Result<Txid> txid = ErrorCode::no_quorum;
  Notifier call_finished;
  const auto pin_tree = [&]() -> Task<> {
    txid = co_await holder_.pin_tree();
    call_finished.notify_all();
  };
  TaskScope call;
  call.spawn(pin_tree());
  co_await client_.get_runtime().wait_for(call_finished, kLaggingPinTimeout);
  co_return txid;
}

// The first query pins the root of the newest txid, which the target of a diff needs. A query at a
// recent txid renews its pin, or pins a rebuilt view on a node that has none.
Task<Result<Txid>> TreePin::pin_on_node() {
  QueryRequest request{.query = query::GetAttributes{}, .view_txid = txid_, .retains_view = true};
  if (txid_ == 0) request.view_txid = QFS_CO_TRY(co_await client_.send_query(request)).txid;
  co_return QFS_CO_TRY(co_await client_.send_query(request)).txid;
}

Task<> TreePin::renew_periodically() {
  while (true) {
    co_await client_.get_runtime().sleep_for(is_replicated_ ? kClusterRenewalInterval
                                                            : kNodeRenewalInterval);
    if (is_replicated_) {
      std::ignore = co_await holder_.renew_pins(1);
    } else {
      std::ignore = co_await pin_on_node();
    }
  }
}

}  // namespace quorumfs::client
