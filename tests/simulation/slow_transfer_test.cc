// Transfers that take longer than the client's timeout, because of a slow link or a long queue.
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/routing/query_answer.h"
#include "simulation/simulated_cluster.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMegabitRate = 1'000'000 / 8;

struct LinkShape {
  uint64_t rate = 0;
  Duration round_trip{};
};

class SlowTransferTest : public testing::Test {
 protected:
  explicit SlowTransferTest(uint64_t seed = 1) : simulation(seed) {
    QFS_ASSERT(cluster.wait_for_convergence());
  }

  client::Client& add_client(LinkShape link = {}, client::ClientOptions options = {}) {
    machines.push_back(&cluster.add_client_machine());
    if (link.rate > 0) machines.back()->get_network().set_access_link(link.rate, link.round_trip);
    return *clients.emplace_back(cluster.create_client(*machines.back(), std::move(options)));
  }

  // No piece repeats another, so that each is stored and fetched.
  static Buffer make_piece(std::string_view name, uint64_t index) {
    return Buffer::copy_from(make_random_bytes(kMiB, compute_checksum(name, index)));
  }

  // Writes all pieces at once.
  Task<Status> write_file(client::Client& client, std::string name, size_t piece_count) {
    QFS_CO_TRY(co_await client.mutate({}, operation::Create{{.path = name}, S_IFREG | 0644}));
    std::vector<Task<Status>> writes;
    for (uint64_t index = 0; index < piece_count; ++index) {
      const operation::Write write{.location = {.path = name}, .offset = index * kMiB};
      writes.push_back(client::discard_result(client.mutate({}, write, make_piece(name, index))));
    }
    co_return co_await run_concurrently(std::move(writes));
  }

  Task<Status> read_piece(client::Client& client, std::string name, uint64_t index) {
    const BufferChain bytes =
        QFS_CO_TRY(co_await client.read_file({}, {.path = name}, index * kMiB, kMiB));
    EXPECT_TRUE(flatten_chain(bytes) == make_piece(name, index));
    co_return {};
  }

  Task<Status> read_file(client::Client& client, std::string name, size_t piece_count) {
    std::vector<Task<Status>> reads;
    reads.reserve(piece_count);
    for (uint64_t index = 0; index < piece_count; ++index)
      reads.push_back(read_piece(client, name, index));
    return run_concurrently(std::move(reads));
  }

  void expect_success(Task<Status> task) {
    const Status status = simulation.run_task(std::move(task));
    EXPECT_TRUE(status) << to_string(status.error());
  }

  // Both count whole MiB, so one repeated piece shows, and headers and probes do not.
  uint64_t count_sent_pieces() const {
    uint64_t count = 0;
    for (SimulatedMachine* machine : machines)
      count += machine->get_network().get_sent_bytes() / kMiB;
    return count;
  }
  static uint64_t count_received_pieces(SimulatedMachine& machine) {
    return machine.get_network().get_received_bytes() / kMiB;
  }

  SimulatedNode& get_node(std::string_view name) const {
    return **std::ranges::find(cluster.get_nodes(), name, [](const SimulatedNode* node) {
      return node->get_descriptor().name;
    });
  }

  void set_disk_rates(uint64_t rate) const {
    for (const SimulatedNode* master : cluster.get_masters()) {
      master->get_machine().get_disk().set_transfer_rate(rate);
    }
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation, {.slave_count = 0, .cache_count = 1}};
  std::vector<SimulatedMachine*> machines;
  std::vector<std::unique_ptr<client::Client>> clients;
};

class SlowLinkTest : public SlowTransferTest,
                     public testing::WithParamInterface<std::tuple<LinkShape, uint64_t>> {
 protected:
  SlowLinkTest() : SlowTransferTest(std::get<1>(GetParam())) {}

  const LinkShape link = std::get<0>(GetParam());
};

TEST_P(SlowLinkTest, ANewClientSendsItsFirstWriteOnce) {
  expect_success(write_file(add_client(link), "file", 1));
  EXPECT_EQ(count_sent_pieces(), 1);
}

TEST_P(SlowLinkTest, ANewClientSendsEachWriteOfABurstOnce) {
  expect_success(write_file(add_client(link), "file", 48));
  EXPECT_EQ(count_sent_pieces(), 48);
}

TEST_P(SlowLinkTest, ANewClientReceivesEachChunkOnce) {
  expect_success(write_file(add_client(), "file", 48));
  for (const char* node : {"master-1", "cache-1"}) {
    expect_success(read_file(add_client(link, {.preferred_node = node}), "file", 48));
    EXPECT_EQ(count_received_pieces(*machines.back()), 48) << node;
  }
}

TEST_P(SlowLinkTest, AnUploadLeavesAPausedMaster) {
  client::Client& client = add_client(link, {.preferred_node = "master-1"});
  SimulatedMachine& master = get_node("master-1").get_machine();
  const Duration transfer_time =
      Duration(1s) * static_cast<int64_t>(16 * kMiB) / static_cast<int64_t>(link.rate);
  simulation.schedule_event(transfer_time / 2, [&] { master.set_paused(true); });
  expect_success(write_file(client, "file", 16));
  master.set_paused(false);
  expect_success(read_file(add_client(), "file", 16));
}

INSTANTIATE_TEST_SUITE_P(Links, SlowLinkTest,
                         testing::Combine(testing::Values(LinkShape{10 * kMegabitRate, 100ms},
                                                          LinkShape{10 * kMegabitRate, 1ms},
                                                          LinkShape{100 * kMegabitRate, 20ms},
                                                          LinkShape{1000 * kMegabitRate, 1ms}),
                                          testing::Values(1, 2)),
                         [](const auto& test) {
                           const LinkShape& shape = std::get<0>(test.param);
                           return fmt::format("{}Mbit_{:.0f}ms_Seed{}", shape.rate / kMegabitRate,
                                              to_milliseconds(shape.round_trip),
                                              std::get<1>(test.param));
                         });

TEST_F(SlowTransferTest, AnUploadFailsOnceItsMastersAreCutOff) {
  client::Client& client = add_client({10 * kMegabitRate, 100ms});
  simulation.schedule_event(15s, [&] { simulation.isolate_machines({machines.back()}); });
  EXPECT_TRUE(simulation.run_task(write_file(client, "file", 48), 15s + 2 * client.get_timeout())
                  .has_error(ErrorCode::timeout));
}

TEST_F(SlowTransferTest, ACacheBehindASlowLinkServesEachRead) {
  expect_success(write_file(add_client(), "file", 24));
  SimulatedMachine& cache = get_node("cache-1").get_machine();
  client::Client& client = add_client({1000 * kMegabitRate, 0ms}, {.preferred_node = "cache-1"});
  cache.get_network().set_access_link(10 * kMegabitRate, 2ms);
  expect_success(read_file(client, "file", 24));
  EXPECT_EQ(count_received_pieces(*machines.back()), 24);
  EXPECT_EQ(count_received_pieces(cache), 24);
}

// The last write waits for three times the timeout.
TEST_F(SlowTransferTest, WritesThatWaitForSaturatedDisksAreSentOnce) {
  constexpr size_t kClientCount = 300;
  set_disk_rates(10 * kMiB);
  expect_success(write_file(add_client(), "first", 40));
  machines.clear();
  std::vector<Task<Status>> writes;
  while (writes.size() < kClientCount) {
    writes.push_back(write_file(add_client(), std::to_string(writes.size()), 1));
  }
  expect_success(run_concurrently(std::move(writes)));
  EXPECT_EQ(count_sent_pieces(), kClientCount);
}

TEST_F(SlowTransferTest, WritesFailOnceMostOfTheSaturatedDisksStall) {
  set_disk_rates(10 * kMiB);
  simulation.schedule_event(2s, [&] {
    for (const char* name : {"master-1", "master-2", "master-3"}) {
      get_node(name).get_machine().get_disk().set_stalled(true);
    }
  });
  client::Client& client = add_client();
  EXPECT_FALSE(simulation.run_task(write_file(client, "file", 60), 2s + 2 * client.get_timeout()));
}

}  // namespace
}  // namespace quorumfs
