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

  bool is_known(std::string_view name) {
    return cache.lookup(reader, kDirectory, name).has_value();
  }

  InodeCache inodes{kMiB, [](InodeId) {}};
  LeaseCache cache{inodes};
  const Caller caller;
  const LeaseCache::Reader reader{caller};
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
  cache.record_attributes(location, &kFile, {version});
  EXPECT_FALSE(cache.find_file(reader, kFile.inode, 0));
  const EntryRange entries{0, kEndOfDirectory, {{.name = "file", .inode = kFile.inode}}};
  const FetchedInode page[] = {{.attributes = {kDirectory, S_IFDIR | 0755}, .entries = entries},
                               {kFile}};
  cache.record_inodes(page, {version});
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
  EXPECT_EQ(inodes.find_leased_directory(kDirectory), nullptr);
  EXPECT_EQ(inodes.get_size(), 0);
}

TEST_F(LeaseCacheTest, ADirectoryKeepsTheAttributesOfItsLastChangeInAnyOrder) {
  create_directory();
  const auto make_result = [](Txid txid, Duration time) {
    const Attributes directory{
        .inode = kDirectory, .mode = S_IFDIR | 0755, .change_time = WallTime(time)};
    return MutationResult{
        .txid = txid, .attributes = kFile, .was_created = true, .leased_directories = {directory}};
  };
  run_change(operation::Create{{kDirectory, "first"}}, make_result(5, 1s), [&] {
    run_change(operation::Create{{kDirectory, "second"}}, make_result(5, 2s));
    EXPECT_FALSE(cache.find_file(reader, kDirectory, 0));
    EXPECT_TRUE(cache.find_permissions(reader, kDirectory, 0));
  });
  EXPECT_EQ(cache.find_file(reader, kDirectory, 0).value().change_time, WallTime(2s));
  run_change(operation::Create{location}, make_result(6, 0s));  // The clock has jumped backward.
  EXPECT_EQ(cache.find_file(reader, kDirectory, 0).value().change_time, WallTime(0s));
}

TEST_F(LeaseCacheTest, AnAnswerFromBeforeAWiderGrantIsNotStored) {
  const auto acquire_lease = [&](Txid txid, LeaseScope scope) {
    run_change(operation::AcquireLease{{kDirectory}},
               {.txid = txid,
                .attributes = Attributes{kDirectory, S_IFDIR | 0755},
                .lease_scope = scope,
                .binding_entry = Location{.path = "directory"}});
  };
  acquire_lease(1, LeaseScope::directory);
  const uint64_t version = cache.get_version();
  acquire_lease(3, LeaseScope::files);
  cache.record_attributes(location, &kFile, {version, 2});
  EXPECT_FALSE(is_known("file"));
  cache.record_attributes(location, &kFile, {version, 3});
  EXPECT_TRUE(is_known("file"));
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
  EXPECT_EQ(inodes.find_watched_version(kFile.inode), nullptr);
}

}  // namespace
}  // namespace quorumfs::client
