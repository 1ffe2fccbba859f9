#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using namespace operation;
using FileInstallationTest = VolumeTest;

const InstallFile kInstall{.location = {.path = "directory/file"},
                           .mode = S_IFREG | 04555,
                           .uid = 7,
                           .gid = 8,
                           .modify_time = WallTime(5s),
                           .replaces = true};

TEST_F(FileInstallationTest, SetsContentsOwnerModeAndTimes) {
  create_directory("directory");
  const Attributes file = *run_mutation(kInstall, "data")->attributes;
  EXPECT_EQ(file, get_attributes("directory/file"));
  EXPECT_EQ(std::tuple(file.mode, file.uid, file.gid, file.modify_time),
            std::tuple(kInstall.mode, 7U, 8U, WallTime(5s)));
  EXPECT_EQ(read_file(kInstall.location), "data");
}

TEST_F(FileInstallationTest, RefusedOwnerRemovesTheSetIdBits) {
  create_directory("directory", 0777);
  TestClient user = open_client({.uid = 1000, .gid = 1000});
  const Attributes file = *run_mutation(user, kInstall, "data")->attributes;
  EXPECT_EQ(std::tuple(file.mode, file.uid), std::tuple(uint32_t{S_IFREG | 0555}, 1000U));
}

TEST_F(FileInstallationTest, FailureKeepsTheOldFile) {
  ASSERT_TRUE(run_mutation(SetQuota{{create_directory("directory")}, 4}));
  create_file("directory/file", "old");
  EXPECT_OUTCOME(quota_exceeded, run_mutation(kInstall, "large"));
  InstallFile clone = kInstall;
  clone.clone_source = create_file("source", "new");
  clone.clone_size = 4;
  EXPECT_OUTCOME(file_too_large, run_mutation(clone));
  EXPECT_EQ(read_file(kInstall.location), "old");
  clone.clone_size = 3;
  EXPECT_OUTCOME(success, run_mutation(clone));
  EXPECT_EQ(read_file(kInstall.location), "new");
}

TEST_F(FileInstallationTest, CloneNeedsReadAccess) {
  create_directory("directory", 0777);
  TestClient user = open_client({.uid = 1000, .gid = 1000});
  InstallFile clone = kInstall;
  clone.clone_source = create_file("secret", "secret", 0600);
  clone.clone_size = 6;
  EXPECT_OUTCOME(access_denied, run_mutation(user, clone));
}

}  // namespace
}  // namespace quorumfs::fs
