// The replicated form of a pin, for readers that must outlast a node: `watch`, `diff` and `cp`. A
// holder pins up to 17 txids. Each pinned txid is one hidden snapshot, whatever the number of its
// holders, and ends with the last of them. See journal/pins.md.
#pragma once

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// Returns the earliest expiry time of any holder.
std::optional<WallTime> find_next_pin_expiry(Reader& reader);

// Removes a bounded number of the holders that have expired.
Status expire_pin_holders(Transaction& transaction);

// Call it when the snapshot at `txid` is deleted. Its holders, if any, lose that pin.
void erase_pinned_root(Transaction& transaction, Txid txid);

}  // namespace quorumfs::fs
