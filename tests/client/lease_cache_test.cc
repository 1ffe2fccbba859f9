// Responses that arrive in another order than their transactions, and leases beside watches.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "client/leases/pending_change.h"

namespace quorumfs::client {
namespace {

constexpr InodeId kDirectory{2};
constexpr Attributes kFile{.inode = InodeId{3}, .mode = S_IFREG | 0644, .link_count = 1};

class LeaseCacheTest : public testing::Test {
 public:
  // Calls `run_overlapping` while `change` is in flight.
  void run_change(
      Operation change, const MutationResult& result = {.attributes = kFile},
      const std::function<void()>& run_overlapping = [] {}) {
    const MutateRequest request{.id = {.sequence = 1, .sequence_floor = 1},
                                .operation = std::move(change)};
    PendingChange pending(cache, request);
    run_overlapping();
    pending.record_result(result);
  }

  void create_directory(const std::function<void()>& run_overlapping = [] {}) {
    run_change(operation::Create{{.path = "directory"}},
               {.attributes = Attributes{kDirectory, S_IFDIR | 0755},
                .was_created = true,
                .lease_scope = LeaseScope::files},
               run_overlapping);
  }

  bool is_known(std::string_view name) { return cache.lookup({}, kDirectory, name, 0).has_value(); }

  InodeCache inodes{kMiB, [](InodeId) {}};
  LeaseCache cache{inodes};
  const Location location{kDirectory, "file"};
};

TEST_F(LeaseCacheTest, TheResultsOfOverlappingChangesAreNotStored) {
  create_directory();
  const Operation changes[] = {operation::Write{{kFile.inode}}, operation::Write{location}};
  for (const Operation& outer : changes) {
    for (const Operation& inner : changes) {
      run_change(operation::Create{location});
      EXPECT_TRUE(is_known("file"));
      run_change(outer, {.attributes = kFile}, [&] { run_change(inner); });
      EXPECT_FALSE(is_known("file"));
    }
  }
  run_change(operation::Unlink{location}, {.attributes = kFile},
             [&] { run_change(operation::Create{location}); });
  EXPECT_FALSE(is_known("file"));
}

TEST_F(LeaseCacheTest, OnlyTheLeastRecentlyUsedLeasesBeyondTheLimitAreReleased) {
  create_directory();
  EXPECT_TRUE(cache.age_leases(/*max_age=*/30, /*max_count=*/0).empty());
  run_change(
      operation::AcquireLease{{.base = kRootInode}},
      {.attributes = Attributes{kRootInode, S_IFDIR | 0755}, .lease_scope = LeaseScope::binding});
  EXPECT_TRUE(cache.age_leases(/*max_age=*/30, /*max_count=*/2).empty());
  EXPECT_EQ(cache.age_leases(/*max_age=*/30, /*max_count=*/1), std::vector{kDirectory});
}

TEST_F(LeaseCacheTest, ALateAnswerDoesNotRestoreARemovedName) {
  create_directory();
  const uint64_t version = cache.get_version();
  run_change(operation::Unlink{location});
  cache.record_file(location, kFile, version, 0);
  EXPECT_FALSE(cache.find_file({}, kFile.inode, 0, 0));
  cache.record_page({.directory = kDirectory,
                     .entries = {{.name = "file", .inode = kFile.inode, .attributes = kFile}}},
                    version, 0);
  EXPECT_FALSE(is_known("file"));
}

TEST_F(LeaseCacheTest, ANewDirectoryThatWasUsedBeforeItsGrantIsNotEmpty) {
  create_directory([&] { run_change(operation::Create{location}); });
  EXPECT_FALSE(is_known("file"));
}

TEST_F(LeaseCacheTest, AGrantAfterTheEndOfTheSessionIsIgnored) {
  create_directory();
  create_directory([&] { cache.close(); });
  EXPECT_FALSE(is_known("file"));
  EXPECT_FALSE(inodes.has_leased_directory(kDirectory));
  EXPECT_EQ(inodes.get_size(), 0);
}

TEST_F(LeaseCacheTest, LeasedNamesOutlastTheWatchedVersions) {
  create_directory();
  run_change(operation::Create{location});
  inodes.add_watched_version({kDirectory, S_IFDIR | 0755});
  inodes.add_watched_version(kFile);
  inodes.remove_watched_version(kDirectory);
  inodes.remove_watched_version(kFile.inode);
  EXPECT_TRUE(is_known("file"));
  EXPECT_TRUE(is_known("absent"));
  EXPECT_EQ(inodes.find_attributes(kFile.inode, Validator::watch), nullptr);
}

}  // namespace
}  // namespace quorumfs::client
