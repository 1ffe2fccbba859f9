#include "chunk/slice_cache.h"

#include <gtest/gtest.h>

#include "chunk/chunk_codec.h"
#include "support/simulation.h"

namespace quorumfs::chunk {
namespace {

class SliceCacheTest : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 32 * kMiB;

  struct Chunk {
    ChunkRange get_range() const { return {reference, 0, reference.logical_size}; }

    std::string bytes;
    Buffer encoded;
    ChunkReference reference;
  };

  SliceCacheTest() { open_cache(); }

  void open_cache() {
    cache.emplace(machine, disk, kCapacity);
    simulation.run_for(1s);
  }

  // Every second block is compressible, so the blocks differ in their stored sizes.
  Chunk make_chunk(size_t size = kMiB) {
    Chunk chunk{std::string(size, 'a')};
    for (size_t offset = 0; offset < size; ++offset) {
      if (offset / kBlockSize % 2 == 0) chunk.bytes[offset] = static_cast<char>(random());
    }
    chunk.encoded = encode_chunk(chunk.bytes);
    chunk.reference = describe_chunk(chunk.encoded.view()).value();
    chunk.reference.id = {SegmentId{1},
                          std::exchange(next_offset, next_offset + chunk.encoded.size())};
    return chunk;
  }

  void insert_range(const Chunk& chunk, const ChunkRange& range) {
    cache->insert_slice(range, slice_chunk(chunk.encoded, range).value());
  }

  Chunk insert_chunk(size_t size = kMiB) {
    Chunk chunk = make_chunk(size);
    insert_range(chunk, chunk.get_range());
    simulation.run_for(100ms);
    return chunk;
  }

  // Fails the test if the bytes are wrong.
  bool has_range(const Chunk& chunk, const ChunkRange& range) {
    const std::optional<Buffer> bytes = simulation.run_task(cache->read_range(range));
    EXPECT_TRUE(!bytes || bytes->view() == chunk.bytes.substr(range.offset, range.size));
    return bytes.has_value();
  }

  bool has_chunk(const Chunk& chunk) { return has_range(chunk, chunk.get_range()); }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  SimulatedDisk& disk = machine.get_disk();
  Random random{1};
  uint64_t next_offset = 0;
  std::optional<SliceCache> cache;
};

TEST_F(SliceCacheTest, ServesExactlyTheRangesWhoseBlocksItHolds) {
  const auto draw_range = [&](const Chunk& chunk) {
    const auto offset = static_cast<uint32_t>(random.draw_index(chunk.bytes.size()));
    const auto size = static_cast<uint32_t>(1 + random.draw_index(300'000));
    return ChunkRange{chunk.reference, offset,
                      std::min(size, chunk.reference.logical_size - offset)};
  };
  const auto get_block_mask = [](const ChunkRange& range) {
    return (2U << (range.offset + range.size - 1) / kBlockSize) - (1U << range.offset / kBlockSize);
  };
  for (const size_t size : {size_t{1}, kBlockSize + 1, size_t{700'000}, kMiB}) {
    const Chunk chunk = make_chunk(size);
    uint32_t inserted_mask = 0;
    for (int round = 0; round < 12; ++round) {
      for (int index = 0; index < 20; ++index) {
        const ChunkRange range = draw_range(chunk);
        EXPECT_EQ(has_range(chunk, range), (get_block_mask(range) & ~inserted_mask) == 0);
      }
      const ChunkRange range = draw_range(chunk);
      insert_range(chunk, range);
      inserted_mask |= get_block_mask(range);
    }
  }
}

TEST_F(SliceCacheTest, FlushKeepsTheLastInsertionForTheNextProcess) {
  const Chunk chunk = make_chunk();
  insert_range(chunk, chunk.get_range());
  simulation.run_task(cache->flush_cache());
  cache.reset();
  machine.lose_power();
  cache.emplace(machine, disk, kCapacity);
  EXPECT_TRUE(has_chunk(chunk));
}

TEST_F(SliceCacheTest, StaysWithinCapacityAndKeepsWhatIsRead) {
  const Chunk hot_chunk = insert_chunk();
  const Chunk cold_chunk = insert_chunk();
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(has_chunk(insert_chunk()));
    ASSERT_TRUE(has_chunk(hot_chunk));
    ASSERT_LE(disk.get_allocated_size(), kCapacity);
  }
  EXPECT_FALSE(has_chunk(cold_chunk));
}

TEST_F(SliceCacheTest, ChunkOfAnotherVolumeWithTheSameIdIsAMiss) {
  const Chunk chunk = insert_chunk();
  Chunk other = make_chunk();
  other.reference.id = chunk.reference.id;
  EXPECT_FALSE(has_chunk(other));
}

TEST_F(SliceCacheTest, DamagedEntryIsAMissUntilItIsInsertedAgain) {
  for (const uint64_t offset : {20, 300'000}) {
    cache.reset();
    disk.restore_image({});
    open_cache();
    const Chunk chunk = insert_chunk();
    simulation.run_task(cache->flush_cache());
    disk.flip_bit(disk.list_paths().back(), offset);
    EXPECT_FALSE(has_chunk(chunk));
    insert_range(chunk, chunk.get_range());
    EXPECT_TRUE(has_chunk(chunk));
  }
}

TEST_F(SliceCacheTest, FailingOrFullDiskCausesOnlyMisses) {
  const std::function<void()> faults[] = {[&] { disk.set_error_probability(0.3); },
                                          [&] { disk.set_error_probability(1); },
                                          [&] { disk.set_capacity(0); }};
  for (const auto& inject_fault : faults) {
    inject_fault();
    for (int index = 0; index < 30; ++index) has_chunk(insert_chunk());
    disk.set_error_probability(0);
    disk.set_capacity(kGiB);
    simulation.run_for(5s);
    EXPECT_TRUE(has_chunk(insert_chunk()));
  }
}

TEST_F(SliceCacheTest, StalledDiskDelaysOneReadAndIsUsedAgainLater) {
  const Chunk chunk = insert_chunk();
  simulation.run_for(2s);
  disk.set_stalled(true);
  const MonotonicTime start_time = simulation.get_time();
  for (int index = 0; index < 10; ++index) EXPECT_FALSE(has_chunk(chunk));
  EXPECT_LT(simulation.get_time() - start_time, 3s);
  disk.set_stalled(false);
  simulation.run_for(1min);
  EXPECT_TRUE(has_chunk(chunk));
}

}  // namespace
}  // namespace quorumfs::chunk
