// Many clients, whose nodes are saturated or have failed.
#include "client/routing/query_answer.h"
#include "client/scripted_cluster.h"
#include "support/random_bytes.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMasterCount = 5;
constexpr std::array<size_t, 2> kCacheIndexes{5, 6};

class OverloadTest : public ScriptedCluster {
 public:
  void start_clients(size_t count, std::string_view role = "cache") {
    options.timeout = 10s;
    while (clients.size() < count) {
      options.preferred_node = fmt::format("{}-{}", role, clients.size() % 2 + 1);
      start_client();
      clients.push_back(std::move(client));
    }
  }

  // A saturated node answers late, probes included.
  Task<> saturate_node(size_t index) {
    Random& random = simulation.get_random();
    while (true) {
      nodes[index].machine->set_paused(true);
      co_await client_machine.sleep_for(random.draw_duration(20ms, 200ms));
      nodes[index].machine->set_paused(false);
      co_await client_machine.sleep_for(random.draw_duration(20ms, 100ms));
    }
  }

  void saturate_caches() {
    for (const size_t index : kCacheIndexes) tasks.spawn(saturate_node(index));
  }

  static Task<Status> read_sequentially(Client& reader, uint64_t size) {
    const auto file = QFS_CO_TRY(co_await reader.open_file({}, {.path = "file"}, R_OK));
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      QFS_CO_TRY(co_await reader.read_file(*file, offset, kMiB));
    }
    co_return {};
  }

  Task<Status> query_after(Client& reader, Duration delay) {
    co_await client_machine.sleep_for(delay);
    const MonotonicTime start_time = simulation.get_time();
    QFS_CO_TRY(co_await reader.query({}, query::GetAttributes{}));
    max_latency = std::max(max_latency, simulation.get_time() - start_time);
    co_return {};
  }

  Task<Status> query_repeatedly(Client& reader, size_t count) {
    std::vector<Task<Status>> queries;
    while (queries.size() < count) queries.push_back(query_after(reader, queries.size() * 20ms));
    return run_concurrently(std::move(queries));
  }

  // Runs `create_task(client)` for all clients at once.
  void run_on_clients(auto create_task) {
    std::vector<Task<Status>> calls;
    calls.reserve(clients.size());
    for (const auto& reader : clients) calls.push_back(create_task(*reader));
    const Status status = run_task(run_concurrently(std::move(calls)));
    EXPECT_TRUE(status) << to_string(status.error());
  }

  void fetch_new_file(uint64_t size) {
    set_contents(make_random_bytes(simulation.get_random(), size));
    run_on_clients([&](Client& reader) { return read_sequentially(reader, size); });
  }

  void run_queries(size_t count) {
    run_on_clients([&](Client& reader) { return query_repeatedly(reader, count); });
  }

  size_t sum_over_masters(size_t Node::* counter) const {
    size_t sum = 0;
    for (size_t index = 0; index < kMasterCount; ++index) sum += nodes[index].*counter;
    return sum;
  }

  std::vector<std::unique_ptr<Client>> clients;
  Duration max_latency{};
  TaskScope tasks;
};

TEST_F(OverloadTest, SaturatedCachesKeepTheirChunkReads) {
  start_clients(24);
  saturate_caches();
  for (const size_t index : kCacheIndexes) nodes[index].chunk_transfer_time = 50ms;
  fetch_new_file(16 * kMiB);
  EXPECT_EQ(sum_over_masters(&Node::chunk_read_count), 0);
  EXPECT_LT(chunk_read_count, 24 * 16 * 5 / 4);
}

// As when a saturated link loses packets, and TCP waits for its retransmission timeout.
TEST_F(OverloadTest, SlowTransfersAreNotRepeatedAfterAStallOfTheirOwnLength) {
  start_clients(24);
  const auto stall_repeatedly = [this](size_t index) -> Task<> {
    for (bool is_paused = false;; is_paused = !is_paused) {
      nodes[index].machine->set_paused(is_paused);
      co_await client_machine.sleep_for(simulation.get_random().draw_duration(500ms, 900ms));
    }
  };
  TaskScope stalls;
  for (const size_t index : kCacheIndexes) {
    nodes[index].chunk_transfer_time = 40ms;
    stalls.spawn(stall_repeatedly(index));
  }
  fetch_new_file(16 * kMiB);
  EXPECT_LT(chunk_read_count, 24 * 16 * 110 / 100);
}

TEST_F(OverloadTest, SaturatedCachesKeepMostOfTheirQueries) {
  start_clients(10);
  saturate_caches();
  run_queries(1000);
  EXPECT_LT(sum_over_masters(&Node::request_count), 10 * 1000 * 15 / 100);
}

TEST_F(OverloadTest, TheStandbyHidesAStoppedCache) {
  start_clients(4);
  nodes[5].machine->set_paused(true);
  run_queries(200);
  EXPECT_LT(max_latency, 30ms);
  EXPECT_EQ(sum_over_masters(&Node::request_count), 0);
}

TEST_F(OverloadTest, MastersHideTheStopOfAllCaches) {
  start_clients(4);
  for (const size_t index : kCacheIndexes) nodes[index].machine->set_paused(true);
  run_queries(500);
  EXPECT_LT(max_latency, 60ms);
  fetch_new_file(2 * kMiB);
}

TEST_F(OverloadTest, MastersHideCachesThatStayBehind) {
  options.is_writable = true;
  start_clients(4);
  for (const size_t index : kCacheIndexes) nodes[index].frozen_txid = txid;
  run_on_clients([](Client& writer) {
    return discard_result(writer.mutate({}, operation::Unlink{{.path = "file"}}));
  });
  run_queries(500);
  EXPECT_LT(max_latency, 10ms);
}

TEST_F(OverloadTest, MastersServeChunksIfNoCacheCompletesATransfer) {
  start_clients(2);
  for (const size_t index : kCacheIndexes) nodes[index].chunk_transfer_time = 100s;
  const MonotonicTime start_time = simulation.get_time();
  fetch_new_file(16 * kMiB);
  EXPECT_LT(simulation.get_time() - start_time, options.timeout);
}

// Each cache becomes silent just before its transfer would count as stalled.
TEST_F(OverloadTest, MastersServeAChunkThatSeveralCachesDelayInTurn) {
  for (const char* name : {"cache-3", "cache-4"}) add_node(name, NodeRole::cache);
  start_clients(1);
  const auto stall_during_transfer = [this](Node& node) -> Task<> {
    node.chunk_transfer_time = 100s;
    while (node.chunk_read_count == 0) co_await client_machine.sleep_for(10ms);
    co_await client_machine.sleep_for(2s);
    node.machine->set_paused(true);
  };
  TaskScope stalls;
  for (size_t index = kMasterCount; index < nodes.size(); ++index) {
    stalls.spawn(stall_during_transfer(nodes[index]));
  }
  fetch_new_file(kMiB);
}

TEST_F(OverloadTest, AllPendingTransfersLeaveACacheThatStopsCompletingThem) {
  start_clients(1);
  nodes[5].chunk_transfer_time = 1ms;
  simulation.schedule_event(10ms, [&] { nodes[5].chunk_transfer_time = 100s; });
  fetch_new_file(48 * kMiB);
  EXPECT_EQ(sum_over_masters(&Node::chunk_read_count), 0);
}

TEST_F(OverloadTest, SaturatedMastersGetFewCopies) {
  start_clients(10, "master");
  for (size_t index = 0; index < kMasterCount; ++index) tasks.spawn(saturate_node(index));
  run_queries(1000);
  EXPECT_LT(query_count, 10 * 1000 * 11 / 10);
}

TEST_F(OverloadTest, RequestsOfTheUsualLatencyCauseFewProbesOfAReadNode) {
  options.preferred_node = "cache-1";
  start_client();
  query_delay = 20ms;
  const auto run_in_sequence = [&](int count) {
    for (; count > 0; --count) ASSERT_TRUE(run_task(stat_root()));
  };
  run_in_sequence(50);
  const uint64_t frame_count = client_machine.get_network().get_sent_frame_count();
  run_in_sequence(200);
  EXPECT_LT(client_machine.get_network().get_sent_frame_count() - frame_count, 220);
}

TEST_F(OverloadTest, MastersServeChunksAtOnceIfAllCachesAreKilled) {
  start_clients(4);
  for (const size_t index : kCacheIndexes) kill_node(index);
  const MonotonicTime start_time = simulation.get_time();
  fetch_new_file(2 * kMiB);
  EXPECT_LT(simulation.get_time() - start_time, 20ms);
}

}  // namespace
}  // namespace quorumfs::client
