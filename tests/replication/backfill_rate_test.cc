// What backfill costs, and what it does beside a long backlog.
#include "replication/chunk_cluster.h"
#include "replication/chunks/range_set.h"

namespace quorumfs::replication {
namespace {

TEST(RangeSet, AgreesWithASetOfKeys) {
  constexpr uint64_t kKeyCount = 100;
  Simulation simulation;
  for (int round = 0; round < 50; ++round) {
    RangeSet<uint64_t> ranges;
    std::set<uint64_t> keys;
    for (int index = 0; index < 20; ++index) {
      const uint64_t begin = simulation.get_random().draw_index(kKeyCount);
      const uint64_t end = begin + simulation.get_random().draw_index(8);
      ranges.add_range(begin, end);
      for (uint64_t key = begin; key < end; ++key) keys.insert(key);
    }
    for (uint64_t key = 0; key < kKeyCount; ++key) {
      uint64_t gap = key;
      while (keys.contains(gap)) ++gap;
      ASSERT_EQ(ranges.find_gap(key), gap);
    }
    EXPECT_EQ(ranges.get_range_count(),
              std::ranges::count_if(keys, [&](uint64_t key) { return !keys.contains(key + 1); }));
  }
}

class BackfillRate : public ChunkCluster {
 protected:
  BackfillRate() { slave.machine.crash_process(); }

  // The slave needs 20 s for it.
  void start_with_backlog() {
    for (int index = 0; index < 200; ++index) backlog.push_back(write_chunk(nodes[0]));
    simulation.run_for(15s);
    slave.machine.get_network().set_receive_rate(1'000'000);
    start_node(slave);
    simulation.run_for(1s);
  }

  Node& slave = nodes[kSlaveIndex];
  std::vector<ChunkReference> backlog;
};

TEST_F(BackfillRate, NewChunksDoNotWaitForTheBacklog) {
  start_with_backlog();
  const ChunkReference chunk = write_chunk(nodes[1]);
  simulation.run_for(3s);
  EXPECT_TRUE(has_durable_copy(slave.disk.save_image(), chunk));
  EXPECT_GT(count_missing_chunks(slave), 100U);
  EXPECT_FALSE(slave.replica->is_data_complete());
}

TEST_F(BackfillRate, RestartRereadsNoChunkThatWasPushedDuringTheBacklog) {
  Node& master = nodes[4];
  master.machine.crash_process();
  for (int index = 0; index < 20; ++index) write_chunk(nodes[0], 1000);
  simulation.run_for(15s);
  master.sources = {};  // Its backfill waits.
  start_node(master);
  simulation.run_for(10s);
  for (int index = 0; index < 100; ++index) write_chunk(nodes[1]);
  simulation.run_for(5s);
  ASSERT_EQ(count_missing_chunks(master), 20U);
  master.sources = nodes[0].sources;
  const uint64_t read_bytes = master.disk.get_statistics().read_bytes;
  restart_node(master);
  wait_for_data(master);
  EXPECT_LT(master.disk.get_statistics().read_bytes - read_bytes, 2 * kMiB);
}

TEST_F(BackfillRate, BacklogFollowsDeletions) {
  start_with_backlog();
  for (const ChunkReference& chunk : std::span(backlog).last(150)) free_chunk(chunk.id);
  simulation.run_for(100ms);
  EXPECT_NEAR(get_metric(slave, "missing_chunks"), count_missing_chunks(slave), 15);
}

TEST_F(BackfillRate, EmptyNodeReadsNoHoles) {
  for (int index = 0; index < 200; ++index) write_chunk(nodes[0]);
  simulation.run_for(5s);
  const uint64_t read_bytes = slave.disk.get_statistics().read_bytes;
  start_node(slave);
  wait_for_data(slave);
  for (int index = 0; index < 50; ++index) write_chunk(nodes[0]);
  wait_for_data(slave);
  EXPECT_LT(slave.disk.get_statistics().read_bytes - read_bytes, 2 * kMiB);
}

// One read and one write after another would take 0.55 s for each batch of 1,000 chunks.
TEST_F(BackfillRate, ScatteredSmallChunksShareReadsAndOverlapWrites) {
  std::vector<ChunkId> ids;
  while (ids.size() < 2000) ids.push_back(write_embedded_chunk(2000).id);
  for (size_t index = 0; index < ids.size(); index += 2) free_chunk(ids[index]);
  simulation.run_for(30s);
  slave.sources = {nodes[0].descriptor};
  slave.writes_checkpoints = false;
  start_node(slave);
  const uint64_t read_count = nodes[0].disk.get_statistics().read_count;
  const MonotonicTime start_time = simulation.get_time();
  wait_for_data(slave);
  RecordProperty("milliseconds",
                 std::to_string(to_milliseconds(simulation.get_time() - start_time)));
  EXPECT_LT(simulation.get_time() - start_time, 100ms);
  EXPECT_LT(nodes[0].disk.get_statistics().read_count - read_count, 100U);
  EXPECT_EQ(count_missing_chunks(slave), 0U);
}

// The second gap ends before the queue round that precedes it.
TEST_F(BackfillRate, NodeIsCompleteOnlyOnceEveryRoundHasEnded) {
  start_with_backlog();
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 30; ++index) write_chunk(nodes[1 + round]);
    slave.replica->record_resync();
    simulation.run_for(200ms);
  }
  ASSERT_TRUE(simulation.run_until([&] { return slave.replica->is_data_complete(); }, 60s));
  EXPECT_EQ(count_missing_chunks(slave), 0U);
  EXPECT_LT(get_metric(slave, "chunk_backfilled_bytes_total"), 1.1 * 290 * 100'000);
}

}  // namespace
}  // namespace quorumfs::replication
