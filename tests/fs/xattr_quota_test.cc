#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using XattrQuotaTest = VolumeTest;

operation::SetXattr make_update(std::string path, size_t size, std::string name = "user.data") {
  return {locate_path(std::move(path)), std::move(name), std::string(size, 'x')};
}

uint64_t count_bytes(TestVolume& volume, std::string path) {
  const QuotaRoom room =
      volume.answer_query(query::GetSpaceUsage{locate_path(std::move(path))})->bytes;
  return room.limit - room.remainder;
}

// The fixture also compares the totals and quotas with the inodes.
TEST_F(XattrQuotaTest, LargeXattrsCountWhereverTheirFilesMove) {
  for (const char* path : {"limited", "other", "limited/directory"}) create_directory(path);
  create_file("limited/file");
  for (const char* path : {"limited", "other"})
    EXPECT_OUTCOME(success, run_mutation(operation::SetQuota{locate_path(path), 20'000}));
  EXPECT_OUTCOME(success, run_mutation(make_update("limited/file", 3000)));
  EXPECT_EQ(count_bytes(*this, "limited"), 0U);
  for (const char* path : {"limited/file", "limited/directory", ""})
    EXPECT_OUTCOME(success, run_mutation(make_update(path, 12'000)));
  const uint64_t charge = 12'000 + kRecordOverhead - 4 * kKiB;
  EXPECT_EQ(count_bytes(*this, "limited"), 2 * charge);
  // A restore compares the totals, and its source may have uncharged xattrs.
  EXPECT_EQ(answer_query(query::GetDirectoryTotals{})->byte_count, 0U);
  for (const char* path : {"limited/file", "limited/directory"})
    EXPECT_OUTCOME(quota_exceeded, run_mutation(make_update(path, 9000, "user.more")));

  EXPECT_OUTCOME(success, run_mutation(operation::Rename{locate_path("limited/directory"),
                                                         locate_path("other/directory")}));
  EXPECT_EQ(count_bytes(*this, "other"), charge);
  EXPECT_THAT(find_problems(), testing::IsEmpty());
  EXPECT_OUTCOME(success, run_mutation(operation::RemoveDirectory{locate_path("other/directory")}));
  EXPECT_OUTCOME(success,
                 run_mutation(operation::RemoveXattr{locate_path("limited/file"), "user.data"}));
  for (const char* path : {"limited", "other"}) EXPECT_EQ(count_bytes(*this, path), 0U);
}

TEST(XattrQuotaUpgradeTest, EarlierSemanticsCountNoXattrs) {
  TestVolume volume(0.05, 3);
  volume.create_file("file");
  EXPECT_OUTCOME(success, volume.run_mutation(operation::SetQuota{{}, 100}));
  EXPECT_OUTCOME(success, volume.run_mutation(make_update("file", 12'000)));
  EXPECT_EQ(count_bytes(volume, ""), 0U);
}

}  // namespace
}  // namespace quorumfs::fs
