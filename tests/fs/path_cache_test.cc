#include "fs/schema/entry_bucket.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::Create;
using operation::Rename;
using query::GetAttributes;

class PathCacheTest : public VolumeTest {
 protected:
  PathCacheTest() {
    create_file("outer/inner/file");
    EXPECT_TRUE(applier.get_path_cache().find_binding(tree.get_txid(), outer, "inner"));
  }

  Result<Attributes> look_up(const std::string& path, Txid snapshot = kNewestRoot) {
    return answer_query(GetAttributes{locate_path(path)}, {1000, 1000}, snapshot);
  }

  const InodeId outer = create_directory("outer");
  const InodeId inner = create_directory("outer/inner");
  const Rename rename{locate_path("outer/inner"), locate_path("moved")};
};

TEST_F(PathCacheTest, QueriesSeeTheCommittedPathsWhileATransactionIsPending) {
  consensus::LogEntry entry{{1, tree.get_txid() + 1}, timestamp};
  for (const Operation& operation :
       std::vector<Operation>{rename, Create{locate_path("moved/new"), S_IFREG}}) {
    entry.commands.push_back(encode_to_buffer(Command{0, root.make_mutation(operation)}));
  }
  const AppliedEntry applied = simulation.run_task(applier.apply_entry(entry)).value();
  EXPECT_OUTCOME(success, look_up("outer/inner/file"));
  EXPECT_OUTCOME(not_found, look_up("moved/file"));

  tree.apply_changes(applied.changes.change_set);
  EXPECT_OUTCOME(not_found, look_up("outer/inner/file"));
  EXPECT_OUTCOME(success, look_up("moved/new"));
  EXPECT_EQ(answer_query(GetAttributes{{inner, ".."}})->inode, kRootInode);
}

TEST(PathCacheVictimTest, KeepsMoreBindingsThanSlotsUntilTheyAreInvalidated) {
  constexpr uint64_t kDirectoryCount = 200'000;
  const auto make_binding = [](uint64_t index) {
    return Binding{.inode = InodeId{kDirectoryCount + index}, .parent = InodeId{index}};
  };
  PathCache cache;
  cache.limit_victim_size(kGiB);
  for (uint64_t index = 1; index < kDirectoryCount; ++index) {
    cache.add_binding(0, make_binding(index), "name");
  }
  for (uint64_t index = 1; index < kDirectoryCount; index += 2) {
    cache.invalidate_binding({InodeId{index}, hash_name("name") * kBucketSlotCount},
                             make_binding(index).inode);
    // A reader of the previous txid must not bring the binding back.
    cache.add_binding(0, make_binding(index), "name");
  }
  cache.advance_txid();
  for (uint64_t index = 1; index < kDirectoryCount; ++index) {
    const std::optional<Binding> binding = cache.find_binding(1, InodeId{index}, "name");
    ASSERT_EQ(binding.has_value(), index % 2 == 0) << "index=" << index;
    if (binding) ASSERT_EQ(binding->inode, make_binding(index).inode);
    ASSERT_FALSE(cache.find_binding(1, InodeId{index}, "other"));
  }
  cache.reset_txid(2);
  for (uint64_t index = 1; index < kDirectoryCount; ++index) {
    ASSERT_FALSE(cache.find_binding(2, InodeId{index}, "name"));
  }
}

TEST_F(PathCacheTest, SnapshotAndLiveTreeKeepTheirOwnPaths) {
  const Txid snapshot = run_mutation(operation::CreateSnapshot{"before"})->txid;
  EXPECT_OUTCOME(success, run_mutation(rename));
  for (int round = 0; round < 2; ++round) {
    EXPECT_OUTCOME(success, look_up("outer/inner/file", snapshot));
    EXPECT_OUTCOME(not_found, look_up("outer/inner/file"));
    EXPECT_OUTCOME(success, look_up("moved/file"));
    EXPECT_OUTCOME(not_found, look_up("moved/file", snapshot));
  }
}

TEST_F(PathCacheTest, ModeChangeOfAnyAncestorTakesEffect) {
  for (const InodeId directory : {kRootInode, outer, inner}) {
    EXPECT_OUTCOME(success, look_up("outer/inner/file"));
    EXPECT_OUTCOME(success,
                   run_mutation(operation::SetAttributes{.location = {directory}, .mode = 0700}));
    EXPECT_OUTCOME(access_denied, look_up("outer/inner/file"));
    EXPECT_OUTCOME(success,
                   run_mutation(operation::SetAttributes{.location = {directory}, .mode = 0755}));
  }
}

TEST_F(PathCacheTest, ReclaimedDirectoryIsStale) {
  const GetAttributes query{{create_directory("removed"), "name"}};
  EXPECT_OUTCOME(success, run_mutation(operation::RemoveDirectory{locate_path("removed")}));
  EXPECT_OUTCOME(not_found, answer_query(query));
  finish_follow_ups();
  EXPECT_OUTCOME(stale_inode, answer_query(query));
}

}  // namespace
}  // namespace quorumfs::fs
