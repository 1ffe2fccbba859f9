#include "client/leases/lease_policy.h"

#include <gtest/gtest.h>

namespace quorumfs::client {
namespace {

// A session gets the narrower scopes unasked, whenever a wider one is suspended.
TEST(LeasePolicyTest, OnlyRecallsOfLeasesOnNamesExhaustTheBudget) {
  const MonotonicTime now(1h);
  for (const LeaseScope scope : kDirectoryLeaseScopes) {
    const auto policy = std::make_unique<LeasePolicy>();
    for (uint64_t number = 2; number < 100; ++number) {
      policy->record_recall(InodeId{number}, scope, /*use_count=*/0, now);
    }
    EXPECT_EQ(policy->is_within_recall_budget(now), scope < LeaseScope::directory);
  }
}

}  // namespace
}  // namespace quorumfs::client
