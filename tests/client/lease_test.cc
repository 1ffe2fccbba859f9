#include <sys/stat.h>
#include <unistd.h>

#include "client/scripted_cluster.h"

namespace quorumfs::client {
namespace {

class LeaseTest : public ScriptedCluster {
 public:
  LeaseTest() { start_client(); }

  bool is_lookup_local(InodeId parent = kRootInode, const std::string& name = "directory",
                       uint32_t uid = 1000) {
    const size_t previous_count = query_count;
    std::ignore = run_task(client->lookup({uid, uid}, parent, name));
    return query_count == previous_count;
  }

  void acquire_leases() {
    for (int index = 0; index < 3; ++index) is_lookup_local();
    simulation.run_for(2ms);
  }

  void acquire_entries() {
    listed_names = {"file", "file-2"};
    for (int index = 0; index < 3; ++index) is_lookup_local(kRootInode, "file");
    simulation.run_for(2ms);
  }

  InodeId create_file(Location location, uint32_t type) {
    const auto result =
        run_task(client->mutate({}, operation::Create{std::move(location), type | 0755}));
    return result.value().attributes->inode;
  }

  Task<Result<MutationResult>> rename_directory(const std::string& path = "directory") {
    return client->mutate({}, operation::Rename{{.path = path}, {.path = "other"}});
  }

  std::optional<LeaseHold> hold_directory() {
    return client->hold_leased_entry(kRootInode, "directory", get_inode("directory"));
  }

  void recall_lease() {
    recalled_directories = {get_inode("directory")};
    ++txid;
    simulation.run_for(3ms);
    EXPECT_TRUE(recalled_directories.empty());
  }
};

TEST_F(LeaseTest, RepeatedLookupsStayLocalWhileInUse) {
  acquire_leases();
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(is_lookup_local());
    simulation.run_for(500ms);
  }
}

TEST_F(LeaseTest, AnIdleClientReleasesItsLeasesAndSendsOnlyHeartbeats) {
  acquire_leases();
  simulation.run_for(40s);
  EXPECT_EQ(list_operations<operation::ReleaseLeases>().at(0).inodes.size(), 2);
  const uint64_t frame_count = client_machine.get_network().get_sent_frame_count();
  simulation.run_for(30s);
  EXPECT_LE(client_machine.get_network().get_sent_frame_count() - frame_count, 22);
}

TEST_F(LeaseTest, ANodeDecidesIfThePermissionIsNotCertain) {
  permissions = 0700;
  acquire_leases();
  EXPECT_TRUE(is_lookup_local(kRootInode, "directory", 1000));
  EXPECT_FALSE(is_lookup_local(kRootInode, "directory", 1001));
  EXPECT_FALSE(is_lookup_local(kRootInode, "directory", 0));
}

TEST_F(LeaseTest, ALeaseGrantsAccessToADirectoryUntilItsRecall) {
  const auto is_check_local = [&](uint32_t access_mask) {
    const size_t previous_count = query_count;
    std::ignore = run_task(client->check_access({1001, 1001}, get_inode("directory"), access_mask));
    return query_count == previous_count;
  };
  acquire_leases();
  EXPECT_TRUE(is_check_local(R_OK));
  EXPECT_FALSE(is_check_local(W_OK));
  recall_lease();
  EXPECT_FALSE(is_check_local(R_OK));
}

TEST_F(LeaseTest, TheTermCountsFromTheSendTime) {
  acquire_leases();
  for (Node& node : nodes) node.delay = 1100ms;
  simulation.run_for(1500ms);  // A renewal has just been answered.
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, ANewEpochDropsAllLeases) {
  acquire_leases();
  ++lease_epoch;
  simulation.run_for(500ms);
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, ARecallReleasesTheLeaseAndDelaysTheNext) {
  acquire_leases();
  simulation.run_for(500ms);
  recall_lease();
  acquire_leases();
  EXPECT_FALSE(is_lookup_local());
  simulation.run_for(2s);
  acquire_leases();
  EXPECT_TRUE(is_lookup_local());
}

TEST_F(LeaseTest, AGrantThatArrivesAfterItsRecallIsIgnored) {
  grant_delay = 50ms;
  acquire_leases();
  recall_lease();
  simulation.run_for(100ms);
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, AnOwnRenameInvalidatesBeforeItReturns) {
  acquire_leases();
  nodes[0].delay = 3ms;
  const BackgroundCall call(rename_directory());
  simulation.run_for(1ms);
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, AnOwnRenameByALongerPathInvalidatesAll) {
  acquire_leases();
  ASSERT_TRUE(run_task(rename_directory("file")));
  EXPECT_TRUE(is_lookup_local());
  ASSERT_TRUE(run_task(rename_directory("./directory")));
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, AnOwnRenameByALongerPathInvalidatesBeforeItReturns) {
  acquire_leases();
  nodes[0].delay = 3ms;
  const BackgroundCall call(rename_directory("./directory"));
  simulation.run_for(1ms);
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, ALaggingReaderThatOpenedUnderALeaseNeedsNoQuorum) {
  options.preferred_node = "cache-1";
  options.is_writable = true;
  start_client();
  const InodeId inode = create_file({create_file({.path = "directory"}, S_IFDIR), "file"}, S_IFREG);
  const auto file = run_task(client->open_file({}, {inode}, R_OK)).value();
  for (size_t index = 0; index < 5; ++index) kill_node(index);
  simulation.run_for(20s);
  EXPECT_TRUE(run_task(client->read_file(*file, 0, 1)));
}

TEST_F(LeaseTest, AnOwnChmodInvalidates) {
  acquire_leases();
  ASSERT_TRUE(run_task(client->mutate({}, operation::SetAttributes{.mode = 0})));
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, AGrantThatOverlapsAnOwnRenameIsIgnored) {
  grant_delay = 50ms;
  acquire_leases();
  ASSERT_TRUE(run_task(rename_directory()));
  simulation.run_for(100ms);
  EXPECT_FALSE(is_lookup_local());
}

TEST_F(LeaseTest, AGrantIsIgnoredWhileACancelledRenameMayStillRun) {
  for (Node& node : nodes) node.delay = 1s;
  const BackgroundCall floor_holder(unlink_file());
  {
    const BackgroundCall cancelled(rename_directory());
    simulation.run_for(50ms);
  }
  for (Node& node : nodes) node.delay = 0s;
  acquire_leases();
  EXPECT_FALSE(is_lookup_local());
  simulation.run_for(1s);
  acquire_leases();
  EXPECT_TRUE(is_lookup_local());
}

TEST_F(LeaseTest, AbsentNamesInANewDirectoryNeedNoRoundTrip) {
  const InodeId directory = create_file({.path = "directory"}, S_IFDIR);
  EXPECT_TRUE(run_task(client->lookup({}, directory, "file")).has_error(ErrorCode::not_found));
  create_file({directory, "file"}, S_IFREG);
  EXPECT_TRUE(run_task(client->lookup({}, directory, "file")));
  EXPECT_TRUE(is_lookup_local(directory, "absent"));
  recall_lease();
  EXPECT_FALSE(is_lookup_local(directory, "absent"));
}

TEST_F(LeaseTest, FrequentRecallsSuspendRequestsForEntries) {
  size_t recall_count = 0;
  while (is_lookup_local(create_file({.path = "directory"}, S_IFDIR), "absent")) {
    recall_lease();
    ASSERT_LT(++recall_count, 40);
  }
  EXPECT_GT(recall_count, 30);
  simulation.run_for(1s);
  EXPECT_TRUE(is_lookup_local(create_file({.path = "directory-2"}, S_IFDIR), "absent"));
}

TEST_F(LeaseTest, OneListingAnswersLookupStatAndOpen) {
  acquire_entries();
  const size_t previous_count = query_count;
  EXPECT_TRUE(run_task(client->lookup({}, kRootInode, "file-2")));
  EXPECT_TRUE(run_task(client->lookup({}, kRootInode, "absent")).has_error(ErrorCode::not_found));
  EXPECT_TRUE(run_task(client->get_attributes({}, get_inode("file-2"))));
  const auto file = run_task(client->open_file({}, {get_inode("file-2")}, R_OK)).value();
  EXPECT_TRUE(run_task(client->read_file(*file, 0, 1)).value().empty());
  EXPECT_EQ(query_count, previous_count);

  std::ignore = run_task(client->open_file({1001, 1001}, {get_inode("file-2")}, W_OK));
  EXPECT_EQ(query_count, previous_count + 1);
}

TEST_F(LeaseTest, AFileWithTwoLinksIsNotCovered) {
  link_count = 2;
  acquire_entries();
  EXPECT_TRUE(is_lookup_local(kRootInode, "absent"));
  EXPECT_FALSE(is_lookup_local(kRootInode, "file"));
}

TEST_F(LeaseTest, OccasionalLookupsAndLaggingClientsLeaseNoEntries) {
  for (int index = 0; index < 10; ++index) {
    is_lookup_local(kRootInode, "file");
    simulation.run_for(100ms);
  }
  options.preferred_node = "cache-1";
  start_client();
  acquire_entries();
  EXPECT_TRUE(list_operations<operation::AcquireLease>().empty());
}

TEST_F(LeaseTest, AnOwnWriteSuspendsOnlyItsFile) {
  acquire_entries();
  nodes[0].delay = 3ms;
  const BackgroundCall call(client->mutate({}, operation::Write{{get_inode("file")}}));
  simulation.run_for(1ms);
  EXPECT_TRUE(is_lookup_local(kRootInode, "file-2"));
  EXPECT_FALSE(is_lookup_local(kRootInode, "file"));
}

TEST_F(LeaseTest, AHeldLeaseIsUnusedAfterItsRecallAndReleasedAfterTheHold) {
  acquire_leases();
  auto hold = hold_directory();
  ASSERT_TRUE(hold);
  recalled_directories = {get_inode("directory")};
  ++txid;
  simulation.run_for(30ms);
  EXPECT_FALSE(is_lookup_local());
  EXPECT_FALSE(hold_directory());
  EXPECT_FALSE(recalled_directories.empty());
  hold.reset();
  simulation.run_for(3ms);
  EXPECT_TRUE(recalled_directories.empty());
}

TEST_F(LeaseTest, AHoldIsValidOnlyWithinTheTermAndTheEpoch) {
  acquire_leases();
  const auto hold = hold_directory();
  const auto is_valid_for = [&](Duration duration) {
    return hold && hold->is_valid_until(client->get_runtime().get_time() + duration);
  };
  EXPECT_TRUE(is_valid_for(0s));
  EXPECT_FALSE(is_valid_for(kLeaseTerm));
  ++lease_epoch;
  simulation.run_for(500ms);
  EXPECT_FALSE(is_valid_for(0s));
}

}  // namespace
}  // namespace quorumfs::client
