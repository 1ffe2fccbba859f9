#include <gtest/gtest.h>

#include "chunk/disk_cache.h"
#include "chunk/memory_cache.h"
#include "support/random_chunks.h"
#include "support/simulation.h"

namespace quorumfs::chunk {
namespace {

TEST(MemoryCache, EvictsLeastRecentlyUsedChunk) {
  Random random(1);
  MemoryCache cache(25'000);
  std::vector<ChunkReference> chunks;
  for (uint64_t id = 0; id < 3; ++id) {
    const auto [chunk, encoded] = make_random_chunk(random, {SegmentId{id}}, 10'000);
    cache.insert_chunk(chunks.emplace_back(chunk), encoded);
    EXPECT_TRUE(cache.find_chunk(chunks[0]));
  }
  EXPECT_FALSE(cache.find_chunk(chunks[1]));
  EXPECT_TRUE(cache.find_chunk(chunks[2]));
  ++chunks[2].checksum;
  EXPECT_FALSE(cache.find_chunk(chunks[2]));
}

class DiskCacheTest : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 8 * kMiB;

  DiskCacheTest() { open_cache(kCapacity); }

  void open_cache(uint64_t capacity) {
    cache.emplace(machine, disk, capacity);
    ASSERT_TRUE(simulation.run_task(cache->open_cache()));
  }

  ChunkReference insert_chunk() {
    const auto [chunk, encoded] = make_random_chunk(random, {SegmentId{random()}}, 100'000);
    cache->insert_chunk(chunk, encoded);
    simulation.run_for(10ms);
    return chunk;
  }

  bool has_chunk(const ChunkReference& chunk) {
    return simulation.run_task(cache->read_chunk(chunk)).has_value();
  }

  // Inserts `count` chunks, and reads each `read_count` times in two slices.
  std::vector<ChunkReference> fetch_chunks(size_t count, int read_count) {
    std::vector<ChunkReference> chunks;
    while (chunks.size() < count) {
      const ChunkReference& chunk = chunks.emplace_back(insert_chunk());
      for (int index = 0; index < 2 * read_count; ++index) {
        cache->record_read({chunk, 0, chunk.logical_size / 2});
      }
    }
    return chunks;
  }

  size_t count_cached(const std::vector<ChunkReference>& chunks) {
    return std::ranges::count_if(chunks, [&](const ChunkReference& chunk) {
      return cache->find_segment(chunk.id).has_value();
    });
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  SimulatedDisk& disk = machine.get_disk();
  Random random{1};
  std::optional<DiskCache> cache;
};

TEST_F(DiskCacheTest, StaysWithinCapacityAndKeepsHotChunk) {
  const ChunkReference hot_chunk = insert_chunk();
  const ChunkReference cold_chunk = insert_chunk();
  for (int index = 0; index < 400; ++index) {
    ASSERT_TRUE(has_chunk(insert_chunk()));
    ASSERT_TRUE(has_chunk(hot_chunk));
    ASSERT_LE(disk.get_allocated_size(), kCapacity);
  }
  EXPECT_FALSE(has_chunk(cold_chunk));
  EXPECT_GT(disk.get_allocated_size(), kCapacity * 3 / 4);
}

TEST_F(DiskCacheTest, ScanKeepsReusedChunks) {
  const auto popular_chunks = fetch_chunks(30, 2);
  const auto scanned_chunks = fetch_chunks(800, 1);
  EXPECT_EQ(count_cached(popular_chunks), popular_chunks.size());
  EXPECT_TRUE(has_chunk(scanned_chunks.back()));
  EXPECT_LE(disk.get_allocated_size(), kCapacity);
}

TEST_F(DiskCacheTest, NewerReusedChunksReplaceOlderOnes) {
  const auto old_chunks = fetch_chunks(30, 2);
  fetch_chunks(200, 1);
  const auto new_chunks = fetch_chunks(66, 2);
  EXPECT_EQ(count_cached(new_chunks), new_chunks.size());
  EXPECT_LT(count_cached(old_chunks), 10);
}

TEST_F(DiskCacheTest, SuspendedProtectionGivesNewChunksTheWholeCapacity) {
  fetch_chunks(30, 2);
  fetch_chunks(200, 1);
  cache->suspend_protection();
  const auto new_chunks = fetch_chunks(60, 0);
  EXPECT_EQ(count_cached(new_chunks), new_chunks.size());
  EXPECT_GE(cache->find_segment(new_chunks[0].id), cache->get_first_retained_segment());
}

TEST_F(DiskCacheTest, KeepsChunksAndLeaksNothingAcrossPowerLoss) {
  for (int round = 0; round < 20; ++round) {
    const ChunkReference saved_chunk = insert_chunk();
    simulation.run_for(2s);
    for (int index = 0; index < 20; ++index) insert_chunk();
    machine.lose_power();
    open_cache(kCapacity);
    ASSERT_TRUE(has_chunk(saved_chunk));
    ASSERT_LE(disk.get_allocated_size(), kCapacity);
  }
}

TEST_F(DiskCacheTest, KeepsEvictingOnADiskThatIsSmallerThanItsCapacity) {
  const auto expect_progress = [&] {
    for (int index = 0; index < 300; ++index) insert_chunk();
    const ChunkReference chunk = insert_chunk();
    simulation.run_for(2s);
    EXPECT_GT(cache->get_missing_space(), kCapacity / 2);
    open_cache(kCapacity);
    EXPECT_TRUE(has_chunk(chunk));
  };
  for (int index = 0; index < 100; ++index) insert_chunk();
  EXPECT_EQ(cache->get_missing_space(), 0);
  disk.set_capacity(kCapacity / 2);  // As when another program takes the space.
  expect_progress();
  expect_progress();
  disk.set_capacity(2 * kCapacity);
  simulation.run_for(2s);
  EXPECT_EQ(cache->get_missing_space(), 0);
}

TEST_F(DiskCacheTest, ShrinksToReducedCapacity) {
  for (int index = 0; index < 100; ++index) insert_chunk();
  simulation.run_for(2s);
  machine.crash_process();
  open_cache(kCapacity / 4);
  simulation.run_for(1s);
  EXPECT_LE(disk.get_allocated_size(), kCapacity / 4);
}

}  // namespace
}  // namespace quorumfs::chunk
