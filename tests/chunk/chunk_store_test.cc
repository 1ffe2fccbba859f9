#include "chunk/chunk_store.h"

#include <gtest/gtest.h>

#include "support/random_chunks.h"
#include "support/simulation.h"

namespace quorumfs::chunk {
namespace {

constexpr SegmentId kAlignedSegment{kAlignedSegmentBit | 1};
constexpr SegmentId kPackedSegment{1};
constexpr uint64_t kDataOffset = get_data_offset(SegmentLayout::framed);

class ChunkStoreTest : public testing::Test {
 protected:
  ChunkStoreTest() { open_store(); }
  ~ChunkStoreTest() override { machine.crash_process(); }

  void open_store() {
    store.emplace(machine, disk, "chunks");
    ASSERT_TRUE(simulation.run_task(store->open_store()));
  }

  void restart_after_power_loss() {
    machine.lose_power();
    open_store();
  }

  EncodedChunk make_next_chunk(SegmentId segment, size_t size) {
    EncodedChunk result = make_random_chunk(random, {segment, segment_sizes[segment]}, size);
    segment_sizes[segment] = get_next_id(result.chunk).offset;
    return result;
  }

  Task<> write_chunk(EncodedChunk chunk) {
    EXPECT_TRUE(co_await store->write_chunks({chunk}));
    durable_chunks.push_back(chunk);
  }

  Result<Buffer> read_chunk(const ChunkReference& chunk) {
    return simulation.run_task(store->read_chunk(chunk));
  }

  void expect_readable(const std::vector<EncodedChunk>& chunks) {
    for (const auto& [chunk, encoded] : chunks) {
      ASSERT_TRUE(read_chunk(chunk).value_or(Buffer()) == encoded) << format_chunk_id(chunk.id);
    }
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  SimulatedDisk& disk = machine.get_disk();
  Random random{1};
  std::optional<ChunkStore> store;
  std::map<SegmentId, uint64_t> segment_sizes;
  std::vector<EncodedChunk> durable_chunks;
};

TEST_F(ChunkStoreTest, CacheOverwritesTheOnlyBlockOfASegmentIfItIsUnreadable) {
  store.emplace(machine, disk, "cache", SegmentLayout::bare);
  ASSERT_TRUE(simulation.run_task(store->open_store()));
  simulation.run_task(write_chunk(make_next_chunk(kPackedSegment, 1000)));
  disk.fail_sector(store->get_files().get_path(kPackedSegment), 0);
  const EncodedChunk second_chunk = make_next_chunk(kPackedSegment, 1000);
  const MonotonicTime start_time = simulation.get_time();
  simulation.run_task(write_chunk(second_chunk));
  EXPECT_LT(simulation.get_time() - start_time, 10s);
  expect_readable({second_chunk});
}

TEST_F(ChunkStoreTest, DurableChunksSurviveTornWritesOfTheirNeighbors) {
  for (int round = 0; round < 100; ++round) {
    for (int index = 0; index < 10; ++index) {
      const SegmentId segment = random.draw_bool(0.5) ? kAlignedSegment : kPackedSegment;
      machine.spawn_task(write_chunk(make_next_chunk(segment, 1 + random.draw_index(9000))));
      simulation.run_for(random.draw_duration(0us, 600us));
    }
    restart_after_power_loss();
  }
  EXPECT_GT(durable_chunks.size(), 100U);
  EXPECT_LT(durable_chunks.size(), 900U);
  expect_readable(durable_chunks);
}

TEST_F(ChunkStoreTest, NewChunksAreDurableAtAnyMemoryAlignment) {
  for (const size_t size : {100, 8192 - 12, 300'000}) {
    for (const size_t memory_offset : {0, 1}) {
      const auto [chunk, encoded] =
          durable_chunks.emplace_back(make_next_chunk(kAlignedSegment, size));
      Buffer memory = Buffer::allocate_aligned(memory_offset + encoded.size());
      encoded.view().copy(memory.mutable_data() + memory_offset, encoded.size());
      ArrivingChunk data(machine, memory.slice(memory_offset, encoded.size()));
      EXPECT_TRUE(simulation.run_task(store->write_new_chunk(chunk, data)));
    }
  }
  restart_after_power_loss();
  expect_readable(durable_chunks);
}

TEST_F(ChunkStoreTest, DamagedNewChunkFailsAndCannotReachItsNeighbor) {
  auto [chunk, encoded] = make_next_chunk(kAlignedSegment, 300'000);
  simulation.run_task(write_chunk(make_next_chunk(kAlignedSegment, 1000)));
  const Buffer oversized = flatten_chain({encoded, encoded});
  encoded.mutable_data()[200'000] ^= 1;
  for (const Buffer& damaged : {encoded, oversized}) {
    ArrivingChunk data(machine, damaged);
    EXPECT_TRUE(
        simulation.run_task(store->write_new_chunk(chunk, data)).has_error(ErrorCode::corruption));
  }
  expect_readable(durable_chunks);
}

TEST_F(ChunkStoreTest, BufferedChunksAreReadableAtOnceAndWrittenTogether) {
  disk.set_stalled(true);
  std::vector<EncodedChunk> chunks;
  for (int index = 0; index < 1000; ++index) {
    const auto& [chunk, encoded] = chunks.emplace_back(make_next_chunk(kPackedSegment, 2000));
    store->get_buffer().append_chunk(chunk.id, encoded.view());
  }
  expect_readable(chunks);
  disk.set_stalled(false);
  simulation.run_task(store->sync_buffered_chunks());
  EXPECT_LE(disk.get_statistics().write_count, 5U + 2);  // The stamps are two of them.
  restart_after_power_loss();
  expect_readable(chunks);
}

// Each round writes a run of chunks, of which the map lists some, at a random time of a compaction.
TEST_F(ChunkStoreTest, CompactionKeepsConcurrentWritesAndReads) {
  size_t compacted_count = 0;
  for (uint64_t number = 1; number <= 100; ++number) {
    const SegmentId segment{number};
    std::vector<EncodedChunk> chunks;
    SegmentMap map;
    for (size_t index = 0; index < 6; ++index) {
      const ChunkReference chunk = chunks.emplace_back(make_next_chunk(segment, 3000)).chunk;
      if (index % 2 == 1) map.add_range(chunk.id.offset, get_next_id(chunk).offset);
    }
    SegmentFiles& files = store->get_files();
    simulation.run_task(write_chunk(chunks[1]));
    ASSERT_TRUE(simulation.run_task(files.write_stamp(segment, {SegmentStamp::kFinalTxid}, 0)));
    const auto compact_segment = [&]() -> Task<> {
      if (co_await files.compact_segment(segment, map)) ++compacted_count;
    };
    TaskScope tasks;
    tasks.spawn(compact_segment());
    for (size_t count = random.draw_index(30); count > 0; --count) expect_readable({chunks[1]});
    const std::vector run(chunks.begin() + 2, chunks.end());
    ASSERT_TRUE(simulation.run_task(store->write_chunks(run)));
    simulation.run_task(tasks.join_all());

    restart_after_power_loss();
    const std::vector references{chunks[1].chunk, chunks[2].chunk, chunks[3].chunk};
    for (const auto& copy : simulation.run_task(store->read_chunks(references))) ASSERT_TRUE(copy);
    expect_readable(run);
  }
  EXPECT_GT(compacted_count, 10U);
  EXPECT_LT(compacted_count, 90U);
}

TEST_F(ChunkStoreTest, BufferStaysFullWhileDiskStalls) {
  disk.set_stalled(true);
  WriteBehindBuffer& buffer = store->get_buffer();
  for (size_t size = 0; size < WriteBehindBuffer::kMaxSize; size += kMiB) {
    const auto [chunk, encoded] = make_next_chunk(kPackedSegment, kMiB);
    buffer.append_chunk(chunk.id, encoded.view());
  }
  simulation.run_for(1s);
  EXPECT_TRUE(buffer.is_full());
  disk.set_stalled(false);
  simulation.run_task(buffer.wait_for_space());
  EXPECT_FALSE(buffer.is_full());
}

TEST_F(ChunkStoreTest, TellsMissingFromDamaged) {
  for (const SegmentId segment : {kAlignedSegment, kPackedSegment}) {
    std::vector<ChunkReference> chunks;
    for (const bool is_written : {false, true, true, false}) {
      const EncodedChunk chunk = make_next_chunk(segment, 5000);
      EXPECT_TRUE(read_chunk(chunk.chunk).has_error(ErrorCode::not_found));
      if (is_written) simulation.run_task(write_chunk(chunk));
      chunks.push_back(chunk.chunk);
    }
    disk.flip_bit(store->get_files().get_path(segment), kDataOffset + chunks[1].id.offset + 100);
    const auto copies = simulation.run_task(store->read_chunks(chunks));
    EXPECT_TRUE(copies[0].has_error(ErrorCode::not_found));
    EXPECT_TRUE(copies[1].has_error(ErrorCode::corruption));
    EXPECT_TRUE(copies[2]);
    EXPECT_TRUE(copies[3].has_error(ErrorCode::not_found));
  }
}

TEST_F(ChunkStoreTest, PartialReadTouchesOnlyItsBlocks) {
  const EncodedChunk written = make_next_chunk(kAlignedSegment, kMiB);
  simulation.run_task(write_chunk(written));
  disk.flip_bit(store->get_files().get_path(kAlignedSegment), kDataOffset + 1000);
  const ChunkRange range{written.chunk, 500'000, 100};
  const ChunkSlice slice = simulation.run_task(store->read_slice(range)).value();
  EXPECT_EQ(*decode_slice(slice, range), decode_chunk(written.encoded)->slice(500'000, 100));
  EXPECT_LE(disk.get_statistics().read_bytes, kBlockSize + 2 * kDiskBlockSize);
  EXPECT_TRUE(simulation.run_task(store->read_slice({written.chunk, 0, 1}))
                  .has_error(ErrorCode::corruption));
}

TEST_F(ChunkStoreTest, RefusesDamagedChunkOrInvalidOffset) {
  EncodedChunk damaged = make_next_chunk(kAlignedSegment, 5000);
  damaged.encoded.mutable_data()[100] ^= 1;
  EXPECT_TRUE(simulation.run_task(store->write_chunks({damaged})).has_error(ErrorCode::corruption));
  for (const uint64_t offset : {1UL, kAlignedSegmentSize, UINT64_MAX - kDiskBlockSize + 1}) {
    const EncodedChunk invalid = make_random_chunk(random, {kAlignedSegment, offset}, 5000);
    EXPECT_TRUE(
        simulation.run_task(store->write_chunks({invalid})).has_error(ErrorCode::invalid_argument));
  }
  EXPECT_TRUE(disk.list_paths().empty());
}

TEST_F(ChunkStoreTest, WriteWaitsForSpaceOnFullDisk) {
  disk.set_capacity(3 * kMiB);
  for (int index = 0; index < 3; ++index) {
    machine.spawn_task(write_chunk(make_next_chunk(kAlignedSegment, kMiB)));
  }
  simulation.run_for(5s);
  ASSERT_EQ(durable_chunks.size(), 2U);
  EXPECT_TRUE(simulation.run_task(store->get_files().punch_hole(durable_chunks[0].chunk.id, kMiB)));
  ASSERT_TRUE(simulation.run_until([&] { return durable_chunks.size() == 3; }));
  expect_readable({durable_chunks[1], durable_chunks[2]});
}

TEST_F(ChunkStoreTest, ConcurrentWritesLeaveReservedSpace) {
  disk.set_capacity(16 * kMiB);
  store->get_files().set_reserved_sizes(
      {.for_new_chunks = 8 * kMiB, .for_missing_chunks = 4 * kMiB});
  size_t refusal_count = 0;
  const auto write_new_chunk = [&](EncodedChunk chunk) -> Task<> {
    ArrivingChunk data(machine, chunk.encoded);
    const Status status = co_await store->write_new_chunk(chunk.chunk, data);
    refusal_count += status.has_error(ErrorCode::no_space) ? 1 : 0;
  };
  for (int index = 0; index < 20; ++index) {
    machine.spawn_task(write_new_chunk(make_next_chunk(kAlignedSegment, kMiB)));
  }
  simulation.run_for(1s);
  EXPECT_EQ(refusal_count, 13U);
  EXPECT_LE(disk.get_allocated_size(), 8 * kMiB);

  for (int index = 0; index < 20; ++index) {
    machine.spawn_task(write_chunk(make_next_chunk(kAlignedSegment, kMiB)));
  }
  simulation.run_for(1s);
  EXPECT_EQ(durable_chunks.size(), 4U);
  EXPECT_LE(disk.get_allocated_size(), 12 * kMiB);
}

TEST_F(ChunkStoreTest, FailedWriteAbortsProcess) {
  disk.set_error_probability(1);
  machine.spawn_task(write_chunk(make_next_chunk(kAlignedSegment, 5000)));
  simulation.run_for(1s);
  EXPECT_TRUE(machine.take_abort_error());
  EXPECT_TRUE(durable_chunks.empty());
}

TEST_F(ChunkStoreTest, UsesMoreSegmentsThanOpenFiles) {
  std::vector<EncodedChunk> chunks;
  for (uint64_t id = 1; id <= 3 * SegmentFiles::kMaxIdleFileCount; ++id) {
    const auto& [chunk, encoded] = chunks.emplace_back(make_next_chunk(SegmentId{id}, 100));
    store->get_buffer().append_chunk(chunk.id, encoded.view());
    simulation.run_task(store->get_buffer().wait_for_space());
  }
  simulation.run_task(store->sync_buffered_chunks());
  restart_after_power_loss();
  expect_readable(chunks);
  for (const EncodedChunk& chunk : chunks) {
    ASSERT_TRUE(simulation.run_task(store->get_files().remove_segment(chunk.chunk.id.segment)));
  }
  EXPECT_TRUE(disk.list_paths().empty());
}

}  // namespace
}  // namespace quorumfs::chunk
