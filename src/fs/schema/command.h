// What the log holds, encoded with base/codec.h. Fields and alternatives are append-only.
#pragma once

#include <variant>

#include "fs/schema/anchor.h"
#include "fs/schema/claims.h"
#include "fs/schema/semantics_version.h"
#include "io/network.h"
#include "protocol/client_messages.h"

namespace quorumfs::fs {

constexpr Duration kSessionTimeout = 15s;

// A chunk that a majority of the members of `membership_epoch` holds durably.
struct StoredChunk {
  ChunkReference chunk;
  uint64_t membership_epoch = 0;
};

// Data that the master did not store because the volume was full, so that its disks may be too. The
// command gets the request's earlier result if there is one, and else no_space or `retry`.
struct UnstoredChunk {
  uint32_t stored_size = 0;
};

constexpr uint32_t kMatchingSemanticsVersion = 4;

struct MatchedRange {
  uint32_t gap_size = 0;  // The bytes of the remainder that precede it.
  ChunkRange range;
};

// Data of which `ranges` are equal to those of existing chunks. A majority of the members of
// `membership_epoch` holds each of them durably. From kMatchingSemanticsVersion on.
struct MatchedData {
  std::vector<MatchedRange> ranges;
  uint64_t membership_epoch = 0;
  std::variant<Buffer, StoredChunk> remainder;  // All other bytes, as one chunk.
};

// The data of a Create or Write. A Buffer is empty or has passed chunk::validate_chunk.
using MutationData = std::variant<Buffer, StoredChunk, UnstoredChunk, MatchedData>;

struct ClientMutation {
  static constexpr size_t kMinFieldCount = 5;

  RequestId id;
  Caller caller;
  uint64_t owner = 0;  // From compute_owner. A session serves only the owner that opened it.
  Operation operation;
  MutationData data;
  Preconditions preconditions;  // From kPreconditionSemanticsVersion on.
  Txid ready_txid = 0;          // The claims up to it are ready. From kClaimSemanticsVersion on.
  std::vector<Anchor> anchors;  // Of `data`. From kMatchingSemanticsVersion on.
};

// Makes every later reference to a new chunk of `segment` fail with `retry`. Idempotent.
struct SealSegment {
  SegmentId segment{};
};

// Each has no effect if the session's number has changed.
struct ExpireLeases {
  SessionId session{};
  uint64_t lease_renewal_number = 0;
};

struct ExpireSession {
  SessionId session{};
  uint64_t renewal_number = 0;
};

struct SetCapacity {
  static constexpr size_t kMinFieldCount = 1;

  uint64_t capacity_bytes = 0;  // Zero, the initial value, means no limit.
  // The disks have just enough room left for deleting every file. From semantics version 2 on.
  bool is_reserve_in_use = false;
  // Bounds Volume::get_embedded_bytes, unless it is zero. From semantics version 3 on.
  uint64_t max_embedded_bytes = 0;
};

// Does a bounded part of the deferred work, and reclaims orphans up to `orphan_watermark`.
struct RunFollowUp {
  Txid orphan_watermark = 0;
};

// Propose it only when every master supports `version`.
struct RaiseSemanticsVersion {
  static constexpr size_t kMinFieldCount = 1;

  uint32_t version = 0;
  std::string seal_key;  // From kConfinementSemanticsVersion on. The volume keeps the first.
};

// Creates or deletes one snapshot, if that is due at the time of the transaction.
struct RunSnapshotAction {};

// A range of the decoded bytes of a chunk.
struct ChunkInterval {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Moves all extents of `source` to `copy`, which is the concatenation of its `intervals`.
struct CompactChunk {
  ChunkReference source;
  std::vector<ChunkInterval> intervals;
  StoredChunk copy;
};

// Releases some of the idle claims. From kClaimSemanticsVersion on, like the next command.
struct ReleaseClaims {
  std::vector<InodeId> contended_inodes;  // If there are any, only their claims are examined.
};

struct UpdateWindowNode {
  // Propose `remove` only once the windows from before the retirement in `record` have ended.
  enum class Step : uint8_t { add, retire, remove };

  Step step{};
  WindowNodeRecord record;
};

// Lets the master that chose `token` name chunks in `generation`, if that is the next one of a
// segment that can be reopened. From semantics version 4 on.
struct ReopenSegment {
  SegmentId segment{};
  uint64_t generation = 0;
  uint64_t token = 0;
};

using CommandBody = std::variant<ClientMutation, SealSegment, ExpireLeases, ExpireSession,
                                 SetCapacity, RunFollowUp, RaiseSemanticsVersion, RunSnapshotAction,
                                 CompactChunk, ReleaseClaims, UpdateWindowNode, ReopenSegment>;

struct Command {
  uint64_t tag = 0;  // Returned with the result, so that the proposer can recognize it.
  CommandBody body;
};

}  // namespace quorumfs::fs
