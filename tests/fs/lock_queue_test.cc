#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using enum LockType;

class LockQueueTest : public VolumeTest {
 protected:
  Result<MutationResult> set_lock(TestClient& client, LockType type, uint64_t end = 10,
                                  uint64_t wait_id = 0) {
    return run_mutation(client,
                        operation::SetLock{file, {.type = type, .end = end, .wait_id = wait_id}});
  }

  Result<MutationResult> set_queued_lock(TestClient& client, LockType type) {
    return set_lock(client, type, 10, /*wait_id=*/1);
  }

  // The waiters arrive in the opposite order of their session IDs.
  TestClient second = open_client();
  TestClient first = open_client();
  TestClient holder = open_client();
  InodeId file = create_file("file");
};

TEST_F(LockQueueTest, ServesWaitersInArrivalOrder) {
  EXPECT_OUTCOME(success, set_lock(holder, exclusive));
  EXPECT_OUTCOME(would_block, set_queued_lock(first, exclusive));
  EXPECT_OUTCOME(would_block, set_queued_lock(second, exclusive));
  EXPECT_OUTCOME(would_block, set_queued_lock(first, exclusive));
  EXPECT_OUTCOME(success, set_lock(holder, unlocked));

  EXPECT_OUTCOME(would_block, set_lock(holder, exclusive));
  EXPECT_OUTCOME(would_block, set_queued_lock(second, exclusive));
  for (TestClient* waiter : {&first, &second}) {
    EXPECT_OUTCOME(success, set_queued_lock(*waiter, exclusive));
    EXPECT_OUTCOME(success, set_lock(*waiter, unlocked));
  }
  EXPECT_EQ(count_records(KeySpace::lock), 0U);
}

TEST_F(LockQueueTest, ABlockedWaiterDoesNotBlockItsHolder) {
  EXPECT_OUTCOME(success, set_lock(holder, shared, 5));
  EXPECT_OUTCOME(would_block, set_queued_lock(first, exclusive));
  EXPECT_OUTCOME(success, set_queued_lock(holder, exclusive));
}

TEST_F(LockQueueTest, CancellingAWaitKeepsTheHeldLocks) {
  EXPECT_OUTCOME(success, set_lock(holder, shared));
  EXPECT_OUTCOME(success, set_lock(first, shared));
  EXPECT_OUTCOME(would_block, set_queued_lock(first, exclusive));
  EXPECT_OUTCOME(success, set_lock(holder, unlocked));
  EXPECT_OUTCOME(success, set_queued_lock(first, unlocked));
  EXPECT_OUTCOME(would_block, set_lock(second, exclusive));
  EXPECT_OUTCOME(success, set_lock(second, shared));
}

TEST_F(LockQueueTest, AWaiterEndsWithItsSession) {
  EXPECT_OUTCOME(success, set_lock(holder, exclusive));
  EXPECT_OUTCOME(would_block, set_queued_lock(first, exclusive));
  EXPECT_OUTCOME(success, set_lock(holder, unlocked));
  EXPECT_OUTCOME(success, run_mutation(first, operation::CloseSession{}));
  EXPECT_OUTCOME(success, set_lock(second, exclusive));
}

}  // namespace
}  // namespace quorumfs::fs
