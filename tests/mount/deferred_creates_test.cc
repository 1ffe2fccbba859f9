#include "mount/operations/deferred_creates.h"

#include <gtest/gtest.h>

namespace quorumfs::mount {
namespace {

TEST(DeferredCreatesTest, ContentionIsJudgedByTheTimeOfACommit) {
  for (const Duration commit_time : {1ms, 200ms}) {
    DeferredCreates creates;
    const MonotonicTime start_time = MonotonicTime() + 1h;
    EXPECT_FALSE(creates.record_create(kRootInode, 1, start_time));
    creates.record_commit_time(commit_time);
    EXPECT_EQ(creates.record_create(kRootInode, 2, start_time + 400ms), commit_time == 200ms);
  }
}

}  // namespace
}  // namespace quorumfs::mount
