// Finds a sequencer that answers, but so late that another master would commit much sooner.
//
// Each follower compares the round trip to the sequencer with the one that it would need for a
// quorum itself, and tells the sequencer. If a majority keeps finding it slow, and its load does
// not explain that, the sequencer counts as unhealthy and so resigns. Load would follow the role to
// the next master. See journal/slow-sequencer.md.
#pragma once

#include "consensus/replica_state.h"

namespace quorumfs::consensus {

class SlownessDetector {
 public:
  explicit SlownessDetector(ReplicaState& state) : state_(state) {}

  // See Runtime::get_utilization and Runtime::measure_cpu_share.
  void record_load(double utilization, double cpu_share);

  void run_step();

 private:
  bool is_sequencer_slow() const;
  bool is_saturated(Duration interval);
  void check_reports(Duration interval);

  ReplicaState& state_;
  MonotonicTime check_time_ = state_.now;
  bool is_loop_busy_ = false;
  uint64_t checked_entry_size_ = 0;
  std::optional<MonotonicTime> slow_time_;  // Since when each check has found it slow.
  MonotonicTime handover_time_;
  Duration handover_backoff_{};
};

}  // namespace quorumfs::consensus
