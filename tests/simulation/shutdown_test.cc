// The state that a clean stop leaves on a master's disk.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "btree/tree.h"
#include "consensus/log_store.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr size_t kRoundCount = 20;
constexpr size_t kWriterCount = 4;

Task<> create_files(client::Client& client, size_t& file_count) {
  while (true) {
    const operation::Create create{{.path = std::to_string(file_count++)}, S_IFREG | 0644};
    std::ignore = co_await client.mutate({}, create, Buffer());
  }
}

// The repair of a first leaf needs a peer at the tree's txid, which learns the commit from the log.
TEST(Shutdown, LogProvesTheCommitOfTheFinalCheckpoint) {
  for (size_t round = 0; round < kRoundCount; ++round) {
    Simulation simulation;
    const ClusterShape shape{.master_count = 3, .slave_count = 0, .cache_count = 0};
    SimulatedCluster cluster(simulation, shape);
    ASSERT_TRUE(cluster.wait_for_convergence());
    cluster.get_masters().back()->get_machine().crash_process();
    simulation.run_for(2s);
    SimulatedNode& master = *cluster.get_masters().at(round % 2);
    SimulatedMachine& machine = master.get_machine();
    // The master's own write is then the last acknowledgement of each entry.
    machine.get_disk().set_latency({2ms, 3ms});
    const auto client = cluster.create_client(cluster.get_admin_machine(), {});
    size_t file_count = 0;
    TaskScope writers;
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers.spawn(create_files(*client, file_count));
    }
    simulation.run_for(100ms + static_cast<int>(round) * 500us);
    ASSERT_GT(file_count, kWriterCount);

    simulation.run_task(master.shut_down());
    machine.crash_process();

    const auto tree = simulation.run_task(btree::Tree::open(machine, machine.get_disk(), {}));
    consensus::LogStore store(machine, machine.get_runtime_counter());
    const auto recovered = simulation.run_task(
        store.recover_log(machine.get_disk(), shape.node_options.log_size, /*bootstraps=*/false));
    ASSERT_TRUE(tree && recovered);
    EXPECT_GE(recovered->log.get_commit_txid(), (*tree)->get_txid()) << "round=" << round;
  }
}

}  // namespace
}  // namespace quorumfs
