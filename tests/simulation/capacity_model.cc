#include "simulation/capacity_model.h"

namespace quorumfs {
namespace {

constexpr Duration kUpdateInterval = 20ms;
// A master measures its disk every second, and the sequencer also waits for its peers in between.
constexpr Duration kMeasurementDelay = 1500ms;
constexpr uint64_t kDiskCapacity = 1024 * kGiB;

bool can_measure_disk(const SimulatedNode& master) {
  return !master.get_machine().is_paused() && !master.get_machine().get_disk().is_stalled();
}

}  // namespace

CapacityModel::CapacityModel(SimulatedCluster& cluster)
    : cluster_(cluster), majority_size_(cluster.get_masters().size() / 2 + 1) {
  tasks_.spawn(update_periodically());
}

void CapacityModel::set_disk_full(const SimulatedNode& node, bool is_full) {
  SimulatedDisk& disk = node.get_machine().get_disk();
  disk.set_capacity(is_full ? disk.get_allocated_size() : kDiskCapacity);
  disks_[node.get_machine().get_index()] = {is_full, kMeasurementDelay};
}

Task<> CapacityModel::update_periodically() {
  while (true) {
    co_await cluster_.get_admin_machine().sleep_for(kUpdateInterval);
    update_state();
  }
}

void CapacityModel::update_state() {
  size_t full_count = 0;
  size_t reporting_count = 0;
  for (const SimulatedNode* master : cluster_.get_masters()) {
    DiskState& disk = disks_[master->get_machine().get_index()];
    if (!disk.is_full && can_measure_disk(*master)) disk.time_to_measurement -= kUpdateInterval;
    if (disk.time_to_measurement > 0s) {
      ++full_count;
    } else if (time_to_update_ > 0s && can_measure_disk(*master) &&
               master->get_status().state == NodeState::serving) {
      ++reporting_count;
    }
  }
  if (full_count >= majority_size_) time_to_update_ = kCapacityUpdateDelay - kMeasurementDelay;
  if (time_to_update_ <= 0s) return;
  last_full_time_ = cluster_.get_simulation().get_time() + kUpdateInterval;
  const SimulatedNode* sequencer = cluster_.find_sequencer();
  if (reporting_count >= majority_size_ && sequencer != nullptr && can_measure_disk(*sequencer)) {
    time_to_update_ -= kUpdateInterval;
  } else {
    time_to_update_ = kCapacityUpdateDelay - kMeasurementDelay;
  }
}

}  // namespace quorumfs
