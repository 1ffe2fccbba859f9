// Runs proposals and read barriers on all masters under random faults. TestCluster checks
// agreement, durability and the barriers; once the faults stop, every member must serve again.
#include <gtest/gtest.h>

#include "base/log.h"
#include "consensus/quorum.h"
#include "consensus/test_cluster.h"
#include "support/seeds.h"

namespace quorumfs::consensus {
namespace {

constexpr size_t kFaultCount = 60;
constexpr size_t kMaxMachineCount = 7;

class FaultRun : TestCluster {
 public:
  explicit FaultRun(uint64_t seed) : TestCluster(seed % 3 == 0 ? 3 : 5, seed) {
    simulation.set_network_latency({20us, draw_scaled_duration(100us, 10ms)});
    for (TestMaster& master : masters) {
      master.machine.get_disk().set_latency({50us, draw_scaled_duration(100us, 20ms)});
      start_load(master);
      damaged_.push_back(&master);
    }
  }

  void inject_faults() {
    for (size_t index = 0; index < kFaultCount; ++index) {
      simulation.run_for(draw_scaled_duration(100us, 1s));
      TestMaster* sequencer = find_sequencer();
      inject_fault(sequencer != nullptr && random_.draw_bool(0.3) ? *sequencer : draw_master());
    }
  }

  void check_progress() {
    end_faults();
    const bool has_settled = simulation.run_until([this] { return is_settled(); }, 30s);
    ASSERT_TRUE(has_settled) << describe_masters();
    for (TestMaster& master : masters) {
      if (!is_member(master)) continue;
      // A removal that was still in flight may take effect meanwhile.
      EXPECT_TRUE(commit_command(master) != Duration::max() || !is_member(master))
          << describe_masters();
    }
  }

 private:
  struct Fault {
    std::string_view name;
    int weight = 0;
    void (FaultRun::*inject)(TestMaster&);
  };

  void inject_fault(TestMaster& master) {
    static constexpr std::array kFaults{Fault{"restart", 12, &FaultRun::restart_master},
                                        Fault{"stop", 4, &FaultRun::stop_master},
                                        Fault{"restart many", 3, &FaultRun::restart_subset},
                                        Fault{"pause", 6, &FaultRun::pause_master},
                                        Fault{"stall disk", 6, &FaultRun::stall_disk},
                                        Fault{"isolate", 6, &FaultRun::isolate_master},
                                        Fault{"block links", 8, &FaultRun::block_links},
                                        Fault{"reset connections", 4, &FaultRun::reset_connections},
                                        Fault{"copy disk", 8, &FaultRun::copy_disk},
                                        Fault{"damage disk", 12, &FaultRun::damage_disk},
                                        Fault{"change membership", 5, &FaultRun::change_membership},
                                        Fault{"hide commits", 3, &FaultRun::hide_commits},
                                        Fault{"end faults", 23, nullptr}};
    auto value = static_cast<int>(random_.draw_index(100));
    for (const Fault& fault : kFaults) {
      value -= fault.weight;
      if (value >= 0) continue;
      QFS_LOG(info, "fault: {}: {}", fault.name, master.node.name);
      return fault.inject == nullptr ? end_faults() : (this->*fault.inject)(master);
    }
  }

  void stop_master(TestMaster& master) {
    if (random_.draw_bool(0.5)) {
      master.kill_process();
    } else {
      master.cut_power();
    }
  }

  void start_master(TestMaster& master) {
    master.start_process(!was_opened_.contains(master.node.id) && is_founder(master));
    start_load(master);
  }

  void restart_master(TestMaster& master) {
    stop_master(master);
    start_master(master);
  }

  void restart_subset(TestMaster& first) {
    const double probability = random_.draw_fraction() * 2;
    for (TestMaster& master : masters) {
      if (&master == &first || random_.draw_bool(probability)) restart_master(master);
    }
  }

  void pause_master(TestMaster& master) { master.machine.set_paused(true); }
  void stall_disk(TestMaster& master) { master.machine.get_disk().set_stalled(true); }
  void reset_connections(TestMaster& master) { master.machine.get_network().reset_connections(); }

  void isolate_master(TestMaster& master) {
    simulation.unblock_all_links();
    simulation.isolate_machines({&master.machine, &draw_master().machine});
  }

  void block_links(TestMaster& master) {
    for (TestMaster& other : masters) {
      if (random_.draw_bool(0.4)) simulation.block_link(master.machine, other.machine);
      if (random_.draw_bool(0.4)) simulation.block_link(other.machine, master.machine);
    }
  }

  void copy_disk(TestMaster& master) {
    images_[master.node.id] = master.machine.get_disk().save_image();
  }

  // The promises hold while at most a minority of the masters has lost something. One that
  // missed the start of the volume cannot be told from one that was reinstalled since.
  void damage_disk(TestMaster& master) {
    std::erase_if(damaged_, [](const TestMaster* other) { return other->is_serving(); });
    if (damaged_.size() >= founder_count_ / 2 || !was_opened_.contains(master.node.id)) return;
    damaged_.push_back(&master);
    stop_master(master);
    SimulatedDisk& disk = master.machine.get_disk();
    const uint64_t kind = random_.draw_index(5);
    QFS_LOG(info, "damage: kind={}", kind);
    if (kind == 0) {
      master.wipe_disk();
    } else if (kind == 1) {
      master.remove_checkpoint();
    } else if (kind == 2) {
      flip_log_bits(disk);
    } else {
      disk.restore_image(images_[master.node.id]);
    }
    start_master(master);
  }

  // Commits with a bare majority, then leaves `master`, with a damaged disk, as its only member
  // that the other masters can reach.
  void hide_commits(TestMaster& master) {
    end_faults();
    copy_disk(master);
    std::vector<SimulatedMachine*> side;
    for (TestMaster& other : masters) {
      if (&other == &master || !is_member(other)) continue;
      if (2 * (side.size() + 1) >= count_voters(get_applied_membership())) break;
      side.push_back(&other.machine);
      reset_connections(other);
    }
    simulation.isolate_machines(side);
    simulation.run_for(500ms);
    side.push_back(&master.machine);
    simulation.unblock_all_links();
    simulation.isolate_machines(side);
    damage_disk(master);
    simulation.run_for(1s);
  }

  void flip_log_bits(SimulatedDisk& disk) {
    if (std::ranges::count(disk.list_paths(), kLogPath) == 0) return;
    const uint64_t block_count = disk.get_contents(kLogPath).get_size() / kDiskBlockSize;
    for (uint64_t index = 0; index < block_count; ++index) {
      const bool is_superblock = index < 2;
      if (!random_.draw_bool(is_superblock ? 0.2 : 0.02)) continue;
      disk.flip_bit(kLogPath, index * kDiskBlockSize + random_.draw_index(100));
    }
  }

  void change_membership(TestMaster& master) {
    if (!master.is_serving() || master.machine.is_paused()) return;
    const MonotonicTime deadline = simulation.get_time() + 200ms;
    ReplicatedLog& log = *master.get_log();
    if (masters.size() < kMaxMachineCount && random_.draw_bool(0.6)) {
      TestMaster& added = start_new_master();
      start_load(added);
      master.process->spawn_task(discard_result(log.add_member(added.node, deadline)));
      return;
    }
    const auto remains = [this](const TestMaster& other) {
      return is_member(other) && !removed_.contains(other.node.id);
    };
    if (std::cmp_less_equal(std::ranges::count_if(masters, remains), founder_count_)) return;
    const NodeDescriptor& node = draw_master().node;
    removed_.insert(node.id);
    master.process->spawn_task(discard_result(log.remove_member(node.name, deadline)));
  }

  void end_faults() {
    simulation.unblock_all_links();
    for (TestMaster& master : masters) {
      master.machine.set_paused(false);
      master.machine.get_disk().set_stalled(false);
      if (!master.process) start_master(master);
    }
  }

  void start_load(TestMaster& master) { master.process->spawn_task(run_load(master)); }

  Task<> run_load(TestMaster& master) {
    while (true) {
      co_await master.machine.sleep_for(draw_scaled_duration(100us, max_request_interval_));
      if (master.get_log() == nullptr) continue;
      was_opened_.insert(master.node.id);
      if (random_.draw_bool(0.5)) {
        master.process->spawn_task(discard_result(check_read_barrier(master)));
      } else if (master.is_serving()) {
        const bool is_large = random_.draw_bool(large_command_probability_);
        EXPECT_TRUE(master.get_log()->propose(
            make_command(is_large ? random_.draw_index(kMaxCommandSize) : 100)));
      }
    }
  }

  static Task<> discard_result(Task<Status> task) { std::ignore = co_await task; }

  bool is_founder(const TestMaster& master) const {
    return to_underlying(master.node.id) <= founder_count_;
  }

  bool is_member(const TestMaster& master) const {
    return is_voter(get_applied_membership(), master.node.id);
  }

  bool is_settled() {
    const auto serves = [this](const Member& member) {
      return member.is_voter && get_master(to_underlying(member.node.id) - 1).is_serving();
    };
    return get_highest_applied_txid() > 0 &&
           std::ranges::all_of(get_applied_membership().members, serves);
  }

  std::string describe_masters() const {
    std::string text;
    for (const TestMaster& master : masters) {
      if (master.get_log() == nullptr) continue;
      const LogStatus status = master.get_log()->get_status();
      text += fmt::format(
          "{}: term={} sequencer={} epoch={} disk_state={} commit={} durable={} applied={} {}\n",
          master.node.name, status.term, status.sequencer, status.membership.epoch,
          to_underlying(status.disk_state), status.commit_txid, status.durable_txid,
          master.get_applied_txid(), status.reason);
    }
    return text;
  }

  TestMaster& draw_master() { return get_master(random_.draw_index(masters.size())); }

  // Draws from a log-uniform distribution, so that every time scale occurs.
  Duration draw_scaled_duration(Duration minimum, Duration maximum) {
    const double factor =
        std::pow(to_seconds(maximum) / to_seconds(minimum), random_.draw_fraction());
    return std::chrono::duration_cast<Duration>(minimum * factor);
  }

  Random& random_ = simulation.get_random();
  const size_t founder_count_ = masters.size();
  const Duration max_request_interval_ = draw_scaled_duration(20ms, 500ms);
  const double large_command_probability_ = random_.draw_bool(0.5) ? 0.1 : 0;
  std::set<NodeId> was_opened_;
  std::set<NodeId> removed_;
  std::vector<TestMaster*> damaged_;  // Includes the founders that have not served yet.
  std::map<NodeId, SimulatedDisk::Image> images_;
};

TEST(RandomFaultTest, KeepsOneHistoryAndRecovers) {
  for (const uint64_t seed : list_seeds(1, 100)) {
    if (HasFailure()) break;
    SCOPED_TRACE(fmt::format("seed={}", seed));
    FaultRun run(seed);
    run.inject_faults();
    run.check_progress();
  }
}

}  // namespace
}  // namespace quorumfs::consensus
