#include "consensus/read_barrier.h"

namespace quorumfs::consensus {
namespace {

// A round asks only the quorum that answered the previous one, and the other voters after a delay.
// One round in kFullRoundInterval asks all voters at once, to find the fastest.
constexpr uint64_t kFullRoundInterval = 32;
constexpr Duration kMinHedgeDelay = 300us;
constexpr Duration kRetransmissionInterval = 20ms;
constexpr size_t kMaxUnappliedRoundCount = 1024;

}  // namespace

std::optional<MonotonicTime> ReadBarrier::get_wait_time() const {
  if (!unapplied_rounds_.empty()) return unapplied_rounds_.front().start_time;
  if (open_round_) return open_round_->start_time;
  return std::nullopt;
}

BarrierResponse ReadBarrier::make_response(const BarrierRequest& request) const {
  return {.request = request,
          .durable = state_.log.get_position(state_.log.get_durable_txid()),
          .disk_state = state_.get_disk_state()};
}

void ReadBarrier::handle_request(Peer& peer, const BarrierRequest& request) {
  state_.send_message(peer, make_response(request));
}

Answer ReadBarrier::get_answer(NodeId id) const {
  const auto responder = std::ranges::find(responders_, id, &Responder::id);
  return responder == responders_.end() ? kNoAnswer : responder->disk_state;
}

void ReadBarrier::handle_response(NodeId sender, const BarrierResponse& response) {
  if (!open_round_ || response.request.run_id != state_.run_id ||
      response.request.round != open_round_->number || get_answer(sender) != kNoAnswer) {
    return;
  }
  responders_.push_back({sender, response.disk_state});
  open_round_->target = std::max(open_round_->target, response.durable, is_before);
  if (!has_quorum(state_.log.get_membership(), [this](NodeId id) { return get_answer(id); })) {
    return;
  }
  const Duration duration = std::min(state_.now - open_round_->start_time, get_hedge_delay());
  round_duration_ += (duration - round_duration_) / 8;
  if (unapplied_rounds_.size() == kMaxUnappliedRoundCount) unapplied_rounds_.pop_back();
  unapplied_rounds_.push_back(*open_round_);
  open_round_.reset();
}

void ReadBarrier::restart_rounds() {
  if (get_wait_time()) is_round_requested_ = true;
  open_round_.reset();
  unapplied_rounds_.clear();
}

void ReadBarrier::run_step() {
  const uint64_t version = state_.log.get_membership_version();
  if (std::exchange(membership_version_, version) != version) restart_rounds();
  if (!open_round_ && std::exchange(is_round_requested_, false)) start_round();
  if (open_round_) {
    if (state_.now >= hedge_time_) send_to_all_voters();
    state_.schedule_step(hedge_time_);
  }
  while (!unapplied_rounds_.empty() &&
         !is_before(state_.applied, unapplied_rounds_.front().target)) {
    QFS_ASSERT(unapplied_rounds_.front().number > completed_round_, "round={} completed_round={}",
               unapplied_rounds_.front().number, completed_round_);
    completed_round_ = unapplied_rounds_.front().number;
    unapplied_rounds_.pop_front();
  }
}

Duration ReadBarrier::get_hedge_delay() const { return kMinHedgeDelay + 2 * round_duration_; }

void ReadBarrier::start_round() {
  const BarrierRequest request{state_.run_id, ++started_round_};
  open_round_ = Round{.number = request.round, .start_time = state_.now};
  hedge_time_ = state_.now;
  if (request.round % kFullRoundInterval != 1) {
    hedge_time_ += get_hedge_delay();
    for (const Responder& responder : responders_) {
      if (Peer* peer = state_.find_peer(responder.id)) state_.send_message(*peer, request);
    }
  }
  responders_.clear();
  handle_response(state_.self.id, make_response(request));
}

void ReadBarrier::send_to_all_voters() {
  for (auto& [id, peer] : state_.peers) {
    if (peer.detector.is_reachable() && is_voter(state_.log.get_membership(), id) &&
        get_answer(id) == kNoAnswer) {
      state_.send_message(peer, BarrierRequest{state_.run_id, open_round_->number});
    }
  }
  hedge_time_ = state_.now + kRetransmissionInterval;
}

}  // namespace quorumfs::consensus
