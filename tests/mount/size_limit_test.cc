#include "mount/coherence/size_limit.h"

#include <gtest/gtest.h>

namespace quorumfs::mount {
namespace {

TEST(SizeLimitTest, TruncationLowersTheLimit) {
  SizeLimit limit;
  limit.allow_size(10);
  EXPECT_EQ(SizeLimit::Query(limit).clamp_size(20), 10U);
  EXPECT_EQ(SizeLimit::Query(limit).clamp_size(5), 5U);
  EXPECT_FALSE(limit.is_allowed(6));
  EXPECT_FALSE(limit.is_bounded_by(5));
  limit.apply_reductions(limit.get_reduction_count());
  EXPECT_TRUE(limit.is_bounded_by(5));
}

TEST(SizeLimitTest, OldQueryDoesNotUndoANewerSize) {
  SizeLimit limit;
  SizeLimit::Query old_query(limit);
  limit.allow_size(10);
  SizeLimit::Query new_query(limit);
  EXPECT_EQ(old_query.clamp_size(5), 5U);
  EXPECT_EQ(new_query.clamp_size(10), 10U);
}

}  // namespace
}  // namespace quorumfs::mount
