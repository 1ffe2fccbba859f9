// More large writes than the links between the masters carry within a timeout.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "simulation/simulated_cluster.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr uint64_t kLinkRate = 30 * kMiB;
constexpr size_t kClientCount = 10;
constexpr size_t kWritersPerClient = 20;

class WriteOverloadTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    for (const SimulatedNode* master : cluster.get_masters()) {
      master->get_machine().get_network().set_receive_rate(kLinkRate, /*limits_only_bulk=*/true);
    }
    while (clients.size() <= kClientCount) {
      clients.push_back(cluster.create_client(cluster.add_client_machine(), {}));
      ASSERT_TRUE(simulation.run_task(clients.back()->connect()));
    }
    const operation::Create create{{.path = "file"}, S_IFREG | 0644};
    file = simulation.run_task(clients[0]->mutate({}, create)).value().attributes->inode;
    for (size_t index = 0; index < kClientCount * kWritersPerClient; ++index) {
      writers.spawn(write_repeatedly(*clients[index % kClientCount]));
    }
  }

  Task<Result<MutationResult>> write_bytes(client::Client& client, size_t size) const {
    return client.mutate({}, operation::Write{.location = {file}}, data.slice(0, size));
  }

  Task<> write_repeatedly(client::Client& client) {
    while (true) ++(co_await write_bytes(client, kMiB) ? success_count : failure_count);
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation, {.master_count = 3, .slave_count = 0, .cache_count = 0}};
  const Buffer data = Buffer::copy_from(make_random_bytes(simulation.get_random(), kMiB));
  std::vector<std::unique_ptr<client::Client>> clients;  // The last one writes no stream.
  InodeId file{};  // The writes name it, so they are not matched with its earlier contents.
  size_t success_count = 0;
  size_t failure_count = 0;
  TaskScope writers;
};

TEST_F(WriteOverloadTest, NoWriteFailsAndSmallChunksOvertakeTheBacklog) {
  simulation.run_for(20s);
  success_count = 0;
  simulation.run_for(5s);
  EXPECT_EQ(failure_count, 0);
  EXPECT_GT(success_count * kMiB, 5 * kLinkRate * 3 / 4);

  const MonotonicTime start_time = simulation.get_time();
  EXPECT_TRUE(simulation.run_task(write_bytes(*clients.back(), 100 * kKiB)));
  EXPECT_LT(simulation.get_time() - start_time, 1s);  // The backlog takes over 6 s.
}

}  // namespace
}  // namespace quorumfs
