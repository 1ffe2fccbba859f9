#pragma once

#include "base/task_scope.h"
#include "client/pins/pin_holder.h"

namespace quorumfs::client {

// Keeps the whole tree readable at one txid for as long as it exists. Pass that as `view_txid`.
//
// The pin is replicated if the cluster can do that. Otherwise (before `upgrade finalize`, on a full
// volume, or for a lagging or offline client without a quorum) it is one on the answering node,
// within the limits of replication/pins/pin_service.h. Once a pin is lost, reads fail with
// txid_not_covered.
class TreePin {
 public:
  // A replicated pin outlasts a paused or killed process by `lifetime`. `client` outlives the pin.
  static Task<Result<std::unique_ptr<TreePin>>> acquire(Client& client,
                                                        Duration lifetime = kMaxClientPinLifetime);

  Txid get_txid() const { return txid_; }

  // If true, the txid is that of a snapshot.
  bool is_replicated() const { return is_replicated_; }

  // Ignores a failure, because the pin expires.
  Task<> release();

 private:
  TreePin(Client& client, Duration lifetime) : client_(client), holder_(client, lifetime) {}

  Task<Result<Txid>> pin_in_cluster();
  Task<Result<Txid>> pin_on_node();
  Task<> renew_periodically();

  Client& client_;
  PinHolder holder_;
  Txid txid_ = 0;
  bool is_replicated_ = false;
  TaskScope renewals_;
};

}  // namespace quorumfs::client
