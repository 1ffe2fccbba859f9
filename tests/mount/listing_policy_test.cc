#include "mount/metadata/listing_policy.h"

#include <gtest/gtest.h>

namespace quorumfs::mount {
namespace {

constexpr pid_t kThreadId = 100;
constexpr uint64_t kListingCount = 10'000;

// Returns the number of listings that grant their entries. The caller makes ten lookups after each
// other one, in the directory whose number is `offset` higher.
size_t count_granting_listings(ListingPolicy& policy, uint64_t offset) {
  size_t count = 0;
  for (uint64_t number = 1; number <= kListingCount; ++number) {
    if (policy.record_listing(kThreadId, InodeId{number}, MonotonicTime())) {
      ++count;
      continue;
    }
    for (int index = 0; index < 10; ++index) {
      policy.record_lookup(kThreadId, InodeId{number + offset});
    }
  }
  return count;
}

TEST(ListingPolicyTest, GrantsFollowTheUseOfListedEntries) {
  ListingPolicy policy;
  EXPECT_LT(count_granting_listings(policy, 1), kListingCount / 100);
  EXPECT_GT(count_granting_listings(policy, 0), kListingCount * 99 / 100);
}

TEST(ListingPolicyTest, TheFirstListingAfterAPauseGrantsItsEntries) {
  ListingPolicy policy;
  count_granting_listings(policy, 1);
  EXPECT_FALSE(policy.record_listing(kThreadId, kRootInode, MonotonicTime()));
  EXPECT_TRUE(policy.record_listing(kThreadId, kRootInode, MonotonicTime() + 10s));
}

}  // namespace
}  // namespace quorumfs::mount
