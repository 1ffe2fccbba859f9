// FaultInjector's crashes, pauses and clock steps.
#include "simulation/fault_injector.h"

namespace quorumfs {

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
  SimulatedMachine* machine = clients_.machines[random_.draw_index(clients_.machines.size())];
  machine->set_paused(true);
  schedule_undo([this, machine] {
    if (std::ranges::count(clients_.machines, machine) > 0) machine->set_paused(false);
  });
}

void FaultInjector::crash_client() {
  if (++client_crash_count_ > kMaxClientCrashCount) return;
  clients_.crash_client(random_.draw_index(clients_.machines.size()));
}

// Any number of clients and read nodes may have a wrong clock, but only one master.
void FaultInjector::step_clock() {
  static constexpr Duration kMaxSteps[] = {2s, 2min, 30 * 24h};
  const Duration max_step = kMaxSteps[random_.draw_index(std::size(kMaxSteps))];
  const Duration step = random_.draw_duration(-max_step, max_step);
  const SimulatedNode& node = draw_node();
  SimulatedMachine* machine = &node.get_machine();
  if (node.is_master()) {
    if (wrong_clock_machine_ == nullptr) wrong_clock_machine_ = machine;
    machine = wrong_clock_machine_;
  }
  machine->shift_wall_clock(step);
  if (random_.draw_bool(0.5)) schedule_undo([=] { machine->shift_wall_clock(-step); });
  clients_.machines[random_.draw_index(clients_.machines.size())]->shift_wall_clock(step);
}

}  // namespace quorumfs
