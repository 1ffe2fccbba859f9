#include "chunk/chunk_store.h"
#include "replication/chunk_cluster.h"
#include "support/seeds.h"

namespace quorumfs::replication {
namespace {

using chunk::SegmentMap;

// While every third one is live, each disk block holds a part of one.
constexpr size_t kChunkSize = 1500;
constexpr size_t kChunkCount = 1000;

class SegmentCompaction : public ChunkCluster {
 protected:
  explicit SegmentCompaction(uint64_t seed = 1) : ChunkCluster(seed) {
    for (size_t index = 0; index < kChunkCount; ++index) write_embedded_chunk(kChunkSize);
    seal_segment(chunks.rbegin()->first.segment);
    simulation.run_for(15s);
  }

  void free_chunks_except_every(size_t step) {
    size_t index = 0;
    for (const auto& [id, chunk] : std::map(chunks)) {
      if (index++ % step != 0) free_chunk(id);
    }
  }

  // Reads a copy of the durable files, as a start after a power loss would find them.
  size_t count_unreadable_chunks(const std::map<ChunkId, ChunkReference>& expected_chunks) {
    inspector.get_disk().restore_image(node.disk.save_image());
    chunk::ChunkStore store(inspector, inspector.get_disk(), "chunks");
    EXPECT_TRUE(simulation.run_task(store.open_store()));
    return std::ranges::count_if(expected_chunks, [&](const auto& entry) {
      return !simulation.run_task(store.read_chunk(entry.second));
    });
  }

  uint64_t scrub_and_count_repairs() {
    ScrubProgress progress;
    simulation.run_task(node.replica->scrub_chunks(progress));
    EXPECT_TRUE(progress.problems.empty());
    return progress.repaired_count;
  }

  bool has_file(const std::string& file_path) const {
    return std::ranges::count(node.disk.list_paths(), file_path) > 0;
  }

  // Each stamp, each copy of the map and the end of the data take a block.
  void expect_first_segment_is_compact() {
    ASSERT_TRUE(has_file(path));
    EXPECT_FALSE(has_file(get_path(chunks.begin()->second)));
    EXPECT_LE(node.disk.get_contents(path).get_allocated_size(),
              segments.at(SegmentId{1}).stored_bytes + 5 * kDiskBlockSize);
  }

  void fail_map_sectors() {
    node.disk.fail_sector(path, SegmentMap::kFirstCopyOffset);
    node.disk.fail_sector(path, SegmentMap::kFirstCopyOffset + SegmentMap::kMaxEncodedSize);
  }

  Node& node = nodes[0];
  SimulatedMachine& inspector = simulation.add_machine();
  const std::string path =
      chunk::get_segment_path("chunks", SegmentId{1}, chunk::SegmentLayout::compacted);
};

TEST_F(SegmentCompaction, ReleasesBlocksThatFreedChunksShareWithLiveOnes) {
  free_chunks_except_every(3);
  simulation.run_for(30s);
  expect_first_segment_is_compact();
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);
  EXPECT_EQ(scrub_and_count_repairs(), 0U);
  EXPECT_FALSE(simulation.run_until([&] { return has_file("chunks/compaction.tmp"); }, 60s));
}

TEST_F(SegmentCompaction, KeepsChunksThatWereFreedAfterTheCheckpoint) {
  free_chunks_except_every(3);
  simulation.run_for(100ms);
  ASSERT_TRUE(simulation.run_until([&] { return get_metric(node, "unreleased_chunks") == 0; }));
  node.writes_checkpoints = false;
  const auto checkpointed_chunks = chunks;
  ASSERT_FALSE(has_file(path));
  free_chunks_except_every(2);
  simulation.run_for(60s);
  EXPECT_EQ(count_unreadable_chunks(checkpointed_chunks), 0U);
}

TEST_F(SegmentCompaction, HolesArePunchedInACompactedFile) {
  free_chunks_except_every(3);
  simulation.run_for(30s);
  const uint64_t initial_size = node.disk.get_contents(path).get_allocated_size();
  free_chunks_except_every(20);
  simulation.run_for(30s);
  EXPECT_LE(node.disk.get_contents(path).get_allocated_size(), initial_size / 2);
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);
}

TEST_F(SegmentCompaction, ScrubRepairsDamagedChunksAndMaps) {
  free_chunks_except_every(3);
  simulation.run_for(30s);
  node.disk.flip_bit(path, SegmentMap::kMovedDataOffset + 10'000);
  node.disk.fail_sector(path, SegmentMap::kFirstCopyOffset);
  restart_node(node);
  EXPECT_EQ(scrub_and_count_repairs(), 1U);
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);

  node.disk.fail_sector(path, SegmentMap::kMovedDataOffset + 20'000);
  EXPECT_GT(scrub_and_count_repairs(), 0U);
  simulation.run_for(10s);
  EXPECT_EQ(scrub_and_count_repairs(), 0U);

  node.disk.flip_bit(path, SegmentMap::kFirstCopyOffset + SegmentMap::kMaxEncodedSize + 30);
  restart_node(node);
  EXPECT_EQ(scrub_and_count_repairs(), segments.at(SegmentId{1}).chunk_count);
  restart_node(node);
  EXPECT_EQ(scrub_and_count_repairs(), 0U);
}

TEST_F(SegmentCompaction, FileWithoutAMapIsRefilledWithoutAScrub) {
  free_chunks_except_every(3);
  simulation.run_for(30s);
  fail_map_sectors();
  restart_node(node);
  simulation.run_for(30s);
  EXPECT_EQ(scrub_and_count_repairs(), 0U);
}

TEST_F(SegmentCompaction, TruncatedFileIsRefilledAtStart) {
  free_chunks_except_every(3);
  simulation.run_for(30s);
  node.machine.crash_process();
  SimulatedDisk::Image image = node.disk.save_image();
  image.at(path).truncate(SegmentMap::kMovedDataOffset + 10'000);
  node.disk.restore_image(image);
  start_node(node);
  wait_for_data(node);
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);
}

// Drives a store on the stopped node's disk, whose first segment is compacted already.
class RepeatedCompaction : public SegmentCompaction {
 protected:
  void SetUp() override {
    node.machine.crash_process();
    store.emplace(node.machine, node.disk, "chunks");
    ASSERT_TRUE(simulation.run_task(store->open_store()));
    ASSERT_TRUE(compact_segment());
  }

  Status compact_segment() {
    SegmentMap map;
    for (const auto& [id, chunk] : chunks) {
      if (id.segment == SegmentId{1}) map.add_range(id.offset, id.offset + chunk.stored_size);
    }
    return simulation.run_task(store->get_files().compact_segment(SegmentId{1}, map));
  }

  std::optional<chunk::ChunkStore> store;
};

// count_unreadable_chunks reads an image without the failed sectors, as after a transient fault.
TEST_F(RepeatedCompaction, KeepsAFileWhoseMapIsUnreadable) {
  fail_map_sectors();
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(compact_segment());
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);
}

TEST_F(RepeatedCompaction, ReadsARestoredFileWithItsOwnMap) {
  const SimulatedDisk::Image backup = node.disk.save_image();
  chunks.erase(chunks.begin());
  ASSERT_TRUE(compact_segment());
  ASSERT_TRUE(simulation.run_task(store->read_chunk(chunks.begin()->second)));

  node.disk.restore_files(backup, [&](const std::string& name) { return name == path; });
  EXPECT_TRUE(compact_segment());
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);
}

class InterruptedCompaction : public testing::WithParamInterface<uint64_t>,
                              public SegmentCompaction {
 protected:
  InterruptedCompaction() : SegmentCompaction(GetParam()) { free_chunks_except_every(3); }

  void run_into_compaction() {
    ASSERT_TRUE(simulation.run_until([&] { return has_file("chunks/compaction.tmp"); }));
    simulation.run_for(random.draw_duration(0ms, 5ms));
  }
};

TEST_P(InterruptedCompaction, PowerLossLosesNoChunkAndLeavesNoFile) {
  run_into_compaction();
  node.machine.lose_power();
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);
  start_node(node);
  EXPECT_EQ(scrub_and_count_repairs(), 0U);
  simulation.run_for(30s);
  expect_first_segment_is_compact();
  EXPECT_FALSE(has_file("chunks/compaction.tmp"));
  EXPECT_EQ(count_unreadable_chunks(chunks), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedCompaction, testing::ValuesIn(list_seeds(1, 20)));

}  // namespace
}  // namespace quorumfs::replication
