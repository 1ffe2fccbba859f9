#pragma once

#include "client/client.h"

namespace quorumfs::client {

// A series of replicated pins, each of which keeps the tree at one txid readable on every node.
// They survive failovers, restarts and this process, and all end `lifetime` after the last call.
// Needs a quorum and semantics version 2, but no write access.
class PinHolder {
 public:
  // The first pin_tree continues the series with the same `label` that pins `resumed_txid`.
  PinHolder(Client& client, Duration lifetime, uint64_t label = 0, Txid resumed_txid = 0);

  // Pins a txid at or after `minimum_txid` and after the earlier pins, and returns it. The default
  // shows every change that was acknowledged before the call.
  Task<Result<Txid>> pin_tree(Txid minimum_txid = UINT64_MAX);

  // Extends the newest `keep_count` pins at or before `last_txid`, and releases the others.
  Task<Status> renew_pins(uint32_t keep_count, Txid last_txid = UINT64_MAX);

 private:
  Client& client_;
  operation::PinTree pin_;
};

}  // namespace quorumfs::client
