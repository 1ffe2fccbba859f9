// The request with which a cache gets records from a master, a slave or another cache.
#pragma once

#include "protocol/message_type.h"
#include "replication/cache/record_range.h"

namespace quorumfs::replication {

// A range that the sender holds as of `txid`.
struct StaleRange {
  btree::KeyRange keys;
  Txid txid = 0;
  Digest digest;  // Of its records. Stamps do not reveal that they came from a forked node.

  bool operator==(const StaleRange&) const = default;
};

struct FillResponse {
  Txid txid = 0;
  std::optional<RecordRange> range;  // Absent if the stale range is still valid at `txid`.
  Digest root_digest;                // At `txid`.
};

// Returns a range around `key` from the newest transaction. Fails with `unavailable` if the node
// does not reach `minimum_txid` soon.
struct FillRequest {
  static constexpr MessageType kType{82};
  using Response = FillResponse;

  std::string key;
  Txid minimum_txid = 0;
  std::optional<StaleRange> stale_range;  // Contains `key`. Its txid is at most `minimum_txid`.
  Txid snapshot_txid = 0;  // Selects that snapshot instead. Fails with txid_not_covered.
};

}  // namespace quorumfs::replication
