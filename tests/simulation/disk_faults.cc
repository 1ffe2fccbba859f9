// FaultInjector's slow, full, damaged and restored disks.
#include "base/log.h"
#include "simulation/fault_injector.h"

namespace quorumfs {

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

void FaultInjector::fill_disk_until_the_end() {
  const SimulatedNode& node = draw_node();
  capacity_.set_disk_full(node, true);
  undo_actions_.emplace(MonotonicTime::max(),
                        [this, &node] { capacity_.set_disk_full(node, false); });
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

// As after a partial restore, or a copy that was taken while the node ran.
void FaultInjector::restore_some_old_files() {
  SimulatedNode& node = draw_node();
  if (!reserve_data_loss(node)) return;
  const uint64_t seed = random_();
  const uint64_t percentage = random_.draw_index(100);
  stop_node(node, random_.draw_bool(0.5));
  node.get_machine().get_disk().restore_files(
      old_images_[node.get_descriptor().id], [&](const std::string& path) {
        // Without its marker, a cache takes its ranges for those of the first release.
        const bool is_exempt = node.get_descriptor().role == NodeRole::cache && path == "volume";
        return !is_exempt && compute_checksum(path, seed) % 100 < percentage;
      });
}

// A bare majority holds the newest chunks, while the other masters fetch them slowly. One of that
// majority loses them but keeps its log, and the rest are wiped as soon as it serves.
void FaultInjector::lose_disks_behind_backlog() {
  const std::vector<SimulatedNode*> masters = list_shuffled_masters();
  const size_t majority = masters.size() / 2 + 1;
  SimulatedNode& restored = *masters.front();
  const auto set_rates = [&](uint64_t rate) {
    for (size_t index = majority; index < masters.size(); ++index) {
      masters[index]->get_machine().get_network().set_receive_rate(rate, true);
    }
  };
  const SimulatedDisk::Image image = restored.get_machine().get_disk().save_image();
  set_rates(10 * kKiB);
  advance_time(1s);
  if (reserve_data_loss(restored)) {
    stop_node(restored, random_.draw_bool(0.5));
    restored.get_machine().get_disk().restore_files(
        image, [](const std::string& path) { return !path.starts_with("log/"); });
    restored.get_machine().get_network().set_receive_rate(kMiB, true);
    restored.start_process();
    wait_until_serving(restored);
    for (size_t index = 1; index < majority; ++index) {
      if (!reserve_data_loss(*masters[index])) continue;
      stop_node(*masters[index], random_.draw_bool(0.5));
      masters[index]->get_machine().get_disk().restore_image({});
    }
    restored.get_machine().get_network().set_receive_rate(0);
  }
  set_rates(0);
}

// A bare majority commits. Then one of them returns with an older disk, and reaches only the
// masters that missed those commits.
void FaultInjector::restore_old_disk_behind_partition() {
  std::vector<SimulatedNode*> masters = list_shuffled_masters();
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

}  // namespace quorumfs
