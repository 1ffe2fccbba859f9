// The requests with which a node follows the transactions that another node has applied.
#pragma once

#include <vector>

#include "fs/operations/applied_entry.h"
#include "protocol/message_type.h"

namespace quorumfs::replication {

// How a node receives new transactions.
struct FeedRoute {
  bool is_live = false;      // The path starts at a master that reaches a quorum.
  std::vector<NodeId> path;  // The read nodes between that master and this node, inclusive.
};

struct FeedPosition {
  Txid txid = 0;
  Digest root_digest;
  FeedRoute route;
  bool is_damaged = false;  // The node's tree has an unreadable page.
};

struct GetFeedPositionRequest {
  static constexpr MessageType kType{80};
  using Response = FeedPosition;
};

struct FeedTransaction {
  Buffer encoded_changes;  // A btree::ChangeSet.
  Digest root_digest;      // After the transaction.
  std::vector<fs::EmbeddedChunk> embedded_chunks;
};

// A batch ends with the first transaction that reaches this size.
constexpr size_t kMaxFeedBatchSize = kMiB;

struct FeedBatch {
  FeedPosition position;  // The newest one, which may lie after the last of `transactions`.
  std::vector<FeedTransaction> transactions;
  std::optional<Digest> base_digest;  // At the request's `after_txid`, if the node has reached it.
};

// Returns the transactions that follow `after_txid`, waiting up to `timeout` for the first one.
// Fails with txid_not_covered if the node no longer holds it, or if it exceeds a frame.
struct PollFeedRequest {
  static constexpr MessageType kType{81};
  using Response = FeedBatch;
  static constexpr size_t kMinFieldCount = 4;
  static constexpr uint32_t kOmissionWireVersion = 4;

  Txid after_txid = 0;
  Duration timeout{};
  bool includes_chunks = false;
  bool is_urgent = false;            // See ChangeFeed::is_urgent.
  bool omits_session_parts = false;  // See get_session_part_keys.
};

}  // namespace quorumfs::replication
