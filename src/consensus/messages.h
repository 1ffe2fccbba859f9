// The messages between masters. All are one-way, and any may be lost when a connection closes.
#pragma once

#include <variant>

#include "consensus/hard_state.h"
#include "consensus/memory_log.h"
#include "protocol/client_messages.h"

namespace quorumfs::consensus {

// What each master tells all others about itself.
struct PeerReport {
  NodeId sequencer{};  // Zero if it has no responsive sequencer, which is its pre-vote.
  DiskState disk_state = DiskState::stale;
  bool is_healthy = false;
  LogPosition last;
  LogPosition commit;
  Txid applied_txid = 0;
  uint64_t data_epoch = 0;
  DiskVersion disk_version;
};

struct Heartbeat {
  static constexpr size_t kMinFieldCount = 10;
  static constexpr uint32_t kLogSizeWireVersion = 3;
  static constexpr uint32_t kSlownessWireVersion = 4;

  NodeDescriptor sender;
  PeerReport report;
  std::optional<Duration> probe_time;  // On the sender's clock. Requests a heartbeat in reply.
  std::optional<Duration> echo_time;   // The probe_time that this heartbeat replies to.
  bool is_stalled = false;             // Asks the receiver to probe its peers now.
  bool is_receiver_member = false;
  WallTime local_time;                         // On the sender's own wall clock.
  std::vector<PeerDiskVersion> disk_versions;  // Of the other members, the receiver included.
  // From the sender's membership.
  uint64_t receiver_incarnation = 0;
  uint64_t receiver_claim_id = 0;
  uint64_t log_size = 0;  // Of the sender. Zero before kLogSizeWireVersion.
  // The receiver is the sender's sequencer, and answers far later than a quorum of the others.
  bool is_receiver_slow = false;
};

struct VoteRequest {
  uint64_t campaign_id = 0;
  LogPosition last;
};

struct Vote {
  uint64_t campaign_id = 0;
  DiskState disk_state = DiskState::stale;
};

struct ProposedCommand {
  Buffer bytes;
  SubscriberId subscriber{};
};

// Commands for the sequencer.
struct Proposal {
  uint64_t first_command_number = 0;  // The sender numbers the commands that it forwards.
  std::vector<ProposedCommand> commands;
};

// The sequencer's queue was full.
struct ProposalRejection {};

struct EntryTransfer {
  EntryBatch batch;
  // Set if the sender offers no earlier entries, so that a receiver that lacks them must resync.
  std::optional<CommitHistory> commit_history;
};

// A client that counts the acknowledgements of the entry `txid` itself.
struct EntrySubscriber {
  Txid txid = 0;
  SubscriberId subscriber{};
};

// Entries from the sequencer. Without entries, it requests an Acknowledgement.
struct Append {
  uint64_t stream_id = 0;  // Rises with each rewind, to identify outdated rejections.
  EntryTransfer transfer;
  std::vector<NodeId> proposers;  // They receive the acknowledgements too.
  uint64_t command_number = 0;    // Of the receiver's last command in these or earlier entries.
  std::vector<EntrySubscriber> subscribers;
  uint8_t utilization_percent = 0;  // Of the sequencer's event loop.
};

// An Append did not connect to the receiver's log.
struct AppendRejection {
  uint64_t stream_id = 0;
  LogSummary log;
};

struct Acknowledgement {
  Txid durable_txid = 0;  // Up to here the sender's disk holds the log of this term's sequencer.
  DiskState disk_state = DiskState::stale;
  Txid commit_txid = 0;
};

// Requests the entries that the sender needs before it can win an election.
struct FetchRequest {
  LogSummary log;
};

struct FetchResponse {
  EntryTransfer transfer;
  LogPosition last;
};

struct BarrierRequest {
  uint64_t run_id = 0;
  uint64_t round = 0;
};

struct BarrierResponse {
  BarrierRequest request;
  LogPosition durable;
  DiskState disk_state = DiskState::stale;
};

struct AddMember {
  NodeDescriptor node;
};

struct RemoveMember {
  std::string name;
};

struct RenewIncarnation {
  uint64_t request_id = 0;
  uint64_t claim_id = 0;
};

struct AssignVolumeId {};

using MembershipChange = std::variant<AddMember, RemoveMember, RenewIncarnation, AssignVolumeId>;

// Repeated until the sequencer responds, which it does once the change is complete or refused.
struct ChangeRequest {
  uint64_t change_id = 0;
  MembershipChange change;
};

struct ChangeResponse {
  uint64_t change_id = 0;
  Status status;
};

using Message = std::variant<Heartbeat, VoteRequest, Vote, Proposal, ProposalRejection, Append,
                             AppendRejection, Acknowledgement, FetchRequest, FetchResponse,
                             BarrierRequest, BarrierResponse, ChangeRequest, ChangeResponse>;

struct Envelope {
  static constexpr MessageType kType{40};

  NodeId sender{};
  Term term = 0;
  Message message;
  uint64_t run_id = 0;  // Tells the processes of one incarnation apart.
};

}  // namespace quorumfs::consensus
