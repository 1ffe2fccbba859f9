#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using UnnamedFileTest = VolumeTest;

operation::Create make_unnamed_create(std::string path, uint64_t expected_size = 0) {
  return {.location = locate_path(std::move(path)),
          .mode = S_IFREG | 0600,
          .is_unnamed = true,
          .expected_size = expected_size};
}

operation::Link make_replacing_link(InodeId inode, std::string path) {
  return {.source = {inode}, .destination = locate_path(std::move(path)), .replaces = true};
}

TEST_F(UnnamedFileTest, LinkReplacesTheOldFileInOneStep) {
  create_file("file", "old");
  const InodeId inode = run_mutation(make_unnamed_create("file"), "new")->attributes->inode;
  EXPECT_OUTCOME(success, run_mutation(operation::Write{{inode}, 3}, " data"));
  finish_follow_ups();
  EXPECT_THAT(find_problems(), testing::IsEmpty());
  EXPECT_EQ(read_file(locate_path("file")), "old");

  EXPECT_OUTCOME(success, run_mutation(make_replacing_link(inode, "file")));
  finish_follow_ups();
  EXPECT_EQ(read_file(locate_path("file")), "new data");
  EXPECT_EQ(get_usage().inode_count, 2U);
  EXPECT_EQ(count_records(KeySpace::opener), 0U);
  EXPECT_OUTCOME(already_exists, run_mutation(make_replacing_link(inode, "file")));
}

TEST_F(UnnamedFileTest, FileEndsWithItsSession) {
  TestClient client = open_client();
  const InodeId inode = run_mutation(client, make_unnamed_create("file"), "new")->attributes->inode;
  EXPECT_OUTCOME(not_found, run_mutation(make_replacing_link(inode, "file")));
  EXPECT_OUTCOME(not_found, run_mutation(client, operation::Link{{inode}, locate_path("file")}));
  EXPECT_OUTCOME(success, run_mutation(client, operation::CloseSession{}));
  finish_follow_ups();
  EXPECT_EQ(get_usage().inode_count, 1U);
}

TEST_F(UnnamedFileTest, DirectoryIsNeitherUnnamedNorReplaced) {
  create_directory("directory");
  const InodeId file = create_file("file");
  EXPECT_OUTCOME(is_directory, run_mutation(make_unnamed_create("directory")));
  EXPECT_OUTCOME(is_directory, run_mutation(make_replacing_link(file, "directory")));
  operation::Create create = make_unnamed_create("new");
  create.mode = S_IFDIR | 0700;
  EXPECT_OUTCOME(invalid_argument, run_mutation(create));
}

TEST_F(UnnamedFileTest, FilesWithoutNamesMayDoubleTheQuota) {
  create_directory("limited");
  create_file("limited/file", "12345678");
  EXPECT_OUTCOME(success, run_mutation(operation::SetQuota{locate_path("limited"), 10}));
  TestClient client = open_client();
  const InodeId inode =
      run_mutation(client, make_unnamed_create("limited/a"), "123456")->attributes->inode;
  EXPECT_OUTCOME(quota_exceeded, run_mutation(client, make_unnamed_create("limited/b"), "1234567"));
  EXPECT_OUTCOME(success, run_mutation(client, operation::Write{{inode}, 6}, "789012"));
  EXPECT_OUTCOME(quota_exceeded, run_mutation(client, operation::Write{{inode}, 12}, "3"));
  EXPECT_OUTCOME(quota_exceeded,
                 run_mutation(operation::Write{locate_path("limited/file"), 8}, "9"));
  EXPECT_OUTCOME(success, run_mutation(client, operation::CloseSession{}));
  finish_follow_ups();

  const InodeId next =
      run_mutation(make_unnamed_create("limited/file"), "1234567890")->attributes->inode;
  EXPECT_OUTCOME(success, run_mutation(make_replacing_link(next, "limited/file")));
  EXPECT_OUTCOME(success, run_mutation(make_unnamed_create("limited/file"), "1234567890"));
}

TEST_F(UnnamedFileTest, QuotaCountsOnlyTheDifferenceInSize) {
  create_directory("limited");
  create_file("limited/file", "12345678");
  EXPECT_OUTCOME(success, run_mutation(operation::SetQuota{locate_path("limited"), 10, 1}));
  EXPECT_OUTCOME(quota_exceeded, run_mutation(make_unnamed_create("limited/file", 11)));
  EXPECT_OUTCOME(quota_exceeded, run_mutation(make_unnamed_create("limited/other")));

  const InodeId inode =
      run_mutation(make_unnamed_create("limited/file", 10), "0123456789a")->attributes->inode;
  EXPECT_OUTCOME(quota_exceeded, run_mutation(make_replacing_link(inode, "limited/file")));
  EXPECT_EQ(read_file(locate_path("limited/file")), "12345678");
  EXPECT_OUTCOME(success, run_mutation(operation::SetAttributes{.location = {inode}, .size = 10}));
  EXPECT_OUTCOME(success, run_mutation(make_replacing_link(inode, "limited/file")));
}

TEST(UnnamedFileVersionTest, FirstSemanticsVersionRefusesBothOperations) {
  TestVolume volume(0, 1);
  const InodeId file = volume.create_file("file");
  EXPECT_OUTCOME(not_supported, volume.run_mutation(make_unnamed_create("new")));
  EXPECT_OUTCOME(not_supported, volume.run_mutation(make_replacing_link(file, "new")));
}

}  // namespace
}  // namespace quorumfs::fs
