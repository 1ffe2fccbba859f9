#include "btree/tree.h"
#include "chunk/segment_files.h"
#include "replication/chunk_cluster.h"
#include "replication/chunks/chunk_table_reader.h"
#include "support/seeds.h"

namespace quorumfs::replication {
namespace {

using ChunkBackfill = ChunkCluster;
using ChunkReclamation = ChunkCluster;

TEST_F(ChunkBackfill, WipedMasterRestoresEveryChunkDespiteFrozenPeer) {
  for (size_t index = 0; index < 100; ++index) write_chunk(nodes[index % kMasterCount]);
  for (int index = 0; index < 6000; ++index) write_embedded_chunk(500);
  simulation.run_for(5s);
  nodes[0].machine.crash_process();
  nodes[0].disk.restore_image({});
  nodes[1].machine.set_paused(true);
  start_node(nodes[0]);
  wait_for_data(nodes[0]);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 0U);
  EXPECT_TRUE(nodes[0].replica->is_data_complete());
}

TEST_F(ChunkBackfill, BacklogIncludesTheBirthsThatAreLeftToTheNextDiff) {
  Node& slave = nodes[kSlaveIndex];
  simulation.run_for(1s);
  slave.machine.get_network().set_receive_rate(100'000);
  for (int index = 0; index < 20; ++index) write_chunk(nodes[0]);
  slave.replica->record_resync();  // Like an overflow of the queue, it requests a diff.
  for (int index = 0; index < 100; ++index) write_chunk(nodes[0]);
  simulation.run_for(10ms);
  const double missing_count = count_missing_chunks(slave);
  ASSERT_GT(missing_count, 100);
  EXPECT_NEAR(get_metric(slave, "missing_chunks"), missing_count, 5);
  EXPECT_NEAR(get_metric(slave, "missing_bytes") / 100'000, missing_count, 5);
}

// The parameter is the number of small chunks, which decides whether the diff has several pages.
class ChunkBackfillOrder : public ChunkCluster, public testing::WithParamInterface<int> {};

TEST_P(ChunkBackfillOrder, RestoresLeastReplicatedChunksFirst) {
  for (int index = 0; index < GetParam(); ++index) write_embedded_chunk(500);
  // Masters 0 to `level` miss the chunks of `level`.
  std::array<std::vector<ChunkReference>, 2> levels;
  for (size_t level = 0; level < levels.size(); ++level) {
    simulation.run_for(1s);
    nodes[level].machine.crash_process();
    for (int index = 0; index < 60; ++index) {
      levels[level].push_back(write_chunk(nodes[2 + index % 3]));
    }
  }
  nodes[1].applies_transactions = false;
  start_node(nodes[1]);
  nodes[0].disk.restore_image({});
  start_node(nodes[0]);

  const auto count_restored = [&](size_t level) {
    const SimulatedDisk::Image image = nodes[0].disk.save_image();
    return std::ranges::count_if(levels[level], std::bind_front(has_durable_copy, image));
  };
  while (count_restored(0) == 0) simulation.run_for(1ms);
  EXPECT_EQ(count_restored(1), 60);
  EXPECT_LT(count_restored(0), 60);
  wait_for_data(nodes[0]);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 0U);
}

INSTANTIATE_TEST_SUITE_P(SmallChunkCounts, ChunkBackfillOrder, testing::Values(0, 10'000));

TEST_F(ChunkBackfill, RestartExaminesOnlyNewChunks) {
  for (int index = 0; index < 200; ++index) write_chunk(nodes[1]);
  simulation.run_for(6s);
  nodes[0].machine.lose_power();
  write_chunk(nodes[1]);
  const uint64_t read_bytes = nodes[0].disk.get_statistics().read_bytes;
  start_node(nodes[0]);
  wait_for_data(nodes[0]);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 0U);
  EXPECT_LT(nodes[0].disk.get_statistics().read_bytes - read_bytes, 4 * kMiB);
}

TEST_F(ChunkBackfill, SyncsCopyThatCrashedProcessLeftUnsynced) {
  Node& slave = nodes[kSlaveIndex];
  slave.machine.crash_process();
  const ChunkReference chunk = write_embedded_chunk(5000);
  simulation.run_for(1s);
  chunk::SegmentFiles files(slave.machine, slave.disk, "chunks", chunk::SegmentLayout::framed);
  const SparseBytes& contents = nodes[0].disk.get_contents(files.get_path(chunk.id.segment));
  simulation.run_task(
      files.write_range(chunk.id, {contents.read(get_file_offset(chunk), chunk.stored_size)}));
  start_node(slave);
  wait_for_data(slave);
  EXPECT_EQ(count_missing_chunks(slave), 0U);
}

TEST_F(ChunkBackfill, UnavailableChunkDelaysNoOtherAndIsAwaitedUntilFreed) {
  Node& slave = nodes[kSlaveIndex];
  slave.machine.crash_process();
  const ChunkReference lost_chunk = write_embedded_chunk(5000);
  simulation.run_for(6s);
  for (size_t index = 0; index < kMasterCount; ++index) damage_chunk(nodes[index], lost_chunk);
  start_node(slave);
  write_embedded_chunk(5000);
  simulation.run_for(6s);
  EXPECT_EQ(count_missing_chunks(slave), 1U);
  restart_node(slave);
  simulation.run_for(6s);
  EXPECT_FALSE(slave.replica->is_data_complete());
  free_chunk(lost_chunk.id);
  wait_for_data(slave);
  EXPECT_TRUE(slave.replica->is_data_complete());
}

TEST_F(ChunkBackfill, ScrubRepairsCopiesAndReportsLostChunk) {
  const std::vector damaged_chunks{write_chunk(nodes[0]), write_embedded_chunk(3000)};
  const ChunkReference lost_chunk = write_embedded_chunk(3000);
  write_embedded_chunk(3000);
  simulation.run_for(6s);
  for (const ChunkReference& chunk : damaged_chunks) damage_chunk(nodes[0], chunk);
  for (size_t index = 0; index <= kSlaveIndex; ++index) damage_chunk(nodes[index], lost_chunk);
  ScrubProgress progress;
  simulation.run_task(nodes[0].replica->scrub_chunks(progress));
  EXPECT_EQ(progress.chunk_count, 4U);
  EXPECT_EQ(progress.repaired_count, 2U);
  EXPECT_EQ(progress.problems.size(), 1U);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 1U);
}

TEST_F(ChunkReclamation, KeepsFreedChunkUntilCheckpoint) {
  const ChunkReference chunk = write_chunk(nodes[0]);
  simulation.run_for(6s);
  nodes[0].writes_checkpoints = false;
  free_chunk(chunk.id);
  simulation.run_for(60s);
  EXPECT_EQ(count_durable_copies(chunk), 1U);
  EXPECT_EQ(get_metric(nodes[0], "unreleased_chunks"), 1);
  nodes[0].writes_checkpoints = true;
  simulation.run_for(15s);
  EXPECT_EQ(get_segment_disk_usage(nodes[0]), 0U);
  EXPECT_EQ(get_metric(nodes[0], "unreleased_chunks"), 0);
}

// With this latency, the 400 holes would take 20 s one after another.
TEST_F(ChunkReclamation, PunchesTheHolesOfSeveralSegmentsAtOnce) {
  std::vector<ChunkId> freed_ids;
  for (int index = 0; index < 800; ++index) {
    const ChunkId id = write_embedded_chunk(16 * kKiB).id;
    if (index % 2 == 0) freed_ids.push_back(id);
  }
  simulation.run_for(15s);
  const uint64_t initial_usage = get_segment_disk_usage(nodes[0]);
  nodes[0].disk.set_latency({50ms, 50ms});
  for (const ChunkId id : freed_ids) free_chunk(id);
  simulation.run_for(8s);
  EXPECT_EQ(get_metric(nodes[0], "unreleased_chunks"), 0);
  EXPECT_LE(get_segment_disk_usage(nodes[0]), initial_usage - freed_ids.size() * 12 * kKiB);
}

TEST_F(ChunkReclamation, ReleasesUnreferencedSegmentOfDeadMaster) {
  ASSERT_TRUE(store_chunk(nodes[0]));
  simulation.run_for(1s);
  nodes[0].machine.crash_process();
  for (size_t index = 1; index < kMasterCount; ++index) restart_node(nodes[index]);
  EXPECT_GT(get_segment_disk_usage(nodes[1]), 0U);
  simulation.run_for(60s);
  EXPECT_EQ(get_segment_disk_usage(nodes[1]), 0U);
}

TEST_F(ChunkReclamation, ReleasesChunkThatArrivedAfterSealAndBeforeCrash) {
  const ChunkReference chunk = write_chunk(nodes[0]);
  simulation.run_for(1s);
  simulation.block_link(nodes[0].machine, nodes[1].machine);
  ASSERT_TRUE(store_chunk(nodes[0]));
  seal_segment(chunk.id.segment);
  simulation.run_for(4500ms);
  simulation.unblock_all_links();
  ASSERT_TRUE(simulation.run_until(
      [&] { return get_segment_disk_usage(nodes[1]) >= 2 * chunk.stored_size; }));
  restart_node(nodes[1]);
  simulation.run_for(30s);
  EXPECT_EQ(get_segment_disk_usage(nodes[1]), align_up(chunk.stored_size, kDiskBlockSize));
}

TEST_F(ChunkReclamation, KeepsChunksThatAreNewerThanTree) {
  write_embedded_chunk(20'000);
  simulation.run_for(6s);
  nodes[0].writes_checkpoints = false;
  write_embedded_chunk(20'000);
  write_chunk(nodes[1]);
  simulation.run_for(6s);
  nodes[0].applies_transactions = false;
  restart_node(nodes[0]);
  ScrubProgress progress;
  simulation.run_task(nodes[0].replica->scrub_chunks(progress));
  simulation.run_for(60s);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 0U);
}

class ChunkFaults : public ChunkCluster, public testing::WithParamInterface<uint64_t> {
 protected:
  ChunkFaults() : ChunkCluster(GetParam()) {}

  void run_random_operation() {
    if (!chunks.empty() && random.draw_bool(0.4)) {
      free_chunk(std::next(chunks.begin(), random.draw_index(chunks.size()))->first);
    } else if (random.draw_bool(0.5)) {
      write_embedded_chunk(1 + random.draw_index(20'000));
    } else if (Node& node = nodes[random.draw_index(kMasterCount)]; node.master != nullptr) {
      const auto stored = store_chunk(node, 1 + random.draw_index(40'000));
      // Some chunks are never referenced, and some references arrive after the seal.
      if (stored && random.draw_bool(0.9)) std::ignore = commit_chunk(*stored);
    }
    simulation.run_for(random.draw_duration(0ms, random.draw_bool(0.1) ? 4s : 2ms));
  }

  void run_with_fault(Node& node) {
    const uint64_t fault = random.draw_index(5);
    const SimulatedDisk::Image old_image = node.disk.save_image();
    if (fault == 0) node.machine.lose_power();
    if (fault == 1) node.disk.set_stalled(true);
    if (fault == 2) simulation.isolate_machines({&node.machine});
    for (int index = 0; index < 20; ++index) run_random_operation();
    node.disk.set_stalled(false);
    simulation.unblock_all_links();
    if (fault == 1 || fault == 2) return;
    node.machine.lose_power();
    if (fault == 3) {
      node.disk.restore_image(random.draw_bool(0.5) ? old_image : SimulatedDisk::Image());
    }
    start_node(node);
  }

  void expect_only_listed_chunks() {
    simulation.run_for(60s);
    std::set<ChunkId> blocks;
    for (const auto& [id, chunk] : chunks) {
      for (uint64_t offset = align_down(id.offset, kDiskBlockSize);
           offset < id.offset + chunk.stored_size; offset += kDiskBlockSize) {
        blocks.insert({id.segment, offset});
      }
    }
    for (size_t index = 0; index <= kSlaveIndex; ++index) {
      SCOPED_TRACE(nodes[index].descriptor.name);
      EXPECT_TRUE(nodes[index].replica->is_data_complete());
      EXPECT_EQ(count_missing_chunks(nodes[index]), 0U);
      // The last block of the unsealed embedded segment stays.
      EXPECT_LE(get_segment_disk_usage(nodes[index]), (blocks.size() + 1) * kDiskBlockSize);
    }
  }
};

TEST_P(ChunkFaults, StoresConvergeToChunkTable) {
  for (int round = 0; round < 20; ++round) {
    run_with_fault(nodes[random.draw_index(kSlaveIndex + 1)]);
  }
  expect_only_listed_chunks();
  while (!chunks.empty()) free_chunk(chunks.begin()->first);
  expect_only_listed_chunks();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChunkFaults, testing::ValuesIn(list_seeds(1, 20)));
INSTANTIATE_TEST_SUITE_P(RegressionSeeds, ChunkFaults, testing::Values(102, 147, 232, 304));

}  // namespace
}  // namespace quorumfs::replication
