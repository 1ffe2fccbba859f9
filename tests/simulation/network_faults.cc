// FaultInjector's partitions and slow links.
#include "simulation/fault_injector.h"

namespace quorumfs {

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

// The clients still reach it. Either its entries miss a majority, so that a takeover replaces those
// that it has executed, or only the clients get the acknowledgements.
void FaultInjector::cut_sequencer_off_from_masters() {
  SimulatedNode* sequencer = cluster_.find_sequencer();
  if (sequencer == nullptr) return;
  const SimulatedMachine& machine = sequencer->get_machine();
  const bool blocks_entries = random_.draw_bool(0.7);
  for (const SimulatedNode* master : cluster_.get_masters()) {
    simulation_.block_link(master->get_machine(), machine);
    if (blocks_entries && random_.draw_bool(0.85))
      simulation_.block_link(machine, master->get_machine());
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

void FaultInjector::slow_link() {
  SimulatedNetwork& network = draw_node().get_machine().get_network();
  network.set_receive_rate((50 * kKiB) << random_.draw_index(6), random_.draw_bool(0.5));
  schedule_undo([&network] { network.set_receive_rate(0); });
}

}  // namespace quorumfs
