// The requests that clients send to nodes.
#pragma once

#include "base/result.h"
#include "protocol/message_type.h"
#include "protocol/operations.h"
#include "protocol/preconditions.h"
#include "protocol/queries.h"
#include "protocol/quorum_rule.h"
#include "protocol/topology.h"

namespace quorumfs {

// Identifies a mutation, so that it runs once however many copies reach however many masters.
struct RequestId {
  SessionId session{};
  uint64_t sequence = 0;  // Starts at 1.
  // The lowest sequence whose result the client still awaits. Lower ones never run after this one.
  uint64_t sequence_floor = 0;
};

// Random, and chosen by a client. Zero is none.
enum class SubscriberId : uint64_t {};

struct Voter {
  NodeId node{};
  uint64_t incarnation = 0;
};

// The result of a mutation in the log entry (term, txid), which may never commit. It holds once a
// quorum of `voters` has sent a DirectAcknowledgement of that term and at least that txid.
struct TentativeResult {
  Term term = 0;
  Txid txid = 0;
  std::vector<Voter> voters;
  Result<MutationResult> result;
};

// Up to `durable_txid`, the disk of `sender` holds the log of the sequencer of `term`.
struct DirectAcknowledgement {
  Voter sender;
  DiskState disk_state = DiskState::stale;
  Term term = 0;
  Txid durable_txid = 0;
};

// Masters only. Until it returns after kLifetime, the master acknowledges the entries that hold a
// MutateRequest with `subscriber`. It may omit any acknowledgement.
struct SubscribeAcknowledgementsRequest {
  static constexpr MessageType kType{19};
  static constexpr Duration kLifetime = 30s;
  using PartialResponse = DirectAcknowledgement;
  using Response = EmptyResponse;

  SubscriberId subscriber{};
};

constexpr uint32_t kStagingWireVersion = 4;

// Stands for a chunk that a majority holds, and that no file refers to yet. Only the master that
// issued it accepts it, once, from the same credential and for a few seconds.
struct StagingTicket {
  std::string master_name;
  uint64_t id = 0;
};

// Masters only. Stores a chunk ahead of its MutateRequest, so that a client can transfer several
// at once and still commit them in order. It changes no file.
struct StageChunkRequest {
  static constexpr MessageType kType{18};
  using Response = uint64_t;  // The ID of a StagingTicket.

  Buffer encoded_chunk;
  // Of the write that will follow. They only select the files that the data is matched with.
  Caller caller;
  InodeId file{};
  std::optional<uint64_t> offset;  // Absent for an append.
};

// Masters only. These errors are not the operation's result, and the client may send it again:
// - no_quorum, unavailable, overloaded: this copy was refused before it was forwarded;
// - retry: this copy had no effect, for example because a lease is being recalled;
// - timeout: this copy may have run, or may still run.
struct MutateRequest {
  static constexpr MessageType kType{1};
  static constexpr size_t kMinFieldCount = 5;
  using PartialResponse = TentativeResult;
  using Response = MutationResult;

  RequestId id;
  Caller caller;
  Operation operation;
  Buffer encoded_chunk;       // The data of a Write or Create, from chunk::encode_chunk.
  SubscriberId subscriber{};  // Requests a TentativeResult and direct acknowledgements.
  Preconditions preconditions;
  std::optional<StagingTicket> ticket;  // Replaces `encoded_chunk`. An invalid one gives `retry`.
};

// Who holds the descriptor through which a query reads.
struct SessionClaim {
  SessionId session{};
  uint64_t owner = 0;  // Set by the node that authenticates the client. See fs::compute_owner.
};

struct QueryResponse {
  Txid txid = 0;  // The transaction that `answer` shows, an error included.
  Result<QueryAnswer> answer;
  // The request waited long for admission, so the client must keep fewer in flight.
  bool is_congested = false;
  bool is_root_allowed = false;      // By the client's credential.
  std::vector<FetchedInode> inodes;  // See QueryRequest::includes_inodes.

  // Set only for a request with `is_lagging`. Unless it is zero, the answer is the same at each
  // txid from this one to `txid`.
  Txid change_txid = 0;
  Duration unused_feed_wait{};  // Only nodes of 0.3.0 set it.
};

// Strict on a master; lagging on a slave or cache, which fails with `unavailable` if it cannot
// reach `minimum_txid` soon. An error outside QueryResponse means that another node may do better.
struct QueryRequest {
  static constexpr MessageType kType{2};
  using Response = QueryResponse;

  Caller caller;
  Query query;
  Txid minimum_txid = 0;  // The highest txid that the client has seen.
  // Zero selects the newest tree. Otherwise a snapshot's txid or a recent one, which the query
  // pins: see replication/pins/pin_service.h. Fails with txid_not_covered.
  Txid view_txid = 0;
  bool retains_view = false;  // Pins the txid of Attributes, or of an incomplete listing or read.
  // A lease proves that the answer has not changed since `minimum_txid`, so a node that has
  // applied that transaction needs no read barrier.
  bool is_leased = false;
  // A master or slave answers from the last transaction that it has applied, without a quorum.
  bool is_offline = false;
  bool is_lagging = false;  // A master that has applied `minimum_txid` needs no read barrier.
  SessionClaim claim;       // The client's current session, if it has one.
  // The response to a GetAttributes also holds the file and, if the path is one name, its directory
  // with the entries that share the name's hash.
  bool includes_inodes = false;
};

// Any node answers, from its peers if it has no good copy. Use a bulk connection.
struct ReadChunkRequest {
  static constexpr MessageType kType{3};
  using Response = ChunkSlice;

  ChunkRange range;
  bool is_offline = false;  // See QueryRequest.
};

// A cache appends chunks to numbered segments, and evicts the lowest number first.
struct CachePlacement {
  SegmentId segment{};
  SegmentId oldest_segment{};
};

// Makes a cache hold the chunk in its disk cache, waiting for a slow disk. Only a cache answers.
struct WarmChunkRequest {
  static constexpr MessageType kType{10};
  using Response = CachePlacement;

  ChunkReference chunk;
};

struct LeaseRecalls {
  Txid txid = 0;
  std::vector<InodeId> directories;  // Whose leases the session must release, as of `txid`.
  std::vector<InodeId> files;        // Whose leases it must release or confirm.
};

// Masters only. Returns once a lease of `session` was recalled after `after_txid`, or after
// `timeout`. It only shortens a recall; safety rests on the lease term.
struct WaitForRecallsRequest {
  static constexpr MessageType kType{4};
  using Response = LeaseRecalls;

  SessionId session{};
  Txid after_txid = 0;
  Duration timeout{};
};

// Returns the current masters and the read nodes that the answering node knows.
struct GetTopologyRequest {
  static constexpr MessageType kType{5};
  using Response = std::vector<NodeDescriptor>;
};

}  // namespace quorumfs
