// FaultInjector's slow, full, damaged and restored disks.
#include "base/log.h"
#include "simulation/fault_injector.h"

namespace quorumfs {
namespace {

// Returns what a copy holds that read the bytes before `offset` early, and the rest late.
SparseBytes make_torn_copy(const SparseBytes& early, SparseBytes late, uint64_t offset) {
  late.punch_hole(0, offset);
  late.write(0, early.read(0, offset).view());
  return late;
}

}  // namespace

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
  disk.set_keeps_pages_after_failed_sync(random_.draw_bool(0.7));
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

// Every full copy in turn gets the same segment files back missing, older or torn, and the next one
// follows as soon as it serves.
void FaultInjector::damage_segments_in_turn() {
  std::map<const SimulatedNode*, SimulatedDisk::Image> early_images;
  for (const SimulatedNode* node : cluster_.get_nodes()) {
    early_images[node] = node->get_machine().get_disk().save_image();
  }
  advance_time(3s);
  const uint64_t seed = random_();
  for (SimulatedNode* node : std::vector(cluster_.get_nodes())) {
    if (node->get_descriptor().role == NodeRole::cache || !reserve_data_loss(*node)) continue;
    if (std::ranges::count(cluster_.get_nodes(), node) == 0) continue;  // It was retired meanwhile.
    stop_node(*node, random_.draw_bool(0.5));
    SimulatedDisk& disk = node->get_machine().get_disk();
    SimulatedDisk::Image image = disk.save_image();
    SimulatedDisk::Image& early = early_images[node];
    const auto is_segment = [](const std::string& path) { return path.ends_with(".segment"); };
    for (const std::string& path : disk.list_paths()) {
      if (!is_segment(path)) continue;
      const uint64_t change = compute_checksum(path, seed) % 4;
      if (change == 0) image.erase(path);
      if (change == 1) image[path] = early[path];
      if (change == 2) image[path] = make_torn_copy(early[path], image[path], kMiB);
    }
    disk.restore_files(image, is_segment);
    node->start_process();
    wait_until_serving(*node);
  }
}

// A bare majority holds the newest chunks, while the other masters fetch them slowly. One of that
// majority loses them but keeps its log, and the rest and the slaves are wiped as soon as it
// serves.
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
    for (SimulatedNode* node : cluster_.get_nodes()) {
      if (node->get_descriptor().role != NodeRole::slave) continue;
      stop_node(*node, random_.draw_bool(0.5));
      node->get_machine().get_disk().restore_image({});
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

// Only once, because a node takes two unreadable superblocks for a failed device.
void FaultInjector::fail_sector() {
  SimulatedNode& node = draw_node();
  SimulatedDisk& disk = node.get_machine().get_disk();
  const std::vector<std::string> paths = disk.list_paths();
  if (paths.empty() || !reserve_data_loss(node)) return;
  if (!damaged_masters_.insert(node.get_descriptor().id).second) return;
  const std::string& path = paths[random_.draw_index(paths.size())];
  if (const auto offset = disk.get_contents(path).draw_data_offset(random_)) {
    QFS_LOG(info, "failing a sector: path={} offset={}", path, *offset);
    disk.fail_sector(path, *offset);
  }
  if (random_.draw_bool(0.7)) stop_node(node, random_.draw_bool(0.5));
}

}  // namespace quorumfs
