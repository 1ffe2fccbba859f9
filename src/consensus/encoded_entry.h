#pragma once

#include <memory>
#include <tuple>

#include "base/result.h"
#include "consensus/log_entry.h"

namespace quorumfs::consensus {

// An entry with its encoding, which is the same on the wire and on disk. The commands are slices of
// `bytes`. The txid and the hash are not encoded: they follow from the preceding position.
struct EncodedEntry : LogEntry {
  Buffer bytes;
};

using EntryPointer = std::shared_ptr<const EncodedEntry>;

// Consecutive entries of one log, as a message or a disk write holds them.
struct EntryBatch {
  Txid get_last_txid() const { return previous.txid + entries.size(); }

  LogPosition previous;
  std::vector<Buffer> entries;
  Txid commit_txid = 0;  // At most the txid of the last entry.
};

EntryPointer encode_entry(const LogPosition& previous, Term term, WallTime timestamp,
                          std::optional<Membership> membership, std::vector<Buffer> commands);

// The results share no memory with `batch`. Fails with `corruption`.
Result<std::vector<EntryPointer>> decode_entries(const EntryBatch& batch);

// Returns the commands as slices of `entry`, which must be the `bytes` of an EncodedEntry.
std::vector<Buffer> list_entry_commands(const Buffer& entry);

// Orders positions by term, then by txid.
inline bool is_before(const LogPosition& left, const LogPosition& right) {
  return std::tie(left.term, left.txid) < std::tie(right.term, right.txid);
}

}  // namespace quorumfs::consensus
