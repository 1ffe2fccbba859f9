// Masters under a load of conflicting mutations, which they execute on their stage threads.
#include <ranges>

#include "btree/tree.h"
#include "consensus/log_store.h"
#include "fs/apply/applier.h"
#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

constexpr uint64_t kLogSize = 32 * kMiB;
constexpr size_t kTasksPerClient = 8;

// Returns the root digest after the entries up to `txid` of `log`. It executes and
// applies one entry at a time, to a new tree on `machine`.
Task<Digest> apply_log_serially(SimulatedMachine& machine, const consensus::MemoryLog& log,
                                Txid txid) {
  const auto tree = (co_await btree::Tree::open(machine, machine.get_disk(), {})).value();
  fs::Applier applier(machine, *tree);
  while (tree->get_txid() < txid) {
    const auto effects = co_await applier.apply_entry(*log.get_entry(tree->get_txid() + 1));
    QFS_ASSERT(co_await tree->apply(effects.value().changes.change_set));
  }
  co_return tree->get_digest();
}

class BusyMastersTest : public ClientFixture {
 protected:
  // Without a checkpoint, the logs keep all entries.
  BusyMastersTest()
      : ClientFixture({.slave_count = 0,
                       .cache_count = 0,
                       .node_options = {.log_size = kLogSize, .checkpoint_interval = 1h}}) {}

  void start_load(size_t client_count, size_t tasks_per_client) {
    for (const SimulatedNode* master : cluster.get_masters() | std::views::reverse) {
      if (clients.size() == client_count) return;
      clients.push_back(cluster.create_client(
          cluster.add_client_machine(),
          {.preferred_node = master->get_descriptor().name, .uses_leases = false}));
      for (size_t count = 0; count < tasks_per_client; ++count) {
        tasks.spawn(run_mutations(*clients.back()));
      }
    }
  }

  void stop_load() {
    is_stopping = true;
    run_task(tasks.join_all());
  }

  Task<> run_mutations(client::Client& client) {
    const auto draw_file = [this] {
      return Location{.path = std::to_string(simulation.get_random().draw_index(100))};
    };
    while (!is_stopping) {
      const std::array<Operation, 3> operations{operation::Create{draw_file(), S_IFREG | 0644},
                                                operation::Rename{draw_file(), draw_file()},
                                                operation::Unlink{draw_file()}};
      for (const Operation& operation : operations) {
        std::ignore = co_await client.mutate({}, operation);
        ++mutation_count;
      }
    }
  }

  // Returns the frames that all masters send for a transaction, without the final replies.
  double measure_frames_per_transaction() {
    const auto count_frames = [this] {
      auto count = -static_cast<double>(mutation_count);
      for (const SimulatedNode* master : cluster.get_masters()) {
        count += static_cast<double>(master->get_machine().get_network().get_sent_frame_count());
      }
      return count;
    };
    const auto get_txid = [this] { return cluster.find_sequencer()->get_status().applied_txid; };
    simulation.run_for(300ms);
    const double initial_count = count_frames();
    const Txid initial_txid = get_txid();
    simulation.run_for(200ms);
    const double frame_count = count_frames() - initial_count;
    return frame_count / static_cast<double>(get_txid() - initial_txid);
  }

  std::vector<std::unique_ptr<client::Client>> clients;
  bool is_stopping = false;
  uint64_t mutation_count = 0;
  TaskScope tasks;
};

TEST_F(BusyMastersTest, EachDigestEqualsThatOfASerialApplyOfTheLog) {
  start_load(5, kTasksPerClient);
  simulation.run_for(200ms);
  SimulatedMachine& first_sequencer = cluster.find_sequencer()->get_machine();
  first_sequencer.set_paused(true);
  simulation.run_for(400ms);
  first_sequencer.set_paused(false);
  simulation.run_for(200ms);
  stop_load();
  ASSERT_TRUE(cluster.wait_for_convergence());
  ASSERT_NE(&cluster.find_sequencer()->get_machine(), &first_sequencer);

  std::vector<std::pair<SimulatedMachine*, NodeStatus>> masters;
  for (const SimulatedNode* master : cluster.get_masters()) {
    EXPECT_GT(get_metric(*master, "offloaded_transactions_total"), 50);
    masters.emplace_back(&master->get_machine(), master->get_status());
    master->get_machine().crash_process();
  }
  for (const auto& [machine, status] : masters) {
    consensus::LogStore store(*machine, machine->get_runtime_counter());
    const auto recovered = run_task(store.recover_log(machine->get_disk(), kLogSize, false));
    ASSERT_EQ(recovered.value().log.get_base().txid, 0);
    const Digest expected_digest = run_task(
        apply_log_serially(cluster.add_client_machine(), recovered->log, status.applied_txid));
    EXPECT_EQ(status.root_digest, expected_digest) << status.node.name;
  }
}

// For each follower: the entry, its acknowledgement, the commit and one batch of proposals.
TEST_F(BusyMastersTest, ATransactionOfABusySequencerTakesAtMostSixteenMessages) {
  cluster.find_sequencer()->get_machine().set_utilization(1);
  start_load(5, kTasksPerClient);
  EXPECT_LE(measure_frames_per_transaction(), 16);
}

// The direct path adds the tentative result and an acknowledgement from each master.
TEST_F(BusyMastersTest, ALoneMutationTakesAtMostEighteenMessages) {
  start_load(1, 1);
  EXPECT_LE(measure_frames_per_transaction(), 18);
}

}  // namespace
}  // namespace quorumfs
