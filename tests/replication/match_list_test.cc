#include "replication/matching/match_list.h"

#include <gtest/gtest.h>

#include <set>

#include "replication/matching/anchors.h"
#include "support/random_bytes.h"
#include "support/seeds.h"

namespace quorumfs::replication {
namespace {

// Each chunk's ID holds its offset in the file.
std::vector<SourceExtent> split_file(const Buffer& file, uint32_t chunk_size) {
  std::vector<SourceExtent> extents;
  for (uint32_t offset = 0; offset < file.size(); offset += chunk_size) {
    const uint32_t size = std::min<uint32_t>(chunk_size, file.size() - offset);
    const ChunkReference chunk{{SegmentId{1}, offset}, size, size};
    extents.push_back({InodeId{1}, offset, {chunk, 0, size}, file.slice(offset, size)});
  }
  return extents;
}

MatchList find_matches(const std::string& data, std::span<const SourceExtent> extents) {
  MatchList matches(Buffer::copy_from(data));
  matches.compare_bytes(extents, 0);
  matches.search_bytes(extents, find_anchors(data, 0), 0);
  matches.limit_fragmentation();
  return matches;
}

std::string assemble_data(const MatchList& matches, const Buffer& file) {
  std::string data(matches.copy_remainder().view());
  for (const MatchList::Match& match : matches.get_matches()) {
    const ChunkRange& range = match.range;
    EXPECT_LE(range.offset + range.size, range.chunk.logical_size);
    data.insert(match.offset, file.view().substr(range.chunk.id.offset + range.offset, range.size));
  }
  return data;
}

TEST(MatchListTest, MatchesEndExactlyAtTheChangedBytes) {
  const Buffer file = make_random_buffer(kMiB);
  std::string data(file.view().substr(0, kMiB - 3));
  data[100'000] ^= 1;
  data.insert(600'000, "new");
  const MatchList matches = find_matches(data, split_file(file, 256 * kKiB));
  EXPECT_EQ(matches.copy_remainder().view(), data[100'000] + std::string("new"));
  EXPECT_EQ(matches.get_matches().size(), 6);
}

TEST(MatchListTest, PiecesThatWouldMakeReadsExpensiveAreStored) {
  const Buffer file = make_random_buffer(kMiB);
  std::string data = make_random_bytes(kMiB, 2);
  for (size_t offset = 0; offset < kMiB; offset += 64 * kKiB) {
    data.replace(offset, 16 * kKiB, file.view().substr(offset, 16 * kKiB));
  }
  // Each of these matches wastes 48 KiB of its block, and adds an extent.
  EXPECT_EQ(find_matches(data, split_file(file, kMiB)).get_matches().size(), 4);
}

TEST(MatchListTest, MatchesAndRemainderAlwaysMakeUpTheWrite) {
  for (const uint64_t seed : list_seeds(0, 100)) {
    Random random(seed);
    std::string data = make_random_bytes(random, 1 + random.draw_index(kMiB / 2));
    if (random.draw_bool(0.5)) {  // Sparse data is equal at many shifts.
      for (char& byte : data) byte = byte == 1 ? 1 : 0;
    }
    const Buffer file = Buffer::copy_from(data);
    for (size_t count = random.draw_index(20); count > 0; --count) {
      const size_t max_size = size_t{1} << random.draw_index(15);
      data.replace(random.draw_index(data.size()), random.draw_index(max_size),
                   make_random_bytes(random, 1 + random.draw_index(max_size)));
    }
    const auto extents = split_file(file, 1000 + random.draw_index(kMiB / 4));
    EXPECT_TRUE(assemble_data(find_matches(data, extents), file) == data) << "seed=" << seed;
  }
}

TEST(AnchorsTest, DependOnTheBytesAndTheSaltButNotOnTheOffset) {
  const std::string data = make_random_bytes(4 * kMiB);
  const auto list_fingerprints = [](std::string_view bytes, uint64_t salt) {
    std::set<uint64_t> fingerprints;
    for (const fs::Anchor& anchor : find_anchors(bytes, salt))
      fingerprints.insert(anchor.fingerprint);
    return fingerprints;
  };
  const std::set<uint64_t> original = list_fingerprints(data, 1);
  const auto is_original = [&](uint64_t fingerprint) { return original.contains(fingerprint); };
  EXPECT_NEAR(original.size(), 910, 100);
  EXPECT_GE(std::ranges::count_if(list_fingerprints("odd" + data, 1), is_original),
            original.size() - 3);
  EXPECT_EQ(std::ranges::count_if(list_fingerprints(data, 2), is_original), 0);
}

}  // namespace
}  // namespace quorumfs::replication
