// Changes the membership, one entry at a time.
//
// A new master joins without a vote, and gets one when it holds the tree and the data. A master
// that leaves loses its vote first, and its membership when a quorum holds the data. The sequencer
// derives the next step from the membership alone, so a takeover loses nothing.
#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

class MembershipManager {
 public:
  explicit MembershipManager(ReplicaState& state) : state_(state) {}

  // Requests `change` from the sequencer repeatedly. Returns an ID for the next two functions.
  uint64_t start_change(MembershipChange change);
  // Returns nullopt until the change is complete or refused.
  const std::optional<Status>& get_result(uint64_t change_id) const {
    return changes_.at(change_id).result;
  }
  void forget_change(uint64_t change_id) { changes_.erase(change_id); }

  void handle_request(Peer& peer, const ChangeRequest& request);
  void handle_response(const ChangeResponse& response);
  void run_step();

 private:
  struct PendingChange {
    MembershipChange change;
    MonotonicTime next_request_time;
    std::optional<Status> result;
  };

  void request_change(uint64_t change_id, PendingChange& pending);

  // The sequencer's part. A result is nullopt while the change is incomplete.
  std::optional<Status> advance_change(NodeId requester, const MembershipChange& change);
  std::optional<Status> advance_addition(const NodeDescriptor& node);
  std::optional<Status> advance_removal(const std::string& name);
  std::optional<Status> advance_volume_assignment();
  void renew_incarnation(NodeId id, const RenewIncarnation& renewal);
  void advance_non_voters();
  bool can_change_membership() const;
  bool does_quorum_hold_data() const;
  Membership replace_member(const Member& member) const;
  bool try_change_voters(Membership membership);
  void append_membership(Membership membership);

  ReplicaState& state_;
  std::map<uint64_t, PendingChange> changes_;
};

}  // namespace quorumfs::consensus
