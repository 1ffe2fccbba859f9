#include <sys/stat.h>
#include <unistd.h>

#include "client/scripted_cluster.h"

namespace quorumfs::client {
namespace {

constexpr int kBurstSize = 10;

class LeaseTest : public ScriptedCluster {
 public:
  LeaseTest() { start_client(); }

  bool is_lookup_local(InodeId parent = kRootInode, const std::string& name = "directory",
                       uint32_t uid = 1000) {
    const size_t previous_count = query_count;
    std::ignore = run_task(client->lookup({uid, uid}, parent, name));
    return query_count == previous_count;
  }

  // Looks `name` up in a burst, which makes the client request leases.
  void repeat_lookups(const std::string& name) {
    for (int index = 0; index < kBurstSize; ++index) is_lookup_local(kRootInode, name);
    simulation.run_for(2ms);
  }

  void acquire_leases() { repeat_lookups("directory"); }

  void acquire_entries() {
    listed_names = {"file", "file-2"};
    repeat_lookups("file");
  }

  // Returns whether the client comes to answer the lookup itself, if it keeps being asked.
  bool becomes_local_within(Duration timeout) {
    const MonotonicTime deadline = simulation.get_time() + timeout;
    while (!is_lookup_local() && simulation.get_time() < deadline) {
      acquire_leases();
      simulation.run_for(100ms);
    }
    return is_lookup_local();
  }

  InodeId create_file(Location location, uint32_t type) {
    const auto result =
        run_task(client->mutate({}, operation::Create{std::move(location), type | 0755}));
    return result.value().attributes->inode;
  }

  Task<Result<MutationResult>> rename_directory(const std::string& path = "directory") {
    return client->mutate({}, operation::Rename{{.path = path}, {.path = "other"}});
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

TEST_F(LeaseTest, AnIdleClientReleasesItsLeasesAndSendsNoMoreThanOneThatHadNone) {
  const auto count_idle_frames = [&] {
    const uint64_t frame_count = client_machine.get_network().get_sent_frame_count();
    simulation.run_for(10min);
    return client_machine.get_network().get_sent_frame_count() - frame_count;
  };
  const uint64_t frame_count_without_leases = count_idle_frames();
  EXPECT_LT(frame_count_without_leases, 10min / 1400ms);
  acquire_leases();
  simulation.run_for(10min);
  EXPECT_EQ(list_operations<operation::ReleaseLeases>().at(0).inodes.size(),
            list_operations<operation::AcquireLease>().size());
  EXPECT_LE(count_idle_frames(), frame_count_without_leases * 21 / 20);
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
  EXPECT_TRUE(becomes_local_within(300ms));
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

TEST_F(LeaseTest, AnOwnChmodTakesEffectAtOnce) {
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
  EXPECT_TRUE(becomes_local_within(1100ms));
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

TEST_F(LeaseTest, AClientWhoseLeasesKeepBeingRecalledDelaysFewWriters) {
  // Returns true if another client's change in a new directory has to recall a lease.
  const auto create_contended_directory = [&] {
    const InodeId directory = create_file({.path = "directory"}, S_IFDIR);
    simulation.run_for(1ms);  // An idle session first has to renew its term.
    const bool is_leased = is_lookup_local(directory, "absent");
    if (is_leased) recall_lease();
    return is_leased;
  };
  size_t recall_count = 0;
  for (int index = 0; index < 1000; ++index) recall_count += create_contended_directory() ? 1 : 0;
  EXPECT_LT(recall_count, 40);

  simulation.run_for(1min);
  for (int index = 0; index < 20; ++index) EXPECT_TRUE(create_contended_directory());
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

}  // namespace
}  // namespace quorumfs::client
