// FaultInjector's replacements of masters.
#include "base/log.h"
#include "simulation/fault_injector.h"

namespace quorumfs {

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

// A master's machine is suspended or cloned, and another takes its address. Then the original runs
// again, beside just enough masters to form a quorum if it counted.
void FaultInjector::resume_superseded_master() {
  std::vector<SimulatedNode*> masters = list_shuffled_masters();
  SimulatedNode& original = *masters.back();
  if (is_changing_membership_ || original.get_status().state != NodeState::serving ||
      ++machine_replacement_count_ > kMaxMachineReplacementCount || !reserve_data_loss(original)) {
    return;
  }
  SimulatedMachine& machine = original.get_machine();
  machine.set_paused(random_.draw_bool(0.8));
  machine.get_network().reset_connections();
  SimulatedNode& replacement = cluster_.replace_machine(original);
  if (random_.draw_bool(0.5)) {
    replacement.get_machine().get_disk().restore_image(machine.get_disk().save_image());
  }
  replacement.start_process();
  wait_until_serving(replacement);

  std::vector<SimulatedMachine*> side{&machine};
  for (size_t index = 0; index < masters.size() / 2; ++index) {
    side.push_back(&masters[index]->get_machine());
  }
  std::ranges::copy_if(clients_.machines, std::back_inserter(side),
                       [this](const SimulatedMachine*) { return random_.draw_bool(0.5); });
  // The reset arrives before the partition, and the next connections reach the original.
  replacement.get_machine().get_network().reset_connections();
  simulation_.run_for(4ms);
  simulation_.isolate_machines(side);
  machine.set_paused(false);
  simulation_.run_for(random_.draw_duration(200ms, 1500ms));
  simulation_.unblock_all_links();
  advance_time(random_.draw_duration(0ms, 500ms));
  machine.lose_power();
}

}  // namespace quorumfs
