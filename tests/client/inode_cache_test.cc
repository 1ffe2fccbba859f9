// The limits of the cache, and the facts that a watch and a lease share in it.
#include "client/view/inode_cache.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace quorumfs::client {
namespace {

constexpr uint64_t kCapacity = kMiB;
constexpr Attributes kFile{.inode = InodeId{3}, .mode = S_IFREG | 0644, .link_count = 1};

class InodeCacheTest : public testing::Test {
 protected:
  bool is_absent(InodeId directory, std::string_view name) {
    return cache.find_leased_name(directory, name) == InodeId{};
  }

  InodeCache cache{kCapacity, [](InodeId) {}};
};

TEST_F(InodeCacheTest, ADirectoryThatOverflowsNoLongerProvesAbsence) {
  cache.add_leased_directory(kRootInode, /*is_complete=*/true);
  for (int index = 0; index < 40'000; ++index) {
    cache.set_name_unknown({.path = std::to_string(index)});
  }
  cache.advance_listing(kRootInode, std::nullopt);
  EXPECT_FALSE(is_absent(kRootInode, "0"));
}

TEST_F(InodeCacheTest, WholeDirectoriesAreEvicted) {
  for (uint64_t directory = 1; directory <= 140; ++directory) {
    cache.add_leased_directory(InodeId{directory}, /*is_complete=*/true);
    for (int index = 0; index < 1000; ++index) {
      cache.set_name_unknown({InodeId{directory}, std::to_string(index)});
    }
  }
  EXPECT_FALSE(cache.has_leased_directory(InodeId{1}));
  EXPECT_TRUE(is_absent(InodeId{140}, "absent"));
  EXPECT_LE(cache.get_size(), kCapacity);
}

TEST_F(InodeCacheTest, TheNameOfAnEvictedFileIsNotAbsent) {
  cache.add_leased_directory(kRootInode, /*is_complete=*/true);
  cache.set_leased_file({.path = "file"}, kFile);
  for (uint64_t inode = 10; inode < 10'000; ++inode) {
    cache.add_watched_version({.inode = InodeId{inode}});
    ASSERT_TRUE(is_absent(kRootInode, "absent"));
  }
  EXPECT_EQ(cache.find_attributes(kFile.inode, Validator::lease), nullptr);
  EXPECT_FALSE(is_absent(kRootInode, "file"));
}

TEST_F(InodeCacheTest, AValidatorFindsOnlyTheVersionThatItWasGiven) {
  Attributes changed = kFile;
  changed.uid = 1000;
  cache.add_leased_directory(kRootInode, /*is_complete=*/true);
  cache.add_watched_version(kFile);
  EXPECT_EQ(cache.find_attributes(kFile.inode, Validator::lease), nullptr);
  cache.set_leased_file({.path = "file"}, changed);
  EXPECT_EQ(cache.find_attributes(kFile.inode, Validator::watch), nullptr);
  cache.add_watched_version(changed);
  EXPECT_NE(cache.find_attributes(kFile.inode, Validator::lease), nullptr);
  cache.add_watched_version(kFile);
  EXPECT_EQ(cache.find_attributes(kFile.inode, Validator::lease), nullptr);
}

TEST_F(InodeCacheTest, RemovedNamesAndDirectoriesFreeTheirMemory) {
  cache.add_leased_directory(kRootInode, /*is_complete=*/true);
  const uint64_t empty_size = cache.get_size();
  cache.set_leased_file({.path = "file"}, kFile);
  cache.set_name_absent({.path = "file"});
  EXPECT_EQ(cache.get_size(), empty_size);
  cache.set_leased_file({.path = "file"}, kFile);
  cache.remove_leased_directory(kRootInode);
  EXPECT_EQ(cache.get_size(), 0);
}

}  // namespace
}  // namespace quorumfs::client
