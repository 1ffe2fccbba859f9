#include "simulation/fault_injector.h"

#include "base/log.h"

namespace quorumfs {

FaultInjector::FaultInjector(SimulatedCluster& cluster, CapacityModel& capacity,
                             std::vector<SimulatedMachine*> client_machines)
    : cluster_(cluster),
      capacity_(capacity),
      simulation_(cluster.get_simulation()),
      random_(simulation_.get_random()()),
      client_machines_(std::move(client_machines)),
      max_data_loss_count_((cluster.get_masters().size() - 1) / 2) {
#define QFS_FAULT(name) {#name, &FaultInjector::name}
  faults_ = {QFS_FAULT(cut_power_of_rack),
             QFS_FAULT(cut_power_of_all),
             QFS_FAULT(cut_power_after_acknowledgement),
             QFS_FAULT(pause_node),
             QFS_FAULT(pause_client),
             QFS_FAULT(stall_disk),
             QFS_FAULT(slow_disk),
             QFS_FAULT(fail_disk_operations),
             QFS_FAULT(fill_disk),
             QFS_FAULT(wipe_disk),
             QFS_FAULT(restore_old_disk),
             QFS_FAULT(restore_old_disk_behind_partition),
             QFS_FAULT(flip_bits),
             QFS_FAULT(partition_network),
             QFS_FAULT(block_random_links),
             QFS_FAULT(flap_partition),
             QFS_FAULT(reset_connections),
             QFS_FAULT(shift_clock),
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

void FaultInjector::crash_node() { stop_node(draw_node(), random_.draw_bool(0.5)); }

void FaultInjector::cut_power_of_rack() {
  const std::string& rack = draw_node().get_descriptor().rack;
  for (SimulatedNode* node : cluster_.get_nodes()) {
    if (node->get_descriptor().rack == rack) stop_node(*node, true);
  }
}

void FaultInjector::cut_power_of_all() {
  const bool loses_power = random_.draw_bool(0.7);
  for (SimulatedNode* node : cluster_.get_nodes()) stop_node(*node, loses_power);
}

// Loses whatever a master acknowledges before it is durable.
void FaultInjector::cut_power_after_acknowledgement() {
  const std::vector<SimulatedNode*> masters = cluster_.get_masters();
  for (SimulatedNode* master : masters) master->get_machine().get_disk().set_stalled(true);
  simulation_.run_for(50ms);
  for (SimulatedNode* master : masters) {
    stop_node(*master, true);
    master->get_machine().get_disk().set_stalled(false);
  }
}

void FaultInjector::pause_node() {
  SimulatedMachine& machine = draw_node().get_machine();
  machine.set_paused(true);
  schedule_undo([&machine] { machine.set_paused(false); });
}

void FaultInjector::pause_client() {
  SimulatedMachine& machine = *client_machines_[random_.draw_index(client_machines_.size())];
  machine.set_paused(true);
  schedule_undo([&machine] { machine.set_paused(false); });
}

void FaultInjector::stall_disk() {
  SimulatedDisk& disk = draw_node().get_machine().get_disk();
  disk.set_stalled(true);
  schedule_undo([&disk] { disk.set_stalled(false); });
}

void FaultInjector::slow_disk() {
  SimulatedDisk& disk = draw_node().get_machine().get_disk();
  disk.set_latency({1ms, 100ms});
  schedule_undo([&disk] { disk.set_latency({50us, 500us}); });
}

void FaultInjector::fail_disk_operations() {
  SimulatedDisk& disk = draw_node().get_machine().get_disk();
  disk.set_error_probability(0.05);
  schedule_undo([&disk] { disk.set_error_probability(0); });
}

void FaultInjector::fill_disk() {
  const SimulatedNode& node = draw_node();
  capacity_.set_disk_full(node, true);
  schedule_undo([this, &node] { capacity_.set_disk_full(node, false); });
}

void FaultInjector::wipe_disk() {
  SimulatedNode& node = draw_node();
  if (!reserve_data_loss(node)) return;
  stop_node(node, random_.draw_bool(0.5));
  node.get_machine().get_disk().restore_image({});
}

void FaultInjector::restore_old_disk() {
  SimulatedNode& node = draw_node();
  if (!reserve_data_loss(node)) return;
  stop_node(node, random_.draw_bool(0.5));
  node.get_machine().get_disk().restore_image(old_images_[node.get_descriptor().id]);
}

// A bare majority commits. Then one of them returns with an older disk, and reaches only the
// masters that missed those commits.
void FaultInjector::restore_old_disk_behind_partition() {
  std::vector<SimulatedNode*> masters = cluster_.get_masters();
  std::ranges::rotate(masters, masters.begin() + random_.draw_index(masters.size()));
  SimulatedNode& restored = *masters.back();
  std::vector<SimulatedMachine*> sides[2];
  for (size_t index = 0; index + 1 < masters.size(); ++index) {
    sides[index % 2].push_back(&masters[index]->get_machine());
  }
  const SimulatedDisk::Image image = restored.get_machine().get_disk().save_image();
  simulation_.isolate_machines(sides[1]);
  simulation_.run_for(1s);
  simulation_.unblock_all_links();
  if (!reserve_data_loss(restored)) return;
  simulation_.isolate_machines(sides[0]);
  stop_node(restored, random_.draw_bool(0.5));
  restored.get_machine().get_disk().restore_image(image);
  restored.start_process();
  simulation_.run_for(1s);
  simulation_.unblock_all_links();
}

void FaultInjector::flip_bits() {
  SimulatedNode& node = draw_node();
  SimulatedDisk& disk = node.get_machine().get_disk();
  const std::vector<std::string> paths = disk.list_paths();
  if (paths.empty() || !reserve_data_loss(node)) return;
  damaged_masters_.insert(node.get_descriptor().id);
  for (int count = 0; count < 4; ++count) {
    const std::string& path = paths[random_.draw_index(paths.size())];
    if (const auto offset = disk.get_contents(path).draw_data_offset(random_)) {
      QFS_LOG(info, "flipping a bit: path={} offset={}", path, *offset);
      disk.flip_bit(path, *offset);
    }
  }
  if (random_.draw_bool(0.7)) stop_node(node, random_.draw_bool(0.5));
}

void FaultInjector::partition_network() {
  std::vector<SimulatedMachine*> side;
  for (const auto& machine : simulation_.get_machines()) {
    if (random_.draw_bool(0.4)) side.push_back(machine.get());
  }
  simulation_.isolate_machines(side);
  schedule_undo([this] { simulation_.unblock_all_links(); });
}

// One-way and partial partitions.
void FaultInjector::block_random_links() {
  const SimulatedMachine& center = draw_node().get_machine();
  const double outbound_probability = random_.draw_index(3) / 2.0;
  const double inbound_probability = random_.draw_index(3) / 2.0;
  for (const auto& machine : simulation_.get_machines()) {
    if (random_.draw_bool(outbound_probability)) simulation_.block_link(center, *machine);
    if (random_.draw_bool(inbound_probability)) simulation_.block_link(*machine, center);
  }
  schedule_undo([this] { simulation_.unblock_all_links(); });
}

void FaultInjector::flap_partition() {
  const std::vector side{&draw_node().get_machine(), &draw_node().get_machine()};
  for (int count = 0; count < 6; ++count) {
    simulation_.isolate_machines(side);
    advance_time(random_.draw_duration(5ms, 150ms));
    simulation_.unblock_all_links();
    advance_time(random_.draw_duration(0ms, 50ms));
  }
}

// Loses the requests and replies in flight.
void FaultInjector::reset_connections() {
  for (int count = 0; count < 10; ++count) {
    draw_node().get_machine().get_network().reset_connections();
    advance_time(random_.draw_duration(1ms, 30ms));
  }
}

void FaultInjector::shift_clock() {
  draw_node().get_machine().shift_wall_clock(random_.draw_duration(-24h, 24h));
}

void FaultInjector::replace_master() {
  if (std::exchange(has_replaced_master_, true)) return;
  const std::vector<SimulatedNode*> masters = cluster_.get_masters();
  is_changing_membership_ = true;
  tasks_.spawn(
      change_membership(cluster_.start_new_master(), *masters[random_.draw_index(masters.size())]));
}

template <typename Request>
Task<> FaultInjector::call_until_success(Request request) {
  while (true) {
    const std::vector<SimulatedNode*> masters = cluster_.get_masters();
    const auto result =
        co_await cluster_.call_node(*masters[random_.draw_index(masters.size())], request);
    if (result) co_return;
    QFS_LOG(info, "membership change failed: {}", result.error());
    co_await cluster_.get_admin_machine().sleep_for(100ms);
  }
}

Task<> FaultInjector::change_membership(const SimulatedNode& added, SimulatedNode& removed) {
  co_await call_until_success(AddMasterRequest{added.get_descriptor()});
  co_await call_until_success(RemoveMasterRequest{removed.get_descriptor().name});
  removed_master_ = &removed;
}

bool FaultInjector::reserve_data_loss(const SimulatedNode& node) {
  if (!node.is_master()) return true;
  for (const SimulatedNode* master : cluster_.get_masters()) {
    const NodeStatus status = master->get_status();
    if (status.state == NodeState::serving && status.data_complete &&
        !damaged_masters_.contains(status.node.id)) {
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

SimulatedNode& FaultInjector::draw_node() {
  SimulatedNode* node = random_.draw_bool(0.3) ? cluster_.find_sequencer() : nullptr;
  if (node == nullptr) node = cluster_.get_nodes()[random_.draw_index(cluster_.get_nodes().size())];
  QFS_LOG(debug, "selected {}", node->get_descriptor().name);
  return *node;
}

}  // namespace quorumfs
