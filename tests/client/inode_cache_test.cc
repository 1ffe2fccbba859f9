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
    const LeasedDirectory* leased = cache.find_leased_directory(directory);
    return leased != nullptr && leased->is_complete() &&
           !leased->children.contains(std::string(name));
  }

  // Adds an empty directory with a lease of its own.
  void lease_directory(InodeId directory, LeaseScope scope = LeaseScope::files) {
    cache.add_leased_directory({.reach = to_reach(scope),
                                .own_reach = to_reach(scope),
                                .attributes = {directory},
                                .listing_offset = kEndOfDirectory},
                               nullptr);
  }

  void add_subdirectory(InodeId parent, InodeId directory) {
    const Location entry{parent, std::to_string(to_underlying(directory))};
    cache.add_leased_directory(
        {.reach = get_child_reach(cache.find_leased_directory(parent)->reach),
         .attributes = {directory}},
        &entry);
  }

  InodeCache cache{kCapacity, [](InodeId) {}};
};

TEST_F(InodeCacheTest, ADirectoryThatOverflowsNoLongerProvesAbsence) {
  lease_directory(kRootInode);
  for (int index = 0; index < 40'000; ++index) {
    cache.set_name_unknown({.path = std::to_string(index)});
  }
  EXPECT_TRUE(cache.find_leased_directory(kRootInode)->has_lost_names);
  EXPECT_FALSE(is_absent(kRootInode, "0"));
}

TEST_F(InodeCacheTest, WholeDirectoriesAreEvicted) {
  for (uint64_t directory = 1; directory <= 140; ++directory) {
    lease_directory(InodeId{directory});
    for (int index = 0; index < 1000; ++index) {
      cache.set_name_unknown({InodeId{directory}, std::to_string(index)});
    }
  }
  EXPECT_EQ(cache.find_leased_directory(InodeId{1}), nullptr);
  EXPECT_TRUE(is_absent(InodeId{140}, "absent"));
  EXPECT_LE(cache.get_size(), kCapacity);
}

TEST_F(InodeCacheTest, TheNameOfAnEvictedFileIsNotAbsent) {
  lease_directory(kRootInode);
  cache.set_leased_file({.path = "file"}, kFile);
  for (uint64_t inode = 10; inode < 10'000; ++inode) {
    cache.add_watched_version({.inode = InodeId{inode}});
    ASSERT_TRUE(is_absent(kRootInode, "absent"));
  }
  EXPECT_EQ(cache.find_covered_file(kFile.inode), nullptr);
  EXPECT_FALSE(is_absent(kRootInode, "file"));
}

TEST_F(InodeCacheTest, AWatchOrALeaseFindsOnlyTheVersionThatItWasGiven) {
  Attributes changed = kFile;
  changed.uid = 1000;
  lease_directory(kRootInode);
  cache.add_watched_version(kFile);
  EXPECT_EQ(cache.find_covered_file(kFile.inode), nullptr);
  cache.set_leased_file({.path = "file"}, changed);
  EXPECT_EQ(cache.find_watched_version(kFile.inode), nullptr);
  cache.add_watched_version(changed);
  EXPECT_NE(cache.find_covered_file(kFile.inode), nullptr);
  cache.add_watched_version(kFile);
  EXPECT_EQ(cache.find_covered_file(kFile.inode), nullptr);
}

TEST_F(InodeCacheTest, RemovedNamesAndDirectoriesFreeTheirMemory) {
  lease_directory(kRootInode);
  const uint64_t empty_size = cache.get_size();
  cache.set_leased_file({.path = "file"}, kFile);
  cache.set_name_absent({.path = "file"});
  EXPECT_EQ(cache.get_size(), empty_size);
  cache.set_leased_file({.path = "file"}, kFile);
  cache.end_own_lease(kRootInode);
  EXPECT_EQ(cache.get_size(), 0);
}

TEST_F(InodeCacheTest, TheEndOfASubtreeLeaseKeepsWhatOtherLeasesCover) {
  lease_directory(InodeId{10}, LeaseScope::subtree);
  for (uint64_t inode = 11; inode <= 13; ++inode)
    add_subdirectory(InodeId{inode - 1}, InodeId{inode});
  cache.find_leased_directory(InodeId{12})->own_reach = kFilesReach;
  cache.set_leased_file({InodeId{12}, "file"}, kFile);
  cache.watch_coverage(kFile.inode);

  cache.end_own_lease(InodeId{10});
  EXPECT_EQ(cache.find_leased_directory(InodeId{11}), nullptr);
  EXPECT_EQ(cache.find_leased_directory(InodeId{12})->reach, kFilesReach);
  EXPECT_EQ(cache.find_leased_directory(InodeId{13}), nullptr);
  EXPECT_TRUE(cache.take_uncovered_files().empty());
  cache.end_own_lease(InodeId{12});
  EXPECT_EQ(cache.take_uncovered_files(), std::vector{kFile.inode});
  EXPECT_EQ(cache.get_size(), 0);
}

TEST_F(InodeCacheTest, AnOuterLeaseReachesLessFarThanTheInnerOneThatEnds) {
  lease_directory(InodeId{10}, LeaseScope::subtree);
  lease_directory(InodeId{11}, LeaseScope::subtree);
  cache.link_leased_directory(InodeId{11}, {InodeId{10}, "inner"});
  constexpr uint64_t kDeepest = 11 + kMaxSubtreeDepth;
  for (uint64_t inode = 12; inode <= kDeepest; ++inode) {
    add_subdirectory(InodeId{inode - 1}, InodeId{inode});
  }
  cache.end_own_lease(InodeId{11});
  EXPECT_EQ(cache.find_leased_directory(InodeId{kDeepest - 1})->reach, kFilesReach);
  EXPECT_EQ(cache.find_leased_directory(InodeId{kDeepest}), nullptr);
}

}  // namespace
}  // namespace quorumfs::client
