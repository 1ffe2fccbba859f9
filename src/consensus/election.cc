#include "consensus/election.h"

#include "base/log.h"

namespace quorumfs::consensus {
namespace {

constexpr Duration kMinRoundDuration = 10ms;
constexpr Duration kMaxExpectedWriteDuration = 20ms;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kHandoverRetryInterval = 1s;
constexpr int kMaxAttemptCount = 7;

}  // namespace

void Election::handle_report(const Peer& peer) {
  if (peer.report.sequencer == peer.node.id) {
    state_.sequencer = peer.node.id;
  } else if (state_.sequencer == peer.node.id) {
    state_.sequencer = {};
  }
}

void Election::handle_vote_request(const Peer& peer, const VoteRequest& request) {
  if (state_.has_voted || is_before(request.last, state_.log.get_last())) return;
  state_.has_voted = true;
  pending_vote_ = PendingVote{peer.node.id, state_.get_term(), request.campaign_id};
  postpone_campaign();
}

void Election::handle_vote(const Peer& peer, const Vote& vote) {
  if (campaign_ && campaign_->id == vote.campaign_id) {
    campaign_->votes[peer.node.id] = vote.disk_state;
  }
}

void Election::run_step() {
  send_pending_vote();
  if (campaign_) count_votes();
  if (const auto reason = find_resignation_reason()) {
    QFS_LOG(warning, "{} resigned as sequencer: term={} reason={}", state_.self.name,
            state_.get_term(), *reason);
    state_.sequencer = {};
  }
  if (state_.get_responsive_sequencer() == NodeId{}) {
    consider_campaign();
  } else {
    record_sequencer();
  }
}

void Election::send_pending_vote() {
  if (!pending_vote_ || !state_.is_term_durable()) return;
  Peer* candidate = state_.find_peer(pending_vote_->candidate);
  if (candidate != nullptr && pending_vote_->term == state_.get_term()) {
    state_.send_message(*candidate, Vote{pending_vote_->campaign_id, state_.get_disk_state()});
  }
  pending_vote_.reset();
}

void Election::count_votes() {
  if (campaign_->term != state_.get_term() || campaign_->last != state_.log.get_last() ||
      state_.sequencer != NodeId{}) {
    campaign_.reset();
    return;
  }
  if (!state_.is_term_durable()) return;
  campaign_->votes[state_.self.id] = state_.get_disk_state();
  const Membership& membership = state_.log.get_membership();
  const bool has_won = has_quorum(membership, [this](NodeId id) {
    const auto vote = campaign_->votes.find(id);
    return vote == campaign_->votes.end() ? kNoAnswer : vote->second;
  });
  if (!has_won) return;

  QFS_ASSERT(campaign_->last.term < campaign_->term, "the term already has an entry: term={}",
             campaign_->term);
  QFS_LOG(info, "{} took over as sequencer: term={} last_txid={} reason={}", state_.self.name,
          state_.get_term(), campaign_->last.txid, describe_takeover_reason());
  state_.sequencer = state_.self.id;
  // If an unhealthy master won, the healthy ones probably cannot reach each other.
  if (!state_.is_healthy()) next_handover_time_ = state_.now + kHandoverRetryInterval;
  // Entries of earlier terms commit only through an entry of this one.
  if (campaign_->last.txid == 0) {
    Membership first_membership = membership;
    first_membership.volume = draw_new_volume_id(state_.random);
    state_.create_entry(std::move(first_membership), state_.initial_commands);
  } else {
    state_.create_entry(std::nullopt, {});
  }
  campaign_.reset();
}

bool Election::is_supporter(const Peer& peer) const {
  return peer.detector.is_responsive() && peer.report.sequencer == NodeId{} &&
         is_voter(state_.log.get_membership(), peer.node.id);
}

void Election::consider_campaign() {
  if (state_.hard_state.disk_state == DiskState::stale ||
      !is_voter(state_.log.get_membership(), state_.self.id) ||
      state_.may_have_outdated_membership() ||
      !state_.has_quorum_with([this](const Peer& peer) { return is_supporter(peer); })) {
    pre_vote_time_.reset();
    return;
  }
  // A master whose disk has stalled cannot win, and must not keep raising the term.
  if (!state_.is_term_durable()) return;

  if (!pre_vote_time_) pre_vote_time_ = state_.now;
  const MonotonicTime start_time =
      std::max(*pre_vote_time_, next_campaign_time_) + get_rank_delay();
  if (state_.now < start_time) return state_.schedule_step(start_time);

  const bool can_win = state_.has_quorum_with([this](const Peer& peer) {
    return is_supporter(peer) && !is_before(state_.log.get_last(), peer.report.last);
  });
  if (can_win) {
    start_campaign();
  } else {
    fetch_best_log();
  }
}

void Election::start_campaign() {
  state_.observe_term(state_.get_term() + 1);
  state_.has_voted = true;
  campaign_ = Campaign{state_.random(), state_.get_term(), state_.log.get_last()};
  for (auto& [id, peer] : state_.peers) {
    state_.send_message(peer, VoteRequest{campaign_->id, campaign_->last});
  }
  postpone_campaign();
}

void Election::fetch_best_log() {
  const LogPosition& last = state_.log.get_last();
  if (last == last_at_fetch_ && state_.now < next_fetch_time_) return;
  Peer* source = nullptr;
  for (auto& [id, peer] : state_.peers) {
    if (!is_supporter(peer)) continue;
    if (source == nullptr || is_before(source->report.last, peer.report.last)) source = &peer;
  }
  last_at_fetch_ = last;
  next_fetch_time_ = state_.now + source->detector.get_timeout();
  state_.send_message(*source, FetchRequest{state_.log.make_summary()});
}

void Election::postpone_campaign() {
  attempt_count_ = std::min(attempt_count_ + 1, kMaxAttemptCount);
  const Duration backoff = std::min(get_round_duration() * (1 << attempt_count_), kMaxBackoff);
  next_campaign_time_ = state_.now + state_.random.draw_duration(backoff, backoff * 5 / 4);
}

Duration Election::get_rank_delay() const {
  const auto make_key = [](bool is_healthy, const LogPosition& last, NodeId id) {
    return std::tuple(is_healthy, last.term, last.txid, -int64_t{to_underlying(id)});
  };
  const auto own_key = make_key(state_.is_healthy(), state_.log.get_last(), state_.self.id);
  int rank = 0;
  for (const auto& [id, peer] : state_.peers) {
    // The report of a peer that has not noticed the failure yet is outdated.
    const LogPosition& last = is_supporter(peer) ? peer.report.last : state_.log.get_last();
    if (peer.detector.is_responsive() && is_voter(state_.log.get_membership(), id) &&
        make_key(peer.report.is_healthy, last, id) > own_key) {
      ++rank;
    }
  }
  return rank * get_round_duration();
}

// Returns the expected duration of a request for votes.
Duration Election::get_round_duration() const {
  Duration round_trip_time{};
  for (const auto& [id, peer] : state_.peers) {
    if (!peer.detector.is_responsive()) continue;
    round_trip_time = std::max(round_trip_time, peer.detector.get_round_trip_time());
  }
  return kMinRoundDuration + round_trip_time +
         std::min(state_.disk_latency, kMaxExpectedWriteDuration);
}

std::optional<std::string_view> Election::find_resignation_reason() const {
  if (!state_.is_sequencer()) return std::nullopt;
  const Membership& membership = state_.log.get_membership();
  if (state_.hard_state.disk_state == DiskState::stale) return "its disk is stale";
  if (!state_.can_reach_quorum(membership)) return "it cannot reach a quorum";
  if (!is_voter(membership, state_.self.id) && state_.log.is_membership_committed()) {
    return "it is being removed";
  }
  const auto is_healthy = [](const Peer& peer) {
    return peer.detector.is_responsive() && peer.report.is_healthy;
  };
  if (!state_.is_healthy() && state_.now >= next_handover_time_ &&
      state_.has_quorum_with(membership, false, is_healthy)) {
    return state_.now < state_.slowness_end_time ? "its CPU or its link is slow"
                                                 : "its disk is slow or its state is behind";
  }
  return std::nullopt;
}

std::string Election::describe_takeover_reason() const {
  const Peer* peer = state_.find_peer(last_sequencer_);
  if (peer == nullptr) return "there was no sequencer";
  if (peer->detector.is_responsive()) {
    return fmt::format("{} resigned, restarted or lost its quorum", peer->node.name);
  }
  return fmt::format("{} {}, {:.0f} ms after its last message", peer->node.name,
                     peer->detector.is_reachable() ? "timed out" : "is unreachable",
                     to_milliseconds(state_.now - peer->detector.get_last_message_time()));
}

void Election::record_sequencer() {
  pre_vote_time_.reset();
  if (state_.has_committed_in_term()) {
    attempt_count_ = 0;
    next_campaign_time_ = {};
  }
  if (last_sequencer_term_ == state_.get_term()) return;
  if (last_sequencer_term_ != 0) ++takeover_count_;
  last_sequencer_ = state_.sequencer;
  last_sequencer_term_ = state_.get_term();
}

}  // namespace quorumfs::consensus
