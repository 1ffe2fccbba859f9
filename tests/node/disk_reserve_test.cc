#include "node/disk_reserve.h"

#include <gtest/gtest.h>

namespace quorumfs::node {
namespace {

constexpr uint64_t kDiskBytes = 90'000 * kGiB;

TEST(ReserveLevels, CoverOneCopyOfTheLiveTreeHoweverLargeItsSnapshotsAre) {
  const uint64_t level = compute_reserve_levels(kDiskBytes, 600 * kGiB, 55 * kGiB).tree_level;
  EXPECT_GT(level, 55 * kGiB);
  EXPECT_LT(level, 65 * kGiB);
}

TEST(ReserveLevels, CoverASmallTreeWithItsSnapshots) {
  EXPECT_EQ(compute_reserve_levels(kDiskBytes, 100 * kMiB, kMiB).tree_level, 300 * kMiB);
}

}  // namespace
}  // namespace quorumfs::node
