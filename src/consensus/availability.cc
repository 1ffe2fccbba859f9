#include "consensus/availability.h"

namespace quorumfs::consensus {
namespace {

// A busy cluster commits about 1,000 transactions per second, and a request waits for all earlier
// ones. A master stops serving above the first lag, and starts to serve below the second.
constexpr Txid kMaxApplyLag = 1000;
constexpr Txid kMaxInitialApplyLag = 100;
constexpr Duration kPartitionTimeout = 500ms;
constexpr Duration kCutLinkTimeout = 5s;
constexpr Duration kRenewalTimeout = 10s;

size_t count_unreachable_voters(const ReplicaState& state) {
  return std::ranges::count_if(state.peers, [&](const auto& entry) {
    return is_voter(state.log.get_membership(), entry.first) &&
           state.now - entry.second.reachable_time >= kCutLinkTimeout;
  });
}

Duration get_median_round_trip(const ReplicaState& state) {
  std::vector<Duration> round_trips;
  for (const auto& [id, peer] : state.peers) {
    if (peer.detector.is_reachable()) round_trips.push_back(peer.detector.get_round_trip_time());
  }
  std::ranges::sort(round_trips);
  return round_trips.empty() ? Duration() : round_trips[(round_trips.size() - 1) / 2];
}

}  // namespace

bool AvailabilityTracker::update_availability() {
  const auto previous = std::tuple(assessment_.availability, term_, sequencer_);
  track_sequencer();
  assessment_ = assess_availability();
  return previous != std::tuple(assessment_.availability, term_, sequencer_);
}

void AvailabilityTracker::track_sequencer() {
  term_ = state_.get_term();
  sequencer_ = state_.get_responsive_sequencer();
  if (sequencer_ == NodeId{}) return;
  sequencer_time_ = state_.now;
  if (!initial_target_txid_ && state_.has_committed_in_term()) {
    initial_target_txid_ = get_known_commit_txid();
  }
}

Txid AvailabilityTracker::get_known_commit_txid() const {
  const Peer* sequencer = state_.find_peer(sequencer_);
  return std::max(state_.log.get_commit_txid(),
                  sequencer == nullptr ? 0 : sequencer->report.commit.txid);
}

// An operator may replace the next disk once this master serves, so a crash must not undo that.
DiskState AvailabilityTracker::get_disk_state() const {
  return std::max(state_.get_disk_state(), state_.durable_hard_state.disk_state);
}

AvailabilityTracker::Assessment AvailabilityTracker::assess_availability() const {
  if (state_.is_superseded) {
    return {Availability::no_quorum,
            "it was superseded by another process with its name, and counts for nothing; stop it, "
            "or restart it if that other process is gone for good"};
  }
  if (const auto reason = find_quorum_problem()) return {Availability::no_quorum, *reason};
  if (state_.may_have_outdated_membership()) {
    return {Availability::no_quorum,
            "it has rebooted, and its configuration lists far more masters than its disk; start "
            "those masters, or run `quorumfs node trust-disk` if its disk was not restored"};
  }
  if (const auto reason = find_local_problem()) return {Availability::catching_up, *reason};
  if (sequencer_ == NodeId{}) return {Availability::electing, "a takeover is in progress"};
  return {Availability::serving, {}};
}

std::optional<std::string_view> AvailabilityTracker::find_quorum_problem() const {
  const Membership& membership = state_.log.get_membership();
  if (membership.members.empty() || state_.can_reach_quorum(membership)) return std::nullopt;

  // Returns whether there would be a quorum if all disks up to `worst_state` were verified.
  const auto has_majority = [&](DiskState worst_state) {
    return has_quorum(membership, [&](NodeId id) {
      const Peer* peer = state_.find_peer(id);
      const bool is_counted = id == state_.self.id
                                  ? state_.get_disk_state() <= worst_state
                                  : peer != nullptr && peer->detector.is_reachable() &&
                                        peer->report.disk_state <= worst_state;
      return is_counted ? DiskState::verified : kNoAnswer;
    });
  };
  if (has_majority(DiskState::unverified)) {
    return "too many masters have rebooted or lack file data to rule out a restored disk; start "
           "the other masters, "
           "or run `quorumfs node trust-disk` for each master whose disk was not restored";
  }
  if (has_majority(DiskState::stale)) {
    return "too many of the reachable masters have an empty, older or damaged disk; "
           "unless their current disks return, copy the files out with `--offline`";
  }
  return "it cannot reach a majority of the masters";
}

std::optional<std::string_view> AvailabilityTracker::find_local_problem() const {
  const Peer* sequencer = state_.find_peer(sequencer_);
  if (sequencer != nullptr && !sequencer->lists_self_as_member) {
    return "it is not a member of the cluster";
  }
  if (state_.is_state_damaged) return "its tree is damaged and is being copied from other masters";
  if (state_.has_log_gap()) return "it is copying the changes that the log no longer holds";
  if (get_disk_state() == DiskState::stale) {
    return "its disk is empty, older or damaged, and it has not caught up with a quorum yet";
  }
  if (state_.has_unsecured_data()) {
    return "it is checking or fetching file data that may have depended on its copy";
  }
  if (get_disk_state() == DiskState::unverified) {
    if (state_.now - start_time_ >= kRenewalTimeout) {
      return "its machine rebooted, and it waits until enough masters have caught up; repair those "
             "that are stuck, or run `quorumfs node trust-disk` for each master whose disk was not "
             "restored";
    }
    return "its machine rebooted, and it has not caught up with a quorum yet";
  }
  // Until then, a write can still commit that counts a copy from before its restart.
  if (state_.hard_state.claim_id != 0) {
    return "it may have lost file data, and has not obtained a new incarnation yet";
  }
  if (!is_voter(state_.log.get_membership(), state_.self.id)) {
    return "it is joining or leaving the cluster";
  }
  if (is_partitioned_from_sequencer()) return "it cannot reach the sequencer";
  if (!initial_target_txid_) return "it has not seen a commit since it started";
  const Txid max_lag = can_read() ? kMaxApplyLag : kMaxInitialApplyLag;
  if (state_.applied.txid < *initial_target_txid_ ||
      state_.applied.txid + max_lag < get_known_commit_txid()) {
    return "it is applying the transactions that it missed";
  }
  if (state_.is_backlog_high()) return "its disk or its tree is too far behind the log";
  return std::nullopt;
}

// No takeover follows if other masters still reach the sequencer, so clients should use those.
bool AvailabilityTracker::is_partitioned_from_sequencer() const {
  if (state_.now - sequencer_time_ < kPartitionTimeout) return false;
  return std::ranges::any_of(state_.peers, [](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.detector.is_responsive() && peer.report.sequencer != NodeId{};
  });
}

Error AvailabilityTracker::make_refusal() const {
  ErrorCode code = ErrorCode::unavailable;
  if (assessment_.availability == Availability::no_quorum) code = ErrorCode::no_quorum;
  if (assessment_.availability == Availability::electing) code = ErrorCode::retry;
  return make_error(code, "{} is not serving: {}", state_.self.name, assessment_.reason);
}

LogStatus AvailabilityTracker::make_status() const {
  return {.availability = assessment_.availability,
          .reason = std::string(assessment_.reason),
          .disk_state = get_disk_state(),
          .sequencer = sequencer_,
          .term = term_,
          .commit_txid = state_.log.get_commit_txid(),
          .durable_txid = state_.log.get_durable_txid(),
          .disk_latency = state_.get_current_disk_latency(),
          .membership = state_.log.get_membership(),
          .has_gap = state_.has_log_gap(),
          .unreachable_voter_count = count_unreachable_voters(state_),
          .peer_round_trip = get_median_round_trip(state_)};
}

}  // namespace quorumfs::consensus
