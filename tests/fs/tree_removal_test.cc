#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using namespace operation;

class TreeRemovalTest : public VolumeTest {
 protected:
  Result<MutationResult> run_step(TestClient& client, const std::string& path,
                                  uint64_t after_offset = 0) {
    return run_mutation(client,
                        RemoveTree{locate_path("tree"), tree_, locate_path(path), after_offset});
  }

  InodeId tree_ = create_directory("tree", 0777);
  TestClient user_ = open_client({.uid = 1000, .gid = 1000});
};

TEST_F(TreeRemovalTest, StepsAreBoundedAndTheLastRemovesTheDirectory) {
  const InodeId directory = create_directory("tree/a");
  ASSERT_TRUE(run_mutation(SetQuota{{tree_}, 0, kMaxRemovalStepSize + 10}));
  for (size_t index = 0; index < kMaxRemovalStepSize + 10; ++index) {
    create_file(fmt::format("tree/a/{}", index), "data");
  }
  const MutationResult first = run_step(root, "tree/a").value();
  EXPECT_EQ(first.size, kMaxRemovalStepSize);
  EXPECT_EQ(answer_query(query::GetDirectoryTotals{{directory}})->file_count, 10);
  const MutationResult second = run_step(root, "tree/a", first.offset).value();
  EXPECT_EQ(second.size, 10);
  EXPECT_EQ(second.attributes->link_count, 0);
  create_file("tree/fits_the_quota");
  finish_follow_ups();
  EXPECT_EQ(get_usage().inode_count, 3);
}

TEST_F(TreeRemovalTest, OtherLinksOpenFilesAndSnapshotsKeepTheirData) {
  create_file("tree/linked", "linked");
  const InodeId open_file = create_file("tree/open", "open");
  ASSERT_TRUE(run_mutation(operation::Link{locate_path("tree/linked"), locate_path("tree/twin")}));
  ASSERT_TRUE(run_mutation(operation::Link{locate_path("tree/linked"), locate_path("outside")}));
  ASSERT_TRUE(run_mutation(user_, RenewSession{{open_file}}));
  const Txid snapshot = run_mutation(CreateSnapshot{"before"})->txid;
  EXPECT_EQ(run_step(root, "tree")->size, 3);
  finish_follow_ups();
  EXPECT_EQ(get_attributes("outside").link_count, 1);
  EXPECT_EQ(read_file({open_file}), "open");
  EXPECT_EQ(read_file(locate_path("tree/twin"), snapshot), "linked");
}

TEST_F(TreeRemovalTest, StickyDirectoryKeepsTheFilesOfOthers) {
  create_directory("tree/sticky", 01777);
  create_file("tree/sticky/foreign");
  ASSERT_TRUE(run_mutation(user_, Create{locate_path("tree/sticky/own"), S_IFREG | 0644}));
  const MutationResult result = run_step(user_, "tree/sticky").value();
  EXPECT_EQ(result.size, 1);
  EXPECT_EQ(result.attributes->link_count, 2);
  EXPECT_OUTCOME(not_permitted, run_step(user_, "tree/sticky/foreign"));
}

TEST_F(TreeRemovalTest, DirectoryMustBeReadableUnlessItIsEmpty) {
  create_directory("tree/empty", 0);
  create_directory("tree/unreadable", 0333);
  create_directory("tree/read_only", 0555);
  create_file("tree/unreadable/file");
  create_file("tree/read_only/file");
  EXPECT_OUTCOME(success, run_step(user_, "tree/empty"));
  EXPECT_OUTCOME(access_denied, run_step(user_, "tree/unreadable"));
  EXPECT_EQ(run_step(user_, "tree/read_only")->size, 0);
  EXPECT_OUTCOME(access_denied, run_step(user_, "tree/read_only/file"));
}

TEST_F(TreeRemovalTest, WhatWasMovedOutOfTheTreeIsKept) {
  const InodeId moved = create_directory("tree/moved");
  create_file("tree/moved/file");
  ASSERT_TRUE(run_mutation(Rename{locate_path("tree/moved"), locate_path("moved")}));
  EXPECT_OUTCOME(stale_inode,
                 run_mutation(RemoveTree{locate_path("tree"), tree_, {moved, "file"}}));
  ASSERT_TRUE(
      run_mutation(Rename{locate_path("moved"), locate_path("tree"), RenameMode::exchange}));
  EXPECT_OUTCOME(stale_inode, run_step(root, "tree"));
  EXPECT_OUTCOME(stale_inode, run_step(root, "moved"));
}

TEST_F(TreeRemovalTest, StepWaitsForTheLeasesOfOtherSessions) {
  create_file("tree/file");
  ASSERT_TRUE(run_mutation(user_, AcquireLease{{tree_}, LeaseScope::entries}));
  EXPECT_OUTCOME(retry, run_step(root, "tree"));
  EXPECT_OUTCOME(success, answer_query(query::GetAttributes{locate_path("tree/file")}));
  ASSERT_TRUE(run_mutation(user_, ReleaseLeases{{tree_}}));
  EXPECT_EQ(run_step(root, "tree")->size, 1);
}

TEST(TreeRemovalVersionTest, NeedsSemanticsVersionTwo) {
  TestVolume volume(0, 1);
  const InodeId file = volume.create_file("file");
  EXPECT_OUTCOME(not_supported,
                 volume.run_mutation(RemoveTree{locate_path("file"), file, locate_path("file")}));
}

}  // namespace
}  // namespace quorumfs::fs
