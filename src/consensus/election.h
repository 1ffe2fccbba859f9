// Chooses the sequencer.
//
// A master campaigns only when a quorum reports that it has no responsive sequencer (the pre-vote),
// after a delay that grows with its rank. If too few of those masters would vote for its log, it
// first fetches the best of their logs. The vote is then Raft's: one per term, and only for a log
// that is not behind the voter's. A campaign ends when the candidate's log changes, so a vote that
// its voter has since forgotten cannot complete a quorum (journal/election.md).
#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

class Election {
 public:
  explicit Election(ReplicaState& state) : state_(state) {}

  // The messages of the current term.
  void handle_report(const Peer& peer);
  void handle_vote_request(const Peer& peer, const VoteRequest& request);
  void handle_vote(const Peer& peer, const Vote& vote);

  void run_step();

  uint64_t get_takeover_count() const { return takeover_count_; }

 private:
  struct Campaign {
    uint64_t id = 0;
    Term term = 0;
    LogPosition last;
    std::map<NodeId, DiskState> votes;
  };
  // A vote that waits for its term to become durable.
  struct PendingVote {
    NodeId candidate{};
    Term term = 0;
    uint64_t campaign_id = 0;
  };

  void send_pending_vote();
  void count_votes();
  void consider_campaign();
  void start_campaign();
  void fetch_best_log();
  void postpone_campaign();
  bool is_supporter(const Peer& peer) const;
  Duration get_rank_delay() const;
  Duration get_round_duration() const;
  std::optional<std::string_view> find_resignation_reason() const;
  std::string describe_takeover_reason() const;
  void record_sequencer();

  ReplicaState& state_;
  std::optional<Campaign> campaign_;
  std::optional<PendingVote> pending_vote_;
  std::optional<MonotonicTime> pre_vote_time_;  // Since when a quorum has had no sequencer.
  MonotonicTime next_campaign_time_;
  MonotonicTime next_handover_time_;
  MonotonicTime next_fetch_time_;
  LogPosition last_at_fetch_;
  int attempt_count_ = 0;  // Campaigns and votes since the last term that committed an entry.
  NodeId last_sequencer_{};
  Term last_sequencer_term_ = 0;
  uint64_t takeover_count_ = 0;
};

}  // namespace quorumfs::consensus
