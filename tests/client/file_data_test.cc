#include "chunk/chunk_codec.h"
#include "client/scripted_cluster.h"
#include "support/random_bytes.h"

namespace quorumfs::client {
namespace {

class FileDataTest : public ScriptedCluster {
 public:
  std::string make_bytes(size_t size) { return make_random_bytes(simulation.get_random(), size); }

  void open_random_file(size_t size) {
    start_client();
    contents = make_bytes(size);
    set_contents(contents);
    file = open_file("file", R_OK | W_OK);
  }

  void check_read(uint64_t offset, uint64_t size) {
    const auto bytes = run_task(client->read_file(*file, offset, size));
    ASSERT_TRUE(bytes) << to_string(bytes.error());
    ASSERT_TRUE(flatten_chain(*bytes).view() == std::string_view(contents).substr(offset, size))
        << "offset=" << offset << " size=" << size;
  }

  void check_sequential_reads() {
    for (uint64_t offset = 0; offset < contents.size(); offset += 128 * kKiB) {
      check_read(offset, 128 * kKiB);
    }
  }

  std::string contents;
  std::unique_ptr<FileHandle> file;
};

TEST_F(FileDataTest, ASmallReadTakesOneRoundTrip) {
  open_random_file(200'000);
  query_count = 0;
  check_read(0, UINT64_MAX);
  EXPECT_EQ(query_count, 1);
  EXPECT_EQ(chunk_read_count, 0);
}

TEST_F(FileDataTest, RandomReadsMatchWithASmallCache) {
  options.memory_limit = kMiB;
  open_random_file(5 * kMiB + 123);
  Random& random = simulation.get_random();
  for (int index = 0; index < 200; ++index) {
    const uint64_t offset = random.draw_index(contents.size());
    const uint64_t size = random.draw_index(uint64_t{4} << random.draw_index(20));
    check_read(offset, size);
    check_read(std::min(offset + size, contents.size()), size);
  }
}

TEST_F(FileDataTest, ReadAheadHidesLatencyAndFetchesEachChunkOnce) {
  open_random_file(32 * kMiB);
  chunk_delay = 10ms;
  const MonotonicTime start_time = simulation.get_time();
  check_sequential_reads();
  EXPECT_EQ(chunk_read_count, 32);
  EXPECT_LT(simulation.get_time() - start_time, 16 * chunk_delay);
}

TEST_F(FileDataTest, DataMayUseTheMemoryThatNamesAndWritesDoNotNeed) {
  options.memory_limit = 32 * kMiB;
  open_random_file(24 * kMiB);
  check_sequential_reads();
  check_sequential_reads();
  EXPECT_EQ(chunk_read_count, 24);

  for (Node& node : nodes) node.delay = 5ms;
  ASSERT_TRUE(run_task(client->write_file(*file, 0, Buffer::copy_from(make_bytes(8 * kMiB)))));
  for (uint64_t offset = 24 * kMiB; offset > 0; offset -= kMiB) check_read(offset - kMiB, kMiB);
  EXPECT_GE(chunk_read_count, 24 + 12) << "the writes took their half of the memory back";
}

TEST_F(FileDataTest, ReadersThatFollowEachOtherShareAFileThatDoesNotFit) {
  constexpr uint64_t kDistance = 3 * kMiB;
  options.memory_limit = 16 * kMiB;
  open_random_file(32 * kMiB);
  std::unique_ptr<FileHandle> other_file = open_file();
  for (uint64_t offset = 0; offset < contents.size() + kDistance; offset += 128 * kKiB) {
    if (offset < contents.size()) check_read(offset, 128 * kKiB);
    std::swap(file, other_file);
    if (offset >= kDistance) check_read(offset - kDistance, 128 * kKiB);
    std::swap(file, other_file);
  }
  EXPECT_LE(chunk_read_count, 32 + kDistance / kMiB);
}

TEST_F(FileDataTest, StreamsThatShareADescriptorGetReadAhead) {
  constexpr uint64_t kStreamSize = 8 * kMiB;
  options.chunk_node = "cache-2";
  open_random_file(4 * kStreamSize);
  for (uint64_t offset = 0; offset < kStreamSize; offset += 64 * kKiB) {
    for (uint64_t index = 0; index < 4; ++index)
      check_read(index * kStreamSize + offset, 64 * kKiB);
  }
  EXPECT_GE(chunk_read_size, contents.size() - 4 * kMiB) << "the rest came with the queries";
  EXPECT_LE(chunk_read_count, 32 + 4 * 4);
  EXPECT_LE(chunk_read_size, contents.size());
}

TEST_F(FileDataTest, AFewAdjacentReadsWithinAFileStartNoReadAhead) {
  open_random_file(8 * kMiB);
  for (uint64_t offset = kMiB; offset < kMiB + 256 * kKiB; offset += 32 * kKiB) {
    check_read(offset, 32 * kKiB);
  }
  // The kernel splits a read of 1 MiB into an unaligned buffer.
  check_read(4 * kMiB, kMiB - 16);
  check_read(5 * kMiB - 16, 16);
  simulation.run_for(100ms);
  EXPECT_LE(chunk_read_size, kMiB);
}

TEST_F(FileDataTest, OverlappingReadsFetchEachBlockOnce) {
  options.chunk_node = "cache-2";
  open_random_file(4 * kMiB);
  Random& random = simulation.get_random();
  for (int index = 0; index < 100; ++index) {
    check_read(random.draw_index(contents.size()), 100 * kKiB + random.draw_index(400 * kKiB));
  }
  EXPECT_LE(chunk_read_size, contents.size());
}

TEST_F(FileDataTest, CachedChunksNeverHideAnOverwrite) {
  open_random_file(2 * kMiB);
  check_sequential_reads();
  set_contents(contents = make_bytes(2 * kMiB));
  check_sequential_reads();
}

TEST_F(FileDataTest, RestartsIfAChunkIsFreedDuringTheRead) {
  open_random_file(kMiB);
  chunk_delay = 2ms;
  simulation.schedule_event(1ms, [&] { set_contents(contents = make_bytes(kMiB)); });
  check_read(0, kMiB);
}

TEST_F(FileDataTest, FetchesADamagedChunkFromAnotherNode) {
  options.chunk_node = "cache-2";
  nodes[6].corrupts_chunks = true;
  open_random_file(kMiB);
  check_read(0, kMiB);
  EXPECT_EQ(chunk_read_count, 2);
}

TEST_F(FileDataTest, FailsIfEveryCopyIsDamaged) {
  for (Node& node : nodes) node.corrupts_chunks = true;
  open_random_file(kMiB);
  EXPECT_TRUE(run_task(client->read_file(*file, 0, kMiB)).has_error(ErrorCode::io_error));
}

TEST_F(FileDataTest, ALargeWriteIsSplitAndSpreadOverMasters) {
  open_random_file(0);
  const std::string expected = make_bytes(20 * kMiB + 5);
  for (Node& node : nodes) node.delay = 5ms;
  ASSERT_TRUE(run_task(client->write_file(*file, 7, Buffer::copy_from(expected))));
  std::string actual(expected.size(), '\0');
  for (const MutateRequest& request : mutations) {
    const Buffer piece = chunk::decode_chunk(request.encoded_chunk).value();
    actual.replace(std::get<operation::Write>(request.operation).offset - 7, piece.size(),
                   piece.view());
  }
  EXPECT_TRUE(actual == expected);
  EXPECT_LT(nodes[0].request_count, 12);
}

}  // namespace
}  // namespace quorumfs::client
