// The requests with which slaves and caches answer strict queries. See journal/read-barriers.md.
#pragma once

#include "base/checksum.h"
#include "protocol/client_messages.h"
#include "protocol/window_messages.h"

namespace quorumfs {

constexpr uint32_t kBarrierWireVersion = 4;

// A slave or cache answers `request` at or after the txid of a barrier round that began after it
// arrived, or fails with `unavailable`. It has its own type so that an older node, which would
// answer a QueryRequest without a barrier, cannot answer it at all.
struct StrictQueryRequest {
  static constexpr MessageType kType{12};
  using Response = QueryResponse;

  QueryRequest request;
};

// A committed transaction, and the root digest after it.
struct BarrierPosition {
  Txid txid = 0;
  Digest root_digest;
};

// From a read node to a master. The response includes every transaction whose result a client or a
// node had seen before the request arrived.
struct ReadBarrierRequest {
  static constexpr MessageType kType{13};
  using Response = BarrierPosition;

  // The master proposes both, and waits for neither.
  std::optional<WindowNode> registration;
  std::vector<InodeId> contended_inodes;  // Their idle claims are released.
};

// A holder may check its leases for this long after it sent a RenewSession that succeeded.
constexpr Duration kLeaseCheckPeriod = 3s;

struct LeaseCheck {
  Txid txid = 0;
  // The session's lease epoch, or zero if only a RenewSession can extend the term: because a lease
  // is recalled, the session has ended, or the semantics version is below 4.
  uint64_t lease_epoch = 0;
};

// Any node answers after a barrier. A response with an epoch extends the lease term as a
// RenewSession does, without a commit. See journal/lease-checks.md.
struct CheckLeasesRequest {
  static constexpr MessageType kType{16};
  using Response = LeaseCheck;

  SessionId session{};
};

struct ReadLoad {
  uint64_t client_count = 0;  // The connections that have recently sent a query.
};

// Any node answers at once, unless it has never caught up.
struct GetReadLoadRequest {
  static constexpr MessageType kType{14};
  using Response = ReadLoad;
};

}  // namespace quorumfs
