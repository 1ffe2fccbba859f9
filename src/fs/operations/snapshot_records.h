// The records of one snapshot. Both changes fail with `retry` if they must wait for the next
// transaction.
#pragma once

#include "fs/operations/transaction.h"
#include "protocol/queries.h"

namespace quorumfs::fs {

// Sets the txid and the creation time of `snapshot`.
Status create_snapshot(Transaction& transaction, SnapshotInfo snapshot);

// Returns the snapshot's txid.
Result<Txid> delete_snapshot(Transaction& transaction, std::string_view name);

// Returns the txid of the newest snapshot, or zero.
Txid find_last_snapshot(Reader& reader);

}  // namespace quorumfs::fs
