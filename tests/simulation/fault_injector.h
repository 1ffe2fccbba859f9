#pragma once

#include <functional>
#include <map>
#include <set>

#include "simulation/capacity_model.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {

// Injects random, overlapping faults. Any number of nodes may be down, but at most a minority of
// the masters has lost data at any time. Each run enables a random subset of the kinds of fault.
class FaultInjector {
 public:
  struct Clients {
    const std::vector<SimulatedMachine*>& machines;
    std::function<void(size_t index)> crash_client;  // Replaces one of `machines`.
  };

  FaultInjector(SimulatedCluster& cluster, CapacityModel& capacity, Clients clients);

  // Runs the simulation for `duration`.
  void inject_faults(Duration duration);

  // Ends every fault, and finishes a membership change in progress.
  Status remove_faults();

 private:
  using Fault = void (FaultInjector::*)();

  // Each adds a machine, which slows the rest of the run.
  static constexpr int kMaxClientCrashCount = 2;
  static constexpr int kMaxMachineReplacementCount = 2;

  void outlast_sessions();

  // process_faults.cc
  void crash_node();
  void cut_power_of_rack();
  void cut_power_of_all();
  void cut_power_after_acknowledgement();
  void pause_node();
  void pause_client();
  void crash_client();
  void step_clock();

  // disk_faults.cc
  void stall_disk();
  void slow_disk();
  void fail_disk_operations();
  void fill_disk();
  void fill_disk_until_the_end();
  void wipe_disk();
  void restore_old_disk();
  void restore_some_old_files();
  void damage_segments_in_turn();
  void lose_disks_behind_backlog();
  void restore_old_disk_behind_partition();
  void flip_bits();
  void fail_sector();

  // network_faults.cc
  void partition_network();
  void block_random_links();
  void flap_partition();
  void reset_connections();
  void slow_link();
  void cut_sequencer_off_from_masters();

  // membership_faults.cc
  void resume_superseded_master();
  void replace_master();
  Task<> change_membership(const SimulatedNode& added, SimulatedNode& removed);
  template <typename Request>
  Task<> call_until_success(Request request);

  // Returns false if `node` may not lose data now. Otherwise counts it until it serves again.
  bool reserve_data_loss(const SimulatedNode& node);
  void stop_node(SimulatedNode& node, bool loses_power);
  void schedule_undo(absl::AnyInvocable<void()> undo);
  MonotonicTime draw_end_time();
  void advance_time(Duration duration);
  void wait_until_serving(const SimulatedNode& node);
  std::vector<SimulatedNode*> list_shuffled_masters();
  SimulatedNode& draw_node();

  SimulatedCluster& cluster_;
  CapacityModel& capacity_;
  Simulation& simulation_;
  Random random_;
  const Clients clients_;
  const size_t max_data_loss_count_;
  std::vector<std::pair<std::string_view, Fault>> faults_;
  std::multimap<MonotonicTime, absl::AnyInvocable<void()>> undo_actions_;
  std::map<NodeId, MonotonicTime> restart_times_;
  std::map<NodeId, SimulatedDisk::Image> old_images_;
  std::set<NodeId> recovering_masters_;
  std::set<NodeId> damaged_masters_;  // Damage may stay latent, so these never count as recovered.
  SimulatedMachine* wrong_clock_machine_ = nullptr;
  int client_crash_count_ = 0;
  int machine_replacement_count_ = 0;
  bool has_outlasted_sessions_ = false;
  bool has_replaced_master_ = false;
  bool is_changing_membership_ = false;
  SimulatedNode* removed_master_ = nullptr;
  TaskScope tasks_;
};

}  // namespace quorumfs
