#include "simulation/fault_injector.h"

#include "base/log.h"
#include "fs/schema/command.h"

namespace quorumfs {

FaultInjector::FaultInjector(SimulatedCluster& cluster, CapacityModel& capacity, Clients clients)
    : cluster_(cluster),
      capacity_(capacity),
      simulation_(cluster.get_simulation()),
      random_(simulation_.get_random()()),
      clients_(std::move(clients)),
      max_data_loss_count_((cluster.get_masters().size() - 1) / 2) {
#define QFS_FAULT(name) {#name, &FaultInjector::name}
  faults_ = {QFS_FAULT(cut_power_of_rack),
             QFS_FAULT(cut_power_of_all),
             QFS_FAULT(cut_power_after_acknowledgement),
             QFS_FAULT(pause_node),
             QFS_FAULT(pause_client),
             QFS_FAULT(crash_client),
             QFS_FAULT(outlast_sessions),
             QFS_FAULT(stall_disk),
             QFS_FAULT(slow_disk),
             QFS_FAULT(fail_disk_operations),
             QFS_FAULT(fill_disk),
             QFS_FAULT(fill_disk_until_the_end),
             QFS_FAULT(wipe_disk),
             QFS_FAULT(restore_old_disk),
             QFS_FAULT(restore_some_old_files),
             QFS_FAULT(damage_segments_in_turn),
             QFS_FAULT(lose_disks_behind_backlog),
             QFS_FAULT(restore_old_disk_behind_partition),
             QFS_FAULT(flip_bits),
             QFS_FAULT(fail_sector),
             QFS_FAULT(partition_network),
             QFS_FAULT(block_random_links),
             QFS_FAULT(flap_partition),
             QFS_FAULT(reset_connections),
             QFS_FAULT(slow_link),
             QFS_FAULT(cut_sequencer_off_from_masters),
             QFS_FAULT(step_clock),
             QFS_FAULT(resume_superseded_master),
             QFS_FAULT(replace_master)};
  std::erase_if(faults_, [this](const auto&) { return random_.draw_bool(0.5); });
  faults_.push_back(QFS_FAULT(crash_node));
#undef QFS_FAULT
}

void FaultInjector::inject_faults(Duration duration) {
  for (const MonotonicTime end_time = simulation_.get_time() + duration;
       simulation_.get_time() < end_time;) {
    advance_time(random_.draw_duration(0ms, random_.draw_bool(0.3) ? 20ms : 1200ms));
    const SimulatedNode& node = draw_node();
    old_images_[node.get_descriptor().id] = node.get_machine().get_disk().save_image();
    const auto& [name, fault] = faults_[random_.draw_index(faults_.size())];
    QFS_LOG(info, "fault: {}", name);
    (this->*fault)();
  }
}

Status FaultInjector::remove_faults() {
  QFS_LOG(info, "removing all faults");
  for (auto& [time, undo] : std::exchange(undo_actions_, {})) undo();
  restart_times_.clear();
  const MonotonicTime deadline = simulation_.get_time() + 180s;
  do {
    if (simulation_.get_time() > deadline) {
      return make_error(ErrorCode::timeout, "the membership change did not finish");
    }
    advance_time(50ms);
  } while (is_changing_membership_);
  return {};
}

// The faults that are in effect, and one more, stay until every silent session has expired.
void FaultInjector::outlast_sessions() {
  static constexpr Fault kFaults[] = {&FaultInjector::pause_client,
                                      &FaultInjector::partition_network,
                                      &FaultInjector::cut_power_of_all};
  if (std::exchange(has_outlasted_sessions_, true) || random_.draw_bool(0.5)) return;
  (this->*kFaults[random_.draw_index(std::size(kFaults))])();
  simulation_.run_for(fs::kSessionTimeout + random_.draw_duration(-1s, 3s));
}

bool FaultInjector::reserve_data_loss(const SimulatedNode& node) {
  if (!node.is_master()) return true;
  for (const SimulatedNode* master : cluster_.get_masters()) {
    const NodeStatus status = master->get_status();
    if (status.state == NodeState::serving && !damaged_masters_.contains(status.node.id)) {
      recovering_masters_.erase(status.node.id);
    }
  }
  const NodeId id = node.get_descriptor().id;
  if (recovering_masters_.size() < max_data_loss_count_) recovering_masters_.insert(id);
  return recovering_masters_.contains(id);
}

void FaultInjector::stop_node(SimulatedNode& node, bool loses_power) {
  QFS_LOG(info, "stopping {}: loses_power={}", node.get_descriptor().name, loses_power);
  loses_power ? node.get_machine().lose_power() : node.get_machine().crash_process();
  restart_times_[node.get_descriptor().id] = draw_end_time();
}

void FaultInjector::schedule_undo(absl::AnyInvocable<void()> undo) {
  undo_actions_.emplace(draw_end_time(), std::move(undo));
}

MonotonicTime FaultInjector::draw_end_time() {
  static constexpr Duration kMaxDurations[] = {50ms, 500ms, 500ms, 2s, 6s};
  const Duration maximum = kMaxDurations[random_.draw_index(std::size(kMaxDurations))];
  return simulation_.get_time() + random_.draw_duration(0ms, maximum);
}

void FaultInjector::advance_time(Duration duration) {
  static constexpr Duration kStep = 20ms;
  for (; duration > 0ms; duration -= kStep) {
    simulation_.run_for(std::min(duration, kStep));
    const MonotonicTime now = simulation_.get_time();
    while (!undo_actions_.empty() && undo_actions_.begin()->first <= now) {
      undo_actions_.extract(undo_actions_.begin()).mapped()();
    }
    if (removed_master_ != nullptr) {
      cluster_.retire_node(*std::exchange(removed_master_, nullptr));
      is_changing_membership_ = false;
    }
    for (SimulatedNode* node : cluster_.get_nodes()) {
      if (restart_times_[node->get_descriptor().id] <= now) node->start_process();
    }
  }
}

// Gives up after a while, since other faults may keep the node from serving.
void FaultInjector::wait_until_serving(const SimulatedNode& node) {
  for (int count = 0; count < 100 && node.get_status().state != NodeState::serving; ++count) {
    advance_time(20ms);
  }
}

std::vector<SimulatedNode*> FaultInjector::list_shuffled_masters() {
  std::vector<SimulatedNode*> masters = cluster_.get_masters();
  for (size_t count = masters.size(); count > 1; --count) {
    std::swap(masters[count - 1], masters[random_.draw_index(count)]);
  }
  return masters;
}

SimulatedNode& FaultInjector::draw_node() {
  SimulatedNode* node = random_.draw_bool(0.3) ? cluster_.find_sequencer() : nullptr;
  if (node == nullptr) node = cluster_.get_nodes()[random_.draw_index(cluster_.get_nodes().size())];
  QFS_LOG(debug, "selected {}", node->get_descriptor().name);
  return *node;
}

}  // namespace quorumfs
