#include "chunk/chunk_codec.h"
#include "fs/schema/chunk_table.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

constexpr uint32_t kSourceSize = 100'000;

class MatchedDataTest : public VolumeTest {
 protected:
  MatchedDataTest() { apply_commands({}, consensus::Membership{.epoch = 2}); }

  Result<MutationResult> write_matches(const Location& location, std::vector<MatchedRange> ranges,
                                       std::string_view remainder = {}, uint64_t epoch = 2) {
    ClientMutation write = root.make_mutation(operation::Write{location});
    write.data = MatchedData{std::move(ranges), epoch, chunk::encode_chunk(remainder)};
    return apply_command(write);
  }

  const std::string contents = make_random_bytes(kSourceSize);
  const Location source{create_file("source", contents)};
  const Location file{create_file("file")};
  const ChunkReference chunk =
      answer_query(query::ReadFile{source, 0, kMiB}).value().extents.at(0).range.chunk;
};

TEST_F(MatchedDataTest, RemainderFillsTheGapsBetweenTheRanges) {
  const auto result = write_matches(
      file, {{1, {chunk, 50, 5000}}, {0, {chunk, 0, 10}}, {2, {chunk, 9000, 1}}}, "abcd");
  EXPECT_EQ(result.value().size, 5015);
  EXPECT_TRUE(read_file(file) == "a" + contents.substr(50, 5000) + contents.substr(0, 10) + "bc" +
                                     contents[9000] + "d");
}

TEST_F(MatchedDataTest, FreedChunkOrEndedEpochGivesRetry) {
  ChunkReference other_chunk = chunk;
  ++other_chunk.checksum;
  EXPECT_OUTCOME(retry, write_matches(file, {{0, {other_chunk, 0, 10}}}));
  EXPECT_OUTCOME(retry, write_matches(file, {{0, {chunk, 0, 10}}}, "", 1));
  EXPECT_OUTCOME(success, run_mutation(operation::SetAttributes{.location = source, .size = 0}));
  EXPECT_OUTCOME(retry, write_matches(file, {{0, {chunk, 0, 10}}}, "new"));
  EXPECT_EQ(count_records(KeySpace::chunk), 0);
}

TEST_F(MatchedDataTest, OverwritingItsLastExtentDoesNotFreeTheChunk) {
  const auto get_birth_txid = [&] {
    return read_records([&](auto& records) { return find_chunk(records, chunk.id); })
        .value()
        .value()
        .birth_txid;
  };
  const Txid birth_txid = get_birth_txid();
  EXPECT_OUTCOME(success, write_matches(source, {{0, {chunk, 0, kSourceSize}}}));
  EXPECT_EQ(get_birth_txid(), birth_txid);
  EXPECT_TRUE(read_file(source) == contents);
}

TEST_F(MatchedDataTest, RangesOutsideTheirChunksAreRefused) {
  EXPECT_OUTCOME(invalid_argument, write_matches(file, {{0, {chunk, 1, kSourceSize}}}));
  EXPECT_OUTCOME(invalid_argument, write_matches(file, {{4, {chunk, 0, 10}}}, "abc"));
}

}  // namespace
}  // namespace quorumfs::fs
