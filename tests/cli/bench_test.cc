#include <gtest/gtest.h>

#include <map>
#include <set>

#include "chunk/chunk_codec.h"
#include "cli/bench/measurements.h"
#include "cli/bench/studio_dataset.h"

namespace quorumfs::cli::bench {
namespace {

constexpr FileContent kContent{.seed = 7, .size = kMiB};

TEST(FileContentTest, IsIncompressible) {
  EXPECT_GT(chunk::encode_chunk(generate_bytes(kContent, 0, kMiB).view()).size(), kMiB);
}

TEST(FileContentTest, VerifiesOnlyTheExactBytes) {
  Buffer bytes = generate_bytes(kContent, 0, kMiB);
  const BufferChain pieces{bytes.slice(5, 4999), bytes.slice(5004, 5001)};
  EXPECT_TRUE(verify_bytes(pieces, kContent, 5, 10'000));
  EXPECT_FALSE(verify_bytes(pieces, kContent, 5, 10'001));
  EXPECT_FALSE(verify_bytes(pieces, kContent, 4096 + 5, 10'000));
  EXPECT_FALSE(verify_bytes(pieces, {.seed = 8, .size = kMiB}, 5, 10'000));
  bytes.mutable_data()[10'004] ^= 1;
  EXPECT_FALSE(verify_bytes(pieces, kContent, 5, 10'000));
}

TEST(LatencyHistogramTest, QuantilesAreCloseUpperBounds) {
  LatencyHistogram histogram;
  for (int index = 1; index <= 100'000; ++index) histogram.add_sample(index * 10us);
  for (const double fraction : {0.001, 0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(to_seconds(histogram.get_quantile(fraction)), fraction);
    EXPECT_LE(to_seconds(histogram.get_quantile(fraction)), fraction * 1.016);
  }
}

TEST(MeasurementsTest, AFailureCountsForLatencyButNotForThroughput) {
  Measurements shard;
  shard.add_outcome({OperationType::stat, 0, ErrorCode::timeout}, ClientClass::heavy, -1ms, 1ms);
  shard.add_outcome({OperationType::create, 0, ErrorCode::timeout}, ClientClass::light, 50ms,
                    350ms);
  shard.add_outcome({OperationType::read, kMaxSmallSize + 1}, ClientClass::light, 150ms, 250ms);
  Measurements total;
  total.add_measurements(shard);
  EXPECT_EQ(total.error_count, 2);
  EXPECT_EQ(total.operation_count, 1);
  EXPECT_EQ(total.small_reads.get_count(), 0);
  EXPECT_EQ(total.large_reads.get_maximum(), 100ms);
  EXPECT_EQ(total.timeline.at(0).latencies.get_maximum(), 300ms);
  EXPECT_EQ(total.timeline.at(2).completed_count, 1);
  const ClientClassEntry& light_clients = total.client_classes[to_underlying(ClientClass::light)];
  EXPECT_EQ(light_clients.error_count, 1);
  EXPECT_EQ(light_clients.latencies.get_count(), 1);
}

TEST(StudioDatasetTest, HasTheSpecifiedSizesDepthsAndSkew) {
  constexpr uint64_t kFileCount = 500'000;
  const StudioDataset dataset({.file_count = kFileCount});
  uint64_t total_size = 0;
  std::set<size_t> depths;
  std::map<uint64_t, uint64_t> draw_counts;
  Random random(1);
  for (uint64_t file = 0; file < kFileCount; ++file) {
    total_size += dataset.get_file_content(file).size;
    depths.insert(std::ranges::count(dataset.get_file_location(file).path, '/') + 1);
    ++draw_counts[dataset.draw_file(random)];
  }
  EXPECT_NEAR(static_cast<double>(total_size) / kFileCount, 280'000, 10'000);
  EXPECT_EQ(depths, (std::set<size_t>{4, 5, 6, 7, 8, 9, 10}));
  uint64_t max_draw_count = 0;
  for (const auto& [file, count] : draw_counts) max_draw_count = std::max(max_draw_count, count);
  EXPECT_NEAR(static_cast<double>(max_draw_count) / kFileCount, 0.053, 0.005);
}

}  // namespace
}  // namespace quorumfs::cli::bench
