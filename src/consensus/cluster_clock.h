#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

// Derives the timestamps of entries from the wall clocks of the reachable voters, so that one wrong
// clock has no effect. See journal/cluster-time.md.
//
// The time is that on which a majority agrees. Without one, it is a clock that has kept the
// last agreed time, or else the earliest clock that is not
// behind the log. It falls below the log's last timestamp only if a majority keeps saying so.
class ClusterClock {
 public:
  // Clocks that differ by at most this agree.
  static constexpr Duration kTolerance = 1s;

  explicit ClusterClock(ReplicaState& state) : state_(state) {}

  // Reports the time of a state that replaces entries of the log.
  void record_state_time(WallTime time) { last_timestamp_ = time; }

  // Sets ReplicaState::wall_time.
  void run_step(WallTime local_time);

  // Extrapolates the time of the last step.
  WallTime get_time(MonotonicTime now) const { return state_.wall_time + (now - step_time_); }

  // Returns how far the local clock is ahead of the cluster's, or zero if they agree.
  Duration get_local_error() const { return local_error_; }

 private:
  ReplicaState& state_;
  MonotonicTime step_time_ = state_.now;
  WallTime last_timestamp_;  // Of the newest entry, which the log may no longer hold.
  std::optional<MonotonicTime> correction_time_;  // Since when a majority is behind the log.
  std::optional<Duration> agreed_offset_;         // The last agreed time minus the monotonic clock.
  Duration local_error_{};
};

}  // namespace quorumfs::consensus
