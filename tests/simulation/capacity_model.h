#pragma once

#include <map>

#include "simulation/simulated_cluster.h"

namespace quorumfs {

// The replicated capacity follows a disk that is no longer full within this time.
constexpr Duration kCapacityUpdateDelay = 3s;

// Fills disks, and predicts when ENOSPC is a correct result: from the moment at which a majority of
// the masters may have measured a full disk, until a majority with space has been able to report
// it.
class CapacityModel {
 public:
  explicit CapacityModel(SimulatedCluster& cluster);

  void set_disk_full(const SimulatedNode& node, bool is_full);

  bool may_have_been_full_since(MonotonicTime time) const { return last_full_time_ >= time; }

 private:
  struct DiskState {
    bool is_full = false;
    Duration time_to_measurement{};  // Until the master has certainly measured free space.
  };

  Task<> update_periodically();
  void update_state();

  SimulatedCluster& cluster_;
  const size_t majority_size_;
  std::map<size_t, DiskState> disks_;  // By machine index.
  Duration time_to_update_{};          // Until the replicated capacity has certainly grown.
  MonotonicTime last_full_time_ = MonotonicTime::min();
  TaskScope tasks_;
};

}  // namespace quorumfs
