// The requests behind the administrative commands.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "io/network.h"
#include "protocol/message_type.h"
#include "protocol/topology.h"

namespace quorumfs {

enum class NodeState : uint8_t { serving, catching_up, no_quorum, unreachable };

// A counter (name ends in "_total") or a gauge, named by Prometheus conventions.
struct Metric {
  std::string name;
  double value = 0;
};

struct NodeStatus {
  NodeDescriptor node;
  NodeState state = NodeState::unreachable;
  std::string state_reason;  // In plain words, unless the node is serving.
  bool is_sequencer = false;
  Txid applied_txid = 0;
  Digest root_digest;  // At applied_txid. A cache reports its upstream's digest at that txid.
  bool data_complete = false;
  std::vector<Metric> metrics;

  // What needs an administrator, whatever the state. Each continues a sentence that starts with the
  // node's name ("has a clock that is 60 s behind"), and keeps the cluster from being healthy.
  std::vector<std::string> problems;

  // False for a master that is joining or leaving. A node that is down cannot say so, hence the
  // reader of the statuses corrects it from `non_voters` of a serving master.
  bool is_voter = true;
  std::vector<NodeId> non_voters;  // In the membership that a master knows.

  uint32_t semantics_version = 0;      // Of the volume at applied_txid. Zero if it is unknown.
  uint32_t max_semantics_version = 0;  // The newest that the node's build supports.
};

struct GetStatusRequest {
  static constexpr MessageType kType{20};
  using Response = NodeStatus;
};

// Both return when the change is complete, and may be sent again to any master.
struct AddMasterRequest {
  static constexpr MessageType kType{21};
  using Response = EmptyResponse;

  NodeDescriptor node;
};

struct RemoveMasterRequest {
  static constexpr MessageType kType{22};
  using Response = EmptyResponse;

  std::string name;
};

// States that the receiving master's disk was not restored from an older copy.
struct TrustDiskRequest {
  static constexpr MessageType kType{23};
  using Response = EmptyResponse;
};

// Makes the volume use the rules and formats of `semantics_version`, for good. Returns once that is
// committed, and may be sent again to any master. A node with an older build then stops.
struct FinalizeUpgradeRequest {
  static constexpr MessageType kType{28};
  using Response = EmptyResponse;

  uint32_t semantics_version = 0;
};

struct ScrubProgress {
  uint64_t scrub_id = 0;
  bool is_finished = false;
  uint64_t page_count = 0;
  uint64_t record_count = 0;
  uint64_t chunk_count = 0;
  uint64_t chunk_bytes = 0;
  uint64_t repaired_count = 0;
  std::vector<std::string> problems;  // What is still wrong; at most 100.
};

// Starts a scrub of the receiving node if `scrub_id` is zero, and otherwise reports on that scrub.
// The node verifies its checksums, the namespace invariants, and its digest against the masters'.
struct ScrubRequest {
  static constexpr MessageType kType{24};
  using Response = ScrubProgress;

  uint64_t scrub_id = 0;
};

// The traffic of one credential on one host, since it last had no connection to the node.
struct PeerActivity {
  std::string credential;
  std::string host;
  CredentialRole role = CredentialRole::read_only;
  uint64_t connection_count = 0;
  uint64_t request_count = 0;
  uint64_t request_bytes = 0;
  uint64_t response_bytes = 0;
};

struct GetPeerActivityRequest {
  static constexpr MessageType kType{30};
  using Response = std::vector<PeerActivity>;
};

// Shows that the node's event loop runs. Every role may send it.
struct PingRequest {
  static constexpr MessageType kType{31};
  using Response = EmptyResponse;
};

}  // namespace quorumfs
