// The stream of changes and claims that keeps the cache of a client current.
#pragma once

#include <optional>
#include <vector>

#include "base/codec.h"
#include "protocol/message_type.h"
#include "protocol/queries.h"
#include "protocol/window_messages.h"

namespace quorumfs {

constexpr size_t kMaxWatchCount = 1 << 19;  // Of one subscription.
constexpr Duration kMaxSubscriptionWait = 5s;

// Identifies one version of an inode. Each change of its attributes, entries, xattrs or data sets a
// change_time of its own, so a fingerprint never recurs. An absent inode has the fingerprint zero.
inline Checksum compute_fingerprint(const std::optional<Attributes>& attributes) {
  return attributes ? compute_checksum(encode_to_buffer(*attributes).view()) : 0;
}

struct Watch {
  InodeId inode{};
  Checksum fingerprint = 0;  // Of the version that the client holds.
  Txid txid = 0;             // At which that version was valid. The node may rely on it.
};

// How a directory differs from an earlier version, apart from its attributes.
struct EntryChanges {
  InodeId parent{};
  std::vector<EntryRange> ranges;  // They cover each entry that was added or removed.
};

struct InodeChange {
  InodeId inode{};
  std::optional<Attributes> attributes;  // Unset if the inode no longer exists.
  // Relative to the version that the client holds. Unset if there are too many, or if the
  // credential may not list the directory.
  std::optional<EntryChanges> changed_entries;
};

struct InodeClaim {
  InodeId inode{};
  ClaimScope scope = ClaimScope::none;
  bool is_own = false;  // Only the client's session may use it.
};

// What an update adds from the first window of its subscription on.
struct ClaimReport {
  // The claim at the update's txid of each watched inode, if that has changed after the
  // acknowledged txid. An inode that is new to the subscription is listed if it has a claim.
  std::vector<InodeClaim> claims;
  // The reports list each claim that `session` has lost after `first_txid`, watched or not.
  SessionId session{};
  Txid first_txid = 0;
  std::vector<InodeRange> lost_claims;
  bool is_awaited = false;  // A writer may be waiting for the acknowledgement.
};

// Until `wait_time` plus `length` after the request was sent, no watched inode changes beyond its
// claim, and no other session uses an own claim, unless the client has acknowledged a report of it.
struct WindowGrant {
  Duration wait_time{};      // Of the request in the node.
  Duration length{};         // Zero if the node cannot grant one at present.
  bool is_supported = true;  // False until the upgrade to semantics version 4 is finalized.
};

struct SubscriptionUpdate {
  static constexpr size_t kMinFieldCount = 4;

  Txid txid = 0;
  // The state at `txid` of each watched inode that changed after the acknowledged txid, or that
  // this request added with another fingerprint.
  std::vector<InodeChange> changes;
  Duration unused_feed_wait{};  // See QueryResponse.
  // Sorted. See `lists_all_changes`. Unset if the node's feed lacks a transaction, or if there are
  // too many.
  std::optional<std::vector<InodeId>> changed_inodes;
  std::optional<WindowGrant> window;  // If it was requested.
  std::optional<ClaimReport> report;
};

// Edits the set of inodes that the node watches for this connection, and returns their changes. Any
// node answers. A client must await the response before its next request, unless `added` is empty.
// After an error it must begin a new subscription:
// - not_found: the node has dropped it, or had a gap in its feed;
// - overloaded: it would exceed a limit;
// - unavailable: as for QueryRequest.
struct UpdateSubscriptionRequest {
  static constexpr MessageType kType{15};
  using Response = SubscriptionUpdate;
  static constexpr size_t kMinFieldCount = 8;

  uint64_t subscription = 0;  // Chosen at random.
  uint64_t sequence = 0;      // Counts the requests. The first, 1, replaces any other subscription.
  Txid acknowledged_txid = 0;  // Of the last response that the client has processed.
  Txid minimum_txid = 0;
  std::vector<InodeId> removed;
  std::vector<Watch> added;  // At most kMaxListedInodeCount. Each replaces any watch of its inode.
  // Without changes, the response waits this long for one, or until the next request arrives.
  Duration timeout{};
  // Requests every inode, watched or not, that may have changed after `acknowledged_txid`. That
  // covers the watches that the client has not added yet, such as those of an earlier subscription.
  bool lists_all_changes = false;
  // Both from kWindowWireVersion on. Until a response has had a ClaimReport, the first needs a
  // `timeout` of zero.
  std::optional<WindowRequest> window;
  std::optional<Txid> acknowledged_claim_txid;  // Set if it is below `acknowledged_txid`.
  // Watched inodes whose foreign claims have made a call wait. At most kMaxReleasedClaimCount.
  std::vector<InodeId> contended_inodes;
};

}  // namespace quorumfs
