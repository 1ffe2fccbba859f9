// While a quorum exists, no fault of the nodes or the network fails a call or delays it for long.
#include <absl/container/btree_map.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "simulation/recording_cache.h"
#include "simulation/simulated_cluster.h"
#include "support/random_bytes.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxLatency = 300ms;
constexpr Duration kFaultDuration = 2500ms;
// Exceeds the limits of both a log entry and a control connection.
constexpr size_t kLargeFileSize = 80 * kKiB;

using Machines = std::vector<SimulatedMachine*>;

// Strict and lagging clients on every node. They hold one file open and append to it, and read the
// files that the others create.
class FailoverRun {
 public:
  explicit FailoverRun(uint64_t seed) : simulation(seed) {
    simulation.set_network_latency({800us, 1200us});
    QFS_ASSERT(cluster.wait_for_convergence());
    for (const SimulatedNode* node : cluster.get_nodes()) add_user(node->get_descriptor().name);
    for (User& user : users_) tasks_.spawn(run_calls(user));
    simulation.run_for(simulation.get_random().draw_duration(1s, 1250ms));
    max_latencies_.clear();
  }

  // Lets the calls in progress finish.
  void check_calls() {
    is_stopping_ = true;
    simulation.run_task(tasks_.join_all());
    for (const auto& [call, latency] : max_latencies_) {
      EXPECT_LE(to_milliseconds(latency), to_milliseconds(kMaxLatency)) << call;
    }
  }

  // Excludes the time until now from all latencies.
  void restart_latencies() {
    max_latencies_.clear();
    measurement_start_time_ = simulation.get_time();
  }

  // The masters start with the sequencer. All other nodes are in random order.
  Machines list_machines(bool selects_masters) {
    Machines machines;
    const SimulatedNode* sequencer = cluster.find_sequencer();
    for (const SimulatedNode* node : cluster.get_nodes()) {
      if (node->is_master() != selects_masters || node == sequencer) continue;
      const size_t index = simulation.get_random().draw_index(machines.size() + 1);
      machines.insert(machines.begin() + index, &node->get_machine());
    }
    if (selects_masters) machines.insert(machines.begin(), &sequencer->get_machine());
    return machines;
  }

  void block_links(const Machines& sources, const Machines& destinations) {
    for (const SimulatedMachine* source : sources) {
      for (const SimulatedMachine* target : destinations) simulation.block_link(*source, *target);
    }
  }

  void separate_machines(const Machines& left, const Machines& right) {
    block_links(left, right);
    block_links(right, left);
  }

  void remove_faults() {
    simulation.unblock_all_links();
    for (SimulatedNode* node : cluster.get_nodes()) {
      node->get_machine().set_paused(false);
      node->get_machine().get_disk().set_stalled(false);
      node->start_process();
    }
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation};
  Machines client_machines;

 private:
  struct User {
    std::string node_name;
    SimulatedMachine& machine;
    std::unique_ptr<client::Client> client;
    RecordingCache cache{*client};
    InodeId directory{};
    std::unique_ptr<client::FileHandle> shared_file;
  };

  void add_user(const std::string& node_name) {
    SimulatedMachine& machine = *client_machines.emplace_back(&cluster.add_client_machine());
    User& user = users_.emplace_back(
        node_name, machine,
        cluster.create_client(machine, {.preferred_node = node_name, .is_writable = true}));
    const auto create_inode = [&](const std::string& path, uint32_t mode) {
      const operation::Create create{{.path = path}, mode};
      return simulation.run_task(user.client->mutate({}, create)).value().attributes->inode;
    };
    if (users_.size() == 1) newest_file_ = shared_file_ = create_inode("shared", S_IFREG | 0644);
    user.directory = create_inode(node_name, S_IFDIR | 0755);
    user.shared_file = simulation.run_task(user.cache.open_file(shared_file_)).value();
  }

  Task<Status> create_file(User& user, size_t size) {
    Random& random = user.machine.get_random();
    const operation::Create create{{user.directory, std::to_string(random())}, S_IFREG | 0644};
    const Buffer data = Buffer::copy_from(make_random_bytes(random, size));
    newest_file_ = QFS_CO_TRY(co_await user.client->mutate({}, create, data)).attributes->inode;
    co_return {};
  }

  Task<Status> read_newest_file(User& user) const {
    const auto data = co_await user.client->read_file({}, {newest_file_}, 0, kLargeFileSize);
    if (!user.client->is_lagging() || !data.has_error(ErrorCode::stale_inode)) QFS_CO_TRY(data);
    co_return {};
  }

  template <typename T>
  Task<> measure_call(User& user, std::string_view name, Task<Result<T>> call) {
    co_await user.machine.sleep_for(user.machine.get_random().draw_duration(0ms, 100ms));
    const MonotonicTime start_time = simulation.get_time();
    const Result<T> result = co_await call;
    const std::string description = fmt::format("call={} preferred_node={}", name, user.node_name);
    EXPECT_TRUE(result) << description << ": " << to_string(result.error());
    Duration& latency = max_latencies_[description];
    latency =
        std::max(latency, simulation.get_time() - std::max(start_time, measurement_start_time_));
  }

  Task<> run_calls(User& user) {
    client::Client& client = *user.client;
    const operation::Write append{.location = {shared_file_}, .appends = true};
    while (!is_stopping_) {
      co_await measure_call(user, "create_small", create_file(user, 100));
      co_await measure_call(user, "read_shared", client.read_file(*user.shared_file, 0, kKiB));
      co_await measure_call(user, "create_large", create_file(user, kLargeFileSize));
      co_await measure_call(user, "read_newest", read_newest_file(user));
      co_await measure_call(user, "append", client.mutate({}, append, Buffer::copy_from("x")));
      co_await measure_call(user, "lookup", client.lookup({}, kRootInode, "shared"));
    }
  }

  std::deque<User> users_;
  InodeId shared_file_{};
  InodeId newest_file_{};
  absl::btree_map<std::string, Duration> max_latencies_;
  MonotonicTime measurement_start_time_;
  bool is_stopping_ = false;
  TaskScope tasks_;
};

struct Fault {
  const char* name;
  // `masters` starts with the sequencer.
  void (*inject)(FailoverRun& run, const Machines& masters, const Machines& read_nodes);
};

void flap_partition(FailoverRun& run, const Machines& side) {
  Random& random = run.simulation.get_random();
  for (int count = 0; count < 8; ++count) {
    run.simulation.isolate_machines(side);
    run.simulation.run_for(random.draw_duration(20ms, 700ms));
    run.simulation.unblock_all_links();
    run.simulation.run_for(random.draw_duration(5ms, 400ms));
  }
  run.simulation.run_for(1200ms);  // The clients return.
  run.simulation.isolate_machines(side);
}

constexpr auto kFaults = std::to_array<Fault>({
    {"SequencerPaused", [](auto&, auto& masters, auto&) { masters[0]->set_paused(true); }},
    {"SequencerDiskStalled",
     [](auto&, auto& masters, auto&) { masters[0]->get_disk().set_stalled(true); }},
    {"TwoFollowerDisksStalled",
     [](auto&, auto& masters, auto&) {
       for (const size_t index : {1, 2}) masters[index]->get_disk().set_stalled(true);
     }},
    {"TwoMastersWithoutPower",
     [](auto& run, auto& masters, auto&) {
       run.simulation.isolate_machines({masters[0], masters[1]});  // They send no resets.
       for (const size_t index : {0, 1}) masters[index]->lose_power();
     }},
    {"SiteCutOff",
     [](auto& run, auto& masters, auto& read_nodes) {
       run.simulation.isolate_machines({masters[0], masters[1], read_nodes[0]});
     }},
    {"TwoMastersCutOffFromTheOthers",
     [](auto& run, auto& masters, auto&) {
       run.separate_machines({masters[0], masters[1]}, {masters[2], masters[3], masters[4]});
     }},
    {"FollowerCutOffFromTheSequencer",
     [](auto& run, auto& masters, auto&) { run.separate_machines({masters[0]}, {masters[1]}); }},
    {"SequencerCannotSendToMasters",
     [](auto& run, auto& masters, auto&) { run.block_links({masters[0]}, masters); }},
    {"SequencerCannotReceiveFromMasters",
     [](auto& run, auto& masters, auto&) { run.block_links(masters, {masters[0]}); }},
    {"FollowersCannotSendToMasters",
     [](auto& run, auto& masters, auto&) { run.block_links({masters[1], masters[2]}, masters); }},
    {"FollowersCannotReceiveFromMasters",
     [](auto& run, auto& masters, auto&) { run.block_links(masters, {masters[1], masters[2]}); }},
    {"TwoMastersCannotSendToClients",
     [](auto& run, auto& masters, auto&) {
       run.block_links({masters[0], masters[1]}, run.client_machines);
     }},
    {"ThreeMastersCutOffFromClients",
     [](auto& run, auto& masters, auto&) {
       run.separate_machines({masters[0], masters[1], masters[2]}, run.client_machines);
     }},
    {"TwoMastersFlapping",
     [](auto& run, auto& masters, auto&) { flap_partition(run, {masters[0], masters[1]}); }},
    {"ReadNodeFlapping",
     [](auto& run, auto&, auto& read_nodes) { flap_partition(run, {read_nodes[0]}); }},
    {"ReadNodePaused", [](auto&, auto&, auto& read_nodes) { read_nodes[0]->set_paused(true); }},
    {"ReadNodeDiskStalled",
     [](auto&, auto&, auto& read_nodes) { read_nodes[0]->get_disk().set_stalled(true); }},
    {"AllReadNodesPaused",
     [](auto&, auto&, auto& read_nodes) {
       for (SimulatedMachine* machine : read_nodes) machine->set_paused(true);
     }},
    {"ReadNodesCutOffFromMasters",
     [](auto& run, auto& masters, auto& read_nodes) {
       run.separate_machines(masters, read_nodes);
     }},
    {"AllMastersRebooted",
     [](auto& run, auto& masters, auto&) {
       run.simulation.isolate_machines(masters);
       for (SimulatedMachine* machine : masters) machine->lose_power();
       run.simulation.run_for(run.simulation.get_random().draw_duration(1s, 6s));
       run.remove_faults();
       // A rebooted master serves only after it has proven its file data.
const auto is_serving = [](const SimulatedNode* node) { return node->get_status().state == NodeState::serving; };
ASSERT_TRUE(run.simulation.run_until([&] { return std::ranges::any_of(run.cluster.get_masters(), is_serving); }, 1s));
       run.restart_latencies();
     }},
});

class FailoverTest : public testing::TestWithParam<Fault> {};

TEST_P(FailoverTest, NoCallFailsOrIsSlow) {
  for (const uint64_t seed : list_seeds(1, 2)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    FailoverRun run(seed);
    const Machines masters = run.list_machines(/*selects_masters=*/true);
    GetParam().inject(run, masters, run.list_machines(/*selects_masters=*/false));
    run.simulation.run_for(kFaultDuration);
    run.remove_faults();
    run.simulation.run_for(1500ms);
    run.check_calls();
  }
}

INSTANTIATE_TEST_SUITE_P(, FailoverTest, testing::ValuesIn(kFaults),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace quorumfs
