// The requests with which a node reads the difference to the tree of a master or a slave. One that
// names a root fails with txid_not_covered unless that root is a snapshot or pinned.
#pragma once

#include "btree/diff.h"
#include "btree/page_repair.h"
#include "btree/range_digest.h"
#include "protocol/message_type.h"

namespace quorumfs::replication {

struct RootSummary {
  Txid txid = 0;
  Digest digest;

  bool operator==(const RootSummary&) const = default;
};

struct TreeSummary {
  RootSummary root;
  std::vector<RootSummary> snapshots;  // Those that exist at `root`, oldest first.

  bool operator==(const TreeSummary&) const = default;
};

// Pins the root at `preferred_txid` if the node is about to reach it, and otherwise the newest one.
// That lets several nodes pin the same root under load. The pin includes the root's snapshots, even
// if they are deleted, and lasts for kResyncPinTerm after the last request that names the root.
struct PinRootRequest {
  static constexpr MessageType kType{83};
  using Response = TreeSummary;

  Txid minimum_txid = 0;  // Fails with `unavailable` if the node is behind it.
  Txid preferred_txid = 0;
};

struct DiffResponse {
  btree::DiffBatch batch;
  btree::DiffStatistics statistics;
  std::string split_key;  // If not empty, divides the rest of the range into two similar parts.
};

// Returns the first batch of the changes in `range` between `base_txid` and a root.
struct DiffRequest {
  static constexpr MessageType kType{84};
  using Response = DiffResponse;

  Txid root_txid = 0;
  Txid base_txid = 0;
  btree::KeyRange range;
  bool includes_split_key = false;
};

// Returns the result of btree::split_range.
struct SplitRangeRequest {
  static constexpr MessageType kType{85};
  using Response = std::vector<btree::RangeDigest>;

  Txid root_txid = 0;
  btree::KeyRange range;
};

// Returns the result of btree::read_range_version, with which the caller repairs a leaf.
struct FetchRangeRequest {
  static constexpr MessageType kType{87};
  using Response = std::vector<btree::DiffRecord>;

  btree::RangeVersion version;
};

}  // namespace quorumfs::replication
