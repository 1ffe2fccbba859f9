#include "chunk/chunk_codec.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/random_chunks.h"

namespace quorumfs::chunk {
namespace {

// Some blocks are compressible and some are not.
std::string make_mixed_bytes(Random& random, size_t size) {
  std::string bytes = make_random_bytes(random, size);
  for (size_t offset = 0; offset < size; offset += kBlockSize) {
    if (random.draw_bool(0.5)) {
      std::fill_n(&bytes[offset], std::min(kBlockSize, size - offset) / 2, 'x');
    }
  }
  return bytes;
}

TEST(ChunkCodec, OneOfSeveralThreadsReturnsTheSameEncoding) {
  Random random(1);
  for (int round = 0; round < 20; ++round) {
    const std::string bytes = make_mixed_bytes(random, kMaxChunkSize - round * 1000);
    ChunkEncoder encoder(bytes);
    std::array<Buffer, 4> results;
    {
      std::array<std::jthread, 4> threads;
      for (size_t index = 0; index < threads.size(); ++index) {
        threads[index] = std::jthread([&, index] { results[index] = encoder.encode_blocks(); });
      }
    }
    ASSERT_EQ(std::ranges::count_if(results, &Buffer::empty), 3);
    EXPECT_TRUE(std::ranges::find_if_not(results, &Buffer::empty)->view() ==
                encode_chunk(bytes).view());
  }
}

TEST(ChunkCodec, DecodesEveryRangeOfMixedData) {
  Random random(1);
  for (const size_t size :
       {1UL, 300UL, kBlockSize - 1, kBlockSize, kBlockSize + 1, kMaxChunkSize}) {
    const std::string bytes = make_mixed_bytes(random, size);
    const Buffer encoded = encode_chunk(bytes);
    const ChunkReference chunk = validate_chunk(encoded.view()).value();
    EXPECT_EQ(describe_chunk(encoded.view()).value(), chunk);
    EXPECT_EQ(decode_chunk(encoded).value().view(), bytes);
    for (int round = 0; round < 100; ++round) {
      const uint32_t offset = random.draw_index(size);
      const ChunkRange range{chunk, offset,
                             static_cast<uint32_t>(1 + random.draw_index(size - offset))};
      const ChunkSlice slice = slice_chunk(encoded, range).value();
      ASSERT_LT(slice.blocks.size(), range.size + 2 * kBlockSize);
      ASSERT_TRUE(decode_slice(slice, range).value().view() == bytes.substr(offset, range.size));
    }
  }
}

TEST(ChunkCodec, EncodesCompactly) {
  EXPECT_TRUE(encode_chunk("").empty());
  EXPECT_TRUE(decode_chunk({}).value().empty());
  EXPECT_EQ(encode_chunk("a").size(), 12U);
  const std::string zeros(kMaxChunkSize, '\0');
  EXPECT_LT(encode_chunk(zeros).size(), kMaxChunkSize / 100);
  EXPECT_GT(encode_uncompressed_chunk(zeros).size(), kMaxChunkSize);
}

TEST(ChunkCodec, DecodesUncompressedDataWithoutCopy) {
  Random random(2);
  const auto [chunk, encoded] = make_random_chunk(random, {}, 200'000);
  const ChunkRange range{chunk, 199'000, 1000};
  EXPECT_EQ(decode_slice(*slice_chunk(encoded, range), range)->data(),
            encoded.data() + encoded.size() - 1000);
}

TEST(ChunkCodec, DetectsEveryBitFlipAndTruncation) {
  Random random(3);
  const Buffer encoded =
      encode_chunk(std::string(kBlockSize, 'x') + make_random_bytes(random, 300));
  const ChunkReference chunk = *describe_chunk(encoded.view());
  for (size_t bit = 0; bit < encoded.size() * 8; ++bit) {
    std::string damaged(encoded.view());
    damaged[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    ASSERT_TRUE(verify_chunk(damaged, chunk).has_error(ErrorCode::corruption)) << bit;
    ASSERT_FALSE(validate_chunk(damaged)) << bit;
  }
  for (size_t size = 1; size < encoded.size(); ++size) {
    ASSERT_FALSE(decode_chunk(encoded.slice(0, size))) << size;
  }
}

TEST(ChunkCodec, RejectsInvalidCompressedDataWithValidChecksum) {
  const Buffer encoded = encode_chunk(std::string(1000, 'x'));
  const size_t header_size =
      locate_slice(encoded.view(), {*describe_chunk(encoded.view()), 0, 1})->header_size;
  const std::string block(encoded.size() - header_size, '\xff');
  const Checksum checksum = compute_checksum(block);
  std::string header(encoded.view().substr(0, header_size));
  std::memcpy(&header[header_size - sizeof checksum], &checksum, sizeof checksum);
  EXPECT_TRUE(verify_chunk(header + block, describe_chunk(header + block).value()));
  EXPECT_TRUE(validate_chunk(header + block).has_error(ErrorCode::corruption));
}

TEST(ChunkCodec, RejectsSliceOfAnotherRangeOrChunk) {
  Random random(4);
  const auto [chunk, encoded] = make_random_chunk(random, {}, 2 * kBlockSize);
  const ChunkReference other_chunk = make_random_chunk(random, {}, 2 * kBlockSize).chunk;
  const ChunkSlice slice = *slice_chunk(encoded, {chunk, 0, 10});
  EXPECT_TRUE(decode_slice(slice, {chunk, kBlockSize, 10}).has_error(ErrorCode::corruption));
  EXPECT_TRUE(decode_slice(slice, {other_chunk, 0, 10}).has_error(ErrorCode::corruption));
  EXPECT_TRUE(decode_slice(slice, {chunk, UINT32_MAX, 2}).has_error(ErrorCode::invalid_argument));
}

}  // namespace
}  // namespace quorumfs::chunk
