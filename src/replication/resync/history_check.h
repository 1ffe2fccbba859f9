// Tells a node that is behind or damaged from one that holds transactions which the others have
// lost, as when all masters were restored from backups. A resync would destroy their last copy.
#pragma once

#include "btree/tree.h"
#include "consensus/log_entry.h"
#include "protocol/message_type.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::replication {

// Identifies the entries that a tree has applied up to some txid. See fs/schema/term_starts.h.
using HistoryId = std::optional<consensus::LogPosition>;

// Masters and slaves only. Fails with `unavailable` unless the node has reached both txids.
struct GetHistoryIdRequest {
  static constexpr MessageType kType{86};
  using Response = HistoryId;

  Txid txid = 0;
  Txid minimum_txid = 0;
};

// Requires a tree that has reached `txid`.
Task<Result<HistoryId>> read_history_id(btree::Tree& tree, Txid txid);

// Returns the position of the last entry that the node behind `channel` has applied.
Task<Result<consensus::LogPosition>> fetch_applied_position(RpcChannel& channel);

}  // namespace quorumfs::replication
