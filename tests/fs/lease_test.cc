// Which changes conflict with the lease of each scope, and when a lease is granted again.
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::Create;
using operation::Rename;
using operation::SetAttributes;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class LeaseTest : public VolumeTest {
 protected:
  LeaseScope acquire_lease(TestClient& client, InodeId directory, LeaseScope scope) {
    return run_mutation(client, operation::AcquireLease{{directory}, scope}).value().lease_scope;
  }

  void release_lease(TestClient& client, InodeId directory) {
    EXPECT_OUTCOME(success, run_mutation(client, operation::ReleaseLeases{{directory}}));
  }

  // Makes `root` recall the lease of `holder` on `top`, and then make its change.
  void recall_by_change(const std::string& name) {
    EXPECT_OUTCOME(retry, run_mutation(Create{{inner, name}, S_IFREG}));
    release_lease(holder, top);
    EXPECT_OUTCOME(success, run_mutation(Create{{inner, name}, S_IFREG}));
  }

  TestClient holder = open_client();
  const InodeId outer = create_directory("outer");
  const InodeId top = create_directory("outer/top");
  const InodeId inner = create_directory("outer/top/inner");
  const InodeId other = create_directory("other");
  const InodeId top_file = create_file("outer/top/file");
  const InodeId inner_file = create_file("outer/top/inner/file");
  const InodeId other_file = create_file("other/file");
};

// The parameter is whether the volume has a quota, which changes how the ancestors are read.
class LeaseScopeTest : public LeaseTest, public testing::WithParamInterface<bool> {};

TEST_P(LeaseScopeTest, EachChangeConflictsFromOneScopeOn) {
  if (GetParam()) EXPECT_OUTCOME(success, run_mutation(operation::SetQuota{{outer}, kGiB}));
  const InodeId linked_file = create_file("outer/top/inner/linked");
  EXPECT_OUTCOME(success, run_mutation(operation::Link{{linked_file}, {other, "linked"}}));
  create_directory("outer/top/inner/empty");
  constexpr auto kNoScope = static_cast<LeaseScope>(UINT8_MAX);
  const std::pair<Operation, LeaseScope> changes[] = {
      {SetAttributes{{top}, 0700}, LeaseScope::binding},
      {Rename{{outer, "top"}, {outer, "renamed"}}, LeaseScope::binding},
      {SetAttributes{.location = {top}, .modify_time = WallTime()}, LeaseScope::directory},
      {operation::SetXattr{{top}, "user.name"}, LeaseScope::directory},
      {Create{{top, "new"}, S_IFREG}, LeaseScope::directory},
      {operation::Unlink{{top, "new"}}, LeaseScope::directory},
      {operation::Allocate{.location = {top_file}, .size = 1}, LeaseScope::files},
      {operation::Link{{top_file}, {other, "link"}}, LeaseScope::files},
      {SetAttributes{{inner}, 0700}, LeaseScope::subtree},
      {SetAttributes{{inner_file}, 0600}, LeaseScope::subtree},
      {Rename{{other, "file"}, {inner, "moved"}}, LeaseScope::subtree},
      {Rename{{inner, "moved"}, {other, "file"}}, LeaseScope::subtree},
      {operation::RemoveDirectory{{inner, "empty"}}, LeaseScope::subtree},
      {SetAttributes{{linked_file}, 0600}, kNoScope},
      {SetAttributes{{outer}, 0700}, kNoScope},
      {Create{{outer, "sibling"}, S_IFDIR}, kNoScope},
      {Rename{locate_path("outer"), {other, "outer"}}, kNoScope}};
  for (const auto& [change, first_scope] : changes) {
    SCOPED_TRACE(encode_to_string(change));
    LeaseScope widest_free_scope = LeaseScope::none;
    for (const LeaseScope scope : kDirectoryLeaseScopes) {
      timestamp += 1h;
      ASSERT_EQ(acquire_lease(holder, top, scope), scope);
      if (scope >= first_scope) EXPECT_OUTCOME(retry, run_mutation(change));
      if (scope < first_scope) widest_free_scope = scope;
      release_lease(holder, top);
    }
    timestamp += 1h;
    ASSERT_EQ(acquire_lease(holder, top, widest_free_scope), widest_free_scope);
    EXPECT_OUTCOME(success, run_mutation(change));
    release_lease(holder, top);
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutQuota, LeaseScopeTest, testing::Bool());

TEST_F(LeaseTest, ABlockedChangeLeavesNoTraceAndAFailedOneRecallsNothing) {
  acquire_lease(holder, top, LeaseScope::subtree);
  EXPECT_THAT(
      apply_commands({root.make_mutation(operation::RemoveXattr{{inner_file}, "user.name"})})
          .recalled_sessions,
      IsEmpty());
  const AppliedEntry entry = apply_commands({root.make_mutation(Create{{inner, "new"}, S_IFDIR})});
  EXPECT_THAT(entry.recalled_sessions, ElementsAre(holder.session));
  EXPECT_THAT(select_changes(entry.changes.change_set, KeySpace::inode), IsEmpty());
}

TEST_F(LeaseTest, AChangeChecksItsCurrentAncestors) {
  acquire_lease(holder, top, LeaseScope::subtree);
  const AppliedEntry entry =
      apply_commands({root.make_mutation(SetAttributes{{other_file}, 0600}),
                      holder.make_mutation(Rename{locate_path("other"), {top, "other"}}),
                      holder.make_mutation(Rename{{top, "inner"}, {outer, "inner"}}),
                      root.make_mutation(SetAttributes{{inner_file}, 0600}),
                      root.make_mutation(SetAttributes{{other_file}, 0640})});
  for (size_t index = 0; index < 4; ++index) EXPECT_OUTCOME(success, entry.results[index].result);
  EXPECT_OUTCOME(retry, entry.results[4].result);
}

TEST_F(LeaseTest, ASubtreeEndsAtItsDepthAndExcludesTheRoot) {
  EXPECT_EQ(acquire_lease(holder, kRootInode, LeaseScope::subtree), LeaseScope::files);
  std::vector<InodeId> chain{other};
  while (chain.size() < kMaxSubtreeDepth + 2) {
    chain.push_back(run_mutation(Create{{chain.back(), "d"}, S_IFDIR})->attributes->inode);
  }
  acquire_lease(holder, other, LeaseScope::subtree);
  EXPECT_OUTCOME(success, run_mutation(Create{{chain[kMaxSubtreeDepth + 1], "file"}, S_IFREG}));
  EXPECT_OUTCOME(retry, run_mutation(Create{{chain[kMaxSubtreeDepth], "file"}, S_IFREG}));
}

TEST_F(LeaseTest, TheHolderLearnsTheDirectoriesThatItChanges) {
  const auto grant = run_mutation(holder, operation::AcquireLease{{top}, LeaseScope::subtree});
  EXPECT_EQ(grant->binding_entry.value().base, outer);
  EXPECT_EQ(grant->binding_entry.value().path, "top");
  const auto move = run_mutation(holder, Rename{{inner, "file"}, {other, "moved"}});
  EXPECT_THAT(move.value().leased_directories, ElementsAre(get_attributes("outer/top/inner")));
  EXPECT_THAT(run_mutation(holder, SetAttributes{{top}, 0700}).value().leased_directories,
              ElementsAre(Field(&Attributes::mode, S_IFDIR | 0700)));
}

TEST_F(LeaseTest, ARecallSuspendsTheGrantsThatTheChangeWouldRecallAgain) {
  acquire_lease(holder, top, LeaseScope::subtree);
  recall_by_change("new");
  EXPECT_EQ(acquire_lease(holder, inner, LeaseScope::subtree), LeaseScope::renamed_files);
  EXPECT_EQ(acquire_lease(holder, top, LeaseScope::subtree), LeaseScope::files);
  EXPECT_EQ(acquire_lease(holder, outer, LeaseScope::subtree), LeaseScope::files);
  EXPECT_EQ(acquire_lease(holder, other, LeaseScope::subtree), LeaseScope::subtree);
}

TEST_F(LeaseTest, OnlyASoleWriterMayLeaseWhatItHasRecalled) {
  acquire_lease(holder, top, LeaseScope::subtree);
  recall_by_change("new");
  EXPECT_EQ(acquire_lease(root, inner, LeaseScope::subtree), LeaseScope::subtree);
  EXPECT_OUTCOME(retry, run_mutation(holder, Create{{inner, "second"}, S_IFREG}));
  release_lease(root, inner);
  EXPECT_EQ(acquire_lease(root, inner, LeaseScope::subtree), LeaseScope::renamed_files);
  EXPECT_EQ(acquire_lease(holder, inner, LeaseScope::subtree), LeaseScope::renamed_files);
}

TEST_F(LeaseTest, AContendedDirectoryIsRecalledEverMoreRarely) {
  size_t recall_count = 0;
  for (int second = 0; second < 600; ++second, timestamp += 1s) {
    if (acquire_lease(holder, top, LeaseScope::subtree) == LeaseScope::subtree) {
      recall_by_change(std::to_string(++recall_count));
    }
  }
  EXPECT_EQ(recall_count, 9U);
  timestamp += 10min;
  acquire_lease(holder, top, LeaseScope::subtree);
  recall_by_change("last");
  timestamp += 3s;
  EXPECT_EQ(acquire_lease(holder, top, LeaseScope::subtree), LeaseScope::subtree);
}

TEST_F(LeaseTest, ARemovedDirectoryLeavesNoLeaseRecord) {
  const InodeId empty = create_directory("empty");
  acquire_lease(holder, empty, LeaseScope::subtree);
  acquire_lease(root, empty, LeaseScope::files);
  const operation::RemoveDirectory removal{locate_path("empty")};
  EXPECT_OUTCOME(retry, run_mutation(removal));
  apply_commands({ExpireLeases{holder.session, 0}});
  EXPECT_OUTCOME(success, run_mutation(removal));
  finish_follow_ups();
  EXPECT_EQ(count_records(KeySpace::lease), 1U);  // The suspensions of the root.
}

TEST(Version1LeaseTest, GrantsAtMostTheBindingForALaterScope) {
  TestVolume volume(0, /*semantics_version=*/1);
  TestClient holder = volume.open_client();
  const InodeId directory = volume.create_directory("directory");
  const auto acquire_lease = [&](LeaseScope scope) {
    return volume.run_mutation(holder, operation::AcquireLease{{directory}, scope})->lease_scope;
  };
  EXPECT_EQ(acquire_lease(LeaseScope::subtree), LeaseScope::binding);
  volume.create_file("directory/first");
  EXPECT_EQ(acquire_lease(LeaseScope::entries), LeaseScope::entries);
  EXPECT_OUTCOME(retry, volume.run_mutation(Create{{directory, "second"}, S_IFREG}));
  volume.apply_commands({RaiseSemanticsVersion{2}});
  EXPECT_OUTCOME(success, volume.run_mutation(holder, operation::ReleaseLeases{{directory}}));
  EXPECT_EQ(volume.count_records(KeySpace::lease), 0U);
}

}  // namespace
}  // namespace quorumfs::fs
