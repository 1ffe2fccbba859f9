// Orders strict reads after all earlier commits, without a clock and without the sequencer.
//
// An entry whose result any client has is durable on a quorum, so the highest durable position of
// any other quorum is at or after it. A round collects that position, and completes when the local
// state has reached it. Rounds start again if the membership changes before they complete.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

class ReadBarrier {
 public:
  explicit ReadBarrier(ReplicaState& state) : state_(state) {}

  // Returns the number of a round that starts after this call.
  uint64_t request_round() {
    is_round_requested_ = true;
    return started_round_ + 1;
  }

  // A completed round also completes all earlier ones.
  uint64_t get_completed_round() const { return completed_round_; }

  // Returns when the oldest incomplete round started.
  std::optional<MonotonicTime> get_wait_time() const;

  void handle_request(Peer& peer, const BarrierRequest& request);
  void handle_response(NodeId sender, const BarrierResponse& response);
  void run_step();

  // Replaces the incomplete rounds with one that starts in the next run_step.
  void restart_rounds();

 private:
  struct Round {
    uint64_t number = 0;
    MonotonicTime start_time;
    LogPosition target;
  };
  struct Responder {
    NodeId id{};
    DiskState disk_state = DiskState::stale;
  };
  using Responders = absl::InlinedVector<Responder, kMaxMemberCount>;

  BarrierResponse make_response(const BarrierRequest& request) const;
  Duration get_hedge_delay() const;
  void start_round();
  void send_to_all_voters();
  Answer get_answer(NodeId id) const;

  ReplicaState& state_;
  uint64_t membership_version_ = 0;
  bool is_round_requested_ = false;
  uint64_t started_round_ = 0;
  uint64_t completed_round_ = 0;
  std::optional<Round> open_round_;  // It has no quorum of responses yet.
  Responders responders_;            // Of the newest round.
  MonotonicTime hedge_time_;
  Duration round_duration_ = 1ms;  // The smoothed time until a quorum has responded.
  std::deque<Round> unapplied_rounds_;
};

}  // namespace quorumfs::consensus
