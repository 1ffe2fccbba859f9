#include "test_volume.h"

namespace quorumfs::fs {
namespace {

class InodeReservationTest : public VolumeTest {
 protected:
  // Returns the first number.
  uint64_t reserve_inodes(TestClient& client) {
    operation::Create create = make_create();
    create.reserves_inodes = true;
    return to_underlying(run_mutation(client, create)->first_reserved_inode);
  }

  // Returns true if a new file gets the number `inode`.
  bool create_with_inode(TestClient& client, uint64_t inode) {
    operation::Create create = make_create();
    create.reserved_inode = InodeId{inode};
    const InodeId actual_inode = run_mutation(client, create)->attributes->inode;
    EXPECT_OUTCOME(success, run_mutation(client, operation::Unlink{create.location}));
    finish_follow_ups();
    EXPECT_THAT(find_problems(), testing::IsEmpty());
    return actual_inode == InodeId{inode};
  }

 private:
  operation::Create make_create() {
    return {.location = locate_path(fmt::format("file-{}", ++file_count_)), .mode = S_IFREG | 0644};
  }

  size_t file_count_ = 0;
};

TEST_F(InodeReservationTest, EachNumberIsUsedOnceInAnyOrder) {
  TestClient client = open_client();
  const uint64_t first_inode = reserve_inodes(client);
  EXPECT_FALSE(create_with_inode(client, first_inode + kReservedInodeCount));
  for (uint64_t index = kReservedInodeCount; index-- > 0;) {
    EXPECT_TRUE(create_with_inode(client, first_inode + index));
    EXPECT_FALSE(create_with_inode(client, first_inode + index));
  }
}

TEST_F(InodeReservationTest, OnlyTheReservingSessionUsesANumber) {
  TestClient client = open_client();
  TestClient other_client = open_client();
  const uint64_t first_inode = reserve_inodes(client);
  EXPECT_GE(reserve_inodes(other_client), first_inode + kReservedInodeCount);
  EXPECT_FALSE(create_with_inode(other_client, first_inode));
  EXPECT_TRUE(create_with_inode(client, first_inode));
}

TEST_F(InodeReservationTest, SessionKeepsItsLatestReservations) {
  TestClient client = open_client();
  const uint64_t oldest_inode = reserve_inodes(client);
  const uint64_t kept_inode = reserve_inodes(client);
  for (size_t count = 0; count < 7; ++count) reserve_inodes(client);
  EXPECT_FALSE(create_with_inode(client, oldest_inode));
  EXPECT_TRUE(create_with_inode(client, kept_inode));
}

}  // namespace
}  // namespace quorumfs::fs
