#include "client/view/watched_files.h"

#include "client/scripted_cluster.h"

namespace quorumfs::client {
namespace {

constexpr InodeId kFirstFile{100};
constexpr InodeId kSecondFile{101};
constexpr size_t kFirstCacheIndex = 5;

using Inodes = std::vector<InodeId>;

class WatchedFilesTest : public ScriptedCluster {
 public:
  WatchedFilesTest() {
    options.preferred_node = "cache-1";
    start_client();
    watch_file(kFirstFile);
  }

  void watch_file(InodeId inode) { client->get_watched_files().add_reference(inode, 1); }
  void change_file(InodeId inode) { change_txids[inode] = ++txid; }

  Inodes take_changes() {
    EXPECT_TRUE(run_task(client->check_watched_files()));
    WatchedFiles& files = client->get_watched_files();
    Inodes inodes(files.get_changed_inodes().begin(), files.get_changed_inodes().end());
    for (const InodeId inode : inodes) files.clear_change(inode);
    return inodes;
  }
};

TEST_F(WatchedFilesTest, FailedLookupReportsChangesWithoutAnotherQuery) {
  watch_file(kSecondFile);
  change_file(kSecondFile);
  EXPECT_TRUE(run_task(client->lookup({}, kRootInode, "absent")).has_error(ErrorCode::not_found));
  EXPECT_EQ(take_changes(), Inodes{kSecondFile});
  EXPECT_EQ(query_count, 1);
}

TEST_F(WatchedFilesTest, ConcurrentQueriesReportAChangeOnce) {
  change_file(kFirstFile);
  WatchedFiles& files = client->get_watched_files();
  const ChangeCheck delayed_check = files.make_checks().front();
  ASSERT_TRUE(run_task(stat_root()));
  EXPECT_EQ(take_changes(), Inodes{kFirstFile});
  files.record_response(delayed_check, {.txid = txid + 1, .changes = {{kFirstFile, txid}}});
  EXPECT_EQ(take_changes(), Inodes{});
}

TEST_F(WatchedFilesTest, FileThatIsAddedDuringAQueryIsCheckedSeparately) {
  change_file(kSecondFile);
  query_delay = 1ms;
  BackgroundCall call(stat_root());
  while (query_count == 0) simulation.run_for(10us);
  watch_file(kSecondFile);
  simulation.run_for(10ms);
  ASSERT_TRUE(call.get_result());
  EXPECT_EQ(take_changes(), Inodes{kSecondFile});
  EXPECT_EQ(query_count, 2);
}

TEST_F(WatchedFilesTest, ConcurrentChecksAfterAnOwnMutationShareOneQuery) {
  options.is_writable = true;
  start_client();
  watch_file(kFirstFile);
  change_file(kFirstFile);
  ASSERT_TRUE(run_task(unlink_file()));
  const BackgroundCall concurrent_check(client->check_watched_files());
  EXPECT_EQ(take_changes(), Inodes{kFirstFile});
  EXPECT_EQ(query_count, 1);
}

TEST_F(WatchedFilesTest, MasterReportsChangesAfterAFailover) {
  ASSERT_TRUE(run_task(stat_root()));
  kill_node(kFirstCacheIndex);
  kill_node(kFirstCacheIndex + 1);
  change_file(kFirstFile);
  ASSERT_TRUE(run_task(stat_root()));
  EXPECT_EQ(take_changes(), Inodes{kFirstFile});
}

TEST_F(WatchedFilesTest, FilesBeyondTheLimitAreCheckedInBatchesUntilThatSucceeds) {
  constexpr InodeId kLastFile{1000 + 2 * kMaxCheckedInodeCount};
  for (uint64_t number = 1000; InodeId{number} <= kLastFile; ++number) watch_file(InodeId{number});
  change_file(kFirstFile);
  change_file(kLastFile);
  ASSERT_TRUE(run_task(stat_root()));
  EXPECT_EQ(take_changes(), (Inodes{kFirstFile, kLastFile}));
  EXPECT_EQ(query_count, 1 + 3);

  change_file(kLastFile);
  ASSERT_TRUE(run_task(stat_root()));
  for (Node& node : nodes) node.refusal = ErrorCode::unavailable;
  EXPECT_TRUE(run_task(client->check_watched_files()).has_error(ErrorCode::timeout));
  for (Node& node : nodes) node.refusal.reset();
  EXPECT_EQ(take_changes(), Inodes{kLastFile});
}

TEST_F(WatchedFilesTest, FileIsWatchedUntilItsLastReferenceIsRemoved) {
  watch_file(kFirstFile);
  for (const Inodes& expected_inodes : {Inodes{kFirstFile}, Inodes{}}) {
    client->get_watched_files().remove_reference(kFirstFile);
    change_file(kFirstFile);
    ASSERT_TRUE(run_task(stat_root()));
    EXPECT_EQ(take_changes(), expected_inodes);
  }
}

}  // namespace
}  // namespace quorumfs::client
