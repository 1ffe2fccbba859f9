#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

// Decides whether this master serves requests, and says why not.
class AvailabilityTracker {
 public:
  explicit AvailabilityTracker(const ReplicaState& state) : state_(state) {}

  // Returns true if the availability, the term or the sequencer has changed since the last call.
  bool update_availability();

  Availability get_availability() const { return assessment_.availability; }

  // Read barriers need no sequencer, so they also run during a takeover.
  bool can_read() const {
    return get_availability() == Availability::serving ||
           get_availability() == Availability::electing;
  }

  // Returns the error for a request that this master does not serve.
  Error make_refusal() const;

  LogStatus make_status() const;

 private:
  struct Assessment {
    Availability availability = Availability::catching_up;
    std::string_view reason;
  };

  void track_sequencer();
  Txid get_known_commit_txid() const;
  DiskState get_disk_state() const;
  Assessment assess_availability() const;
  std::optional<std::string_view> find_quorum_problem() const;
  std::optional<std::string_view> find_local_problem() const;
  bool is_partitioned_from_sequencer() const;

  const ReplicaState& state_;
  Assessment assessment_{.reason = "it is starting"};
  const MonotonicTime start_time_ = state_.now;
  Term term_ = 0;
  NodeId sequencer_{};
  MonotonicTime sequencer_time_ = state_.now;  // When it last had a responsive sequencer.
  std::optional<Txid> initial_target_txid_;    // It serves once it has applied this entry.
};

}  // namespace quorumfs::consensus
