#include "mount/coherence/inode_refresher.h"

#include <gtest/gtest.h>

namespace quorumfs::mount {
namespace {

TEST(ProbedSizesTest, OlderWriteDoesNotEndTheRefresh) {
  ProbedSizes sizes;
  sizes.record_reply(30);
  EXPECT_FALSE(sizes.record_observation(10));
  EXPECT_FALSE(sizes.record_observation(20));
  EXPECT_TRUE(sizes.record_observation(40));
}

TEST(ProbedSizesTest, InflationDoesNotEndTheRefresh) {
  ProbedSizes sizes;
  sizes.record_reply(30);
  EXPECT_FALSE(sizes.record_observation(10));
  EXPECT_FALSE(sizes.record_observation(kSizeInflation + 10));
  EXPECT_TRUE(sizes.record_observation(30));
}

}  // namespace
}  // namespace quorumfs::mount
