// Strict clients that answer from their windows and their own claims.
#include "client/view/view.h"
#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxWriterDelay = 300ms;

// The parameter is the reader's node.
class StrictWindowTest : public ClientFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    directory = create_file({.path = "tree"}, {}, S_IFDIR | 0755);
    file = create_file({directory, "file"}, "old");
    start_reader({.preferred_node = GetParam(), .is_strict = true});
    read_tree_for(500ms);
  }

  Result<Attributes> look_up(InodeId parent, std::string name) {
    return run_task(reader->lookup({}, parent, std::move(name)));
  }

  Attributes get_attributes(InodeId inode) {
    return run_task(reader->get_attributes({}, inode)).value();
  }

  size_t count_entries(InodeId inode) {
    client::ListingView view;
    return run_task(reader->read_directory({}, {.location = {inode}}, view)).value().entries.size();
  }

  void read_tree_for(Duration duration) {
    for (const MonotonicTime end = simulation.get_time() + duration; simulation.get_time() < end;) {
      ASSERT_EQ(look_up(kRootInode, "tree").value().inode, directory);
      ASSERT_TRUE(look_up(directory, "absent").has_error(ErrorCode::not_found));
      ASSERT_EQ(look_up(directory, "file").value(), get_attributes(file));
      ASSERT_GT(count_entries(directory), 0);
      ASSERT_TRUE(read_text(*open_file(file)).starts_with("old"));
      simulation.run_for(10ms);
    }
  }

  Attributes mutate_own(Operation operation, std::string_view data = {}) {
    return *run_task(reader->mutate({}, std::move(operation), Buffer::copy_from(data)))
                .value()
                .attributes;
  }

  // Returns how long it took.
  Duration expect_safe_append() {
    const MonotonicTime start_time = simulation.get_time();
    const uint64_t size =
        mutate(operation::Write{.location = {file}, .appends = true}, "x").attributes->size;
    EXPECT_TRUE(!cache->may_answer() || cache->get_version(file).attributes.size == size);
    return simulation.get_time() - start_time;
  }

  void block_links_to_reader() {
    for (const SimulatedNode* node : cluster.get_nodes()) {
      simulation.block_link(node->get_machine(), reader_machine);
    }
  }

  bool is_cached(InodeId inode) {
    return reader->find_cached_attributes({}, {inode}, F_OK, 0).has_value();
  }

  double count_lease_requests() const {
    return sum_metric("mutations_acquire_lease_total") +
           sum_metric("mutations_restore_leases_total") +
           sum_metric("messages_wait_for_recalls_total");
  }

  InodeId directory{};
  InodeId file{};
};

TEST_P(StrictWindowTest, StableEntriesNeedNoQueryAndNoLease) {
  mutate(operation::Link{{file}, {directory, "link"}});
  read_tree_for(3s);
  const double query_count = sum_metric("queries_total");
  const double lease_count = count_lease_requests();
  simulation.run_for(20s);
  const double idle_lease_count = count_lease_requests();
  read_tree_for(3s);
  EXPECT_EQ(sum_metric("queries_total"), query_count);
  EXPECT_EQ(count_lease_requests(), idle_lease_count);
  EXPECT_GT(lease_count, 0) << "the file needed a lease while it was claimed";
}

TEST_P(StrictWindowTest, AnIdleOpenFileCostsOnlyTheHeartbeats) {
  const auto handle = open_file(file);
  const double mutation_count = sum_metric("mutations_total");
  EXPECT_FALSE(simulation.run_until([&] { return !cache->may_answer(); }, 60s));
  // The writer has a session too.
  EXPECT_LE(sum_metric("mutations_total") - mutation_count, 2 * 0.4 * 60);
  EXPECT_EQ(count_lease_requests(), 0);
}

TEST_P(StrictWindowTest, AClaimedOpenFileIsLeasedBeforeItChanges) {
  const auto handle = open_file(file);
  EXPECT_LT(expect_safe_append(), 100ms);
  EXPECT_TRUE(cache->may_answer());
  EXPECT_EQ(read_text(*handle), "oldx");
}

TEST_P(StrictWindowTest, AnOpenFileThatCannotBeLeasedHoldsBackTheAcknowledgement) {
  const auto handle = open_file(file);
  for (const SimulatedNode* master : cluster.get_masters()) {
    simulation.block_link(reader_machine, master->get_machine());
  }
  EXPECT_LT(expect_safe_append(), kMaxWriterDelay);
  simulation.unblock_all_links();
  ASSERT_TRUE(simulation.run_until([&] { return cache->may_answer(); }, 10s));
  EXPECT_EQ(cache->get_version(file).attributes.size, 4);
}

TEST_P(StrictWindowTest, APausedReaderDelaysAWriterForOneWindow) {
  const auto handle = open_file(file);
  reader_machine.set_paused(true);
  EXPECT_LT(expect_safe_append(), kMaxWriterDelay);
  EXPECT_FALSE(is_cached(file));
  simulation.run_for(70s);  // The claim is gone, and only the version tells of the change.
  reader_machine.set_paused(false);
  ASSERT_TRUE(simulation.run_until([&] { return cache->may_answer(); }, 10s));
  EXPECT_EQ(cache->get_version(file).attributes.size, 4);
}

TEST_P(StrictWindowTest, AnOpenFileThatLeftTheCacheIsRestoredAfterAChange) {
  const auto handle = open_file(file);
  reader->get_view().get_cache().remove_watched_version(file);
  reader_machine.set_paused(true);
  expect_safe_append();
  reader_machine.set_paused(false);
  ASSERT_TRUE(simulation.run_until([&] { return cache->may_answer(); }, 10s));
  EXPECT_EQ(cache->get_version(file).attributes.size, 4);
}

TEST_P(StrictWindowTest, AnOpenFileSurvivesTheLossOfItsNodeWithoutALease) {
  const auto handle = open_file(file);
  get_node(GetParam()).get_machine().lose_power();
  simulation.run_for(3s);
  EXPECT_TRUE(cache->may_answer());
  EXPECT_EQ(count_lease_requests(), 0);
  expect_safe_append();
}

TEST_P(StrictWindowTest, TheWindowsMoveAwayFromANodeWithoutBarriers) {
  const SimulatedNode& victim = get_node(GetParam());
  for (const SimulatedNode* node : cluster.get_nodes()) {
    if (node != &victim) simulation.block_link(node->get_machine(), victim.get_machine());
  }
  simulation.run_for(400ms);
  const MonotonicTime start_time = simulation.get_time();
  const auto handle = open_file(file);
  EXPECT_LT(simulation.get_time() - start_time, kMaxWriterDelay);
  EXPECT_EQ(count_lease_requests(), 0);
}

TEST_P(StrictWindowTest, APublishNeedsNeitherAQueryNorTheFeed) {
  const InodeId root = mutate_own(operation::Create{{directory, "build"}, S_IFDIR | 0755}).inode;
  const double query_count = sum_metric("queries_total");
  InodeId parent = root;
  for (int index = 0; index < 300; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_TRUE(
        reader->find_cached_entry({}, parent, name).value().has_error(ErrorCode::not_found));
    const bool is_directory = index % 50 == 0;
    const uint32_t type = is_directory ? S_IFDIR : S_IFREG;
    Attributes created = mutate_own(operation::Create{{parent, name}, type | 0755});
    if (!is_directory) created = mutate_own(operation::Write{.location = {created.inode}}, name);
    ASSERT_EQ(reader->find_cached_entry({}, parent, name).value().value(), created);
    ASSERT_TRUE(is_cached(parent));
    if (is_directory) parent = created.inode;
  }
  EXPECT_EQ(count_entries(parent), 49);
  EXPECT_EQ(sum_metric("queries_total"), query_count);
  EXPECT_EQ(count_lease_requests(), 0);
}

TEST_P(StrictWindowTest, AnotherWriterWaitsUntilTheOwnerHasLearnedOfItsLoss) {
  const InodeId own = mutate_own(operation::Create{{directory, "own"}, S_IFDIR | 0755}).inode;
  ASSERT_TRUE(is_cached(own));
  block_links_to_reader();
  create_file({own, "foreign"});
  EXPECT_FALSE(is_cached(own));
  simulation.unblock_all_links();
  EXPECT_TRUE(look_up(own, "foreign"));
}

// The writer's attempts arrive so often that one shares the transaction of the creation.
TEST_P(StrictWindowTest, ACreatorLearnsOfAChangeThatRacesWithItsCreation) {
  const auto change_mode = [&](Location location) -> Task<Status> {
    while (!co_await writer->mutate({}, operation::SetAttributes{location, 0600})) {
    }
    co_return {};
  };
  const auto create_own_file = [&](Location location, InodeId& inode) -> Task<Status> {
    co_await reader_machine.sleep_for(simulation.get_random().draw_duration(2ms, 5ms));
    const operation::Create create{std::move(location), S_IFREG | 0644};
    inode = QFS_CO_TRY(co_await reader->mutate({}, create)).attributes->inode;
    co_return {};
  };
  for (int index = 0; index < 50; ++index) {
    const Location location{directory, std::to_string(index)};
    InodeId inode{};
    std::vector<Task<Status>> calls;
    calls.push_back(create_own_file(location, inode));
    while (calls.size() < 9) calls.push_back(change_mode(location));
    ASSERT_TRUE(run_task(run_concurrently(std::move(calls))));
    ASSERT_EQ(get_attributes(inode).mode, S_IFREG | 0600);
  }
}

TEST_P(StrictWindowTest, AnOwnChangeInFlightHidesWhatItMayChange) {
  const InodeId own = mutate_own(operation::Create{{directory, "own"}, S_IFDIR | 0755}).inode;
  const InodeId removed = mutate_own(operation::Create{{own, "removed"}, S_IFREG | 0644}).inode;
  const InodeId kept = mutate_own(operation::Create{{own, "kept"}, S_IFREG | 0644}).inode;
  block_links_to_reader();
  TaskScope change;
  const auto remove_file = [&]() -> Task<> {
    std::ignore = co_await reader->mutate({}, operation::Unlink{{own, "removed"}});
  };
  change.spawn(remove_file());
  simulation.run_for(20ms);
  EXPECT_FALSE(is_cached(own));
  EXPECT_FALSE(is_cached(removed));
  EXPECT_FALSE(reader->find_cached_entry({}, own, "removed"));
  EXPECT_EQ(reader->find_cached_entry({}, own, "kept").value().value().inode, kept);

  change.cancel_all();  // Its outcome is now unknown.
  EXPECT_FALSE(reader->find_cached_entry({}, own, "removed"));
  simulation.unblock_all_links();
  EXPECT_TRUE(look_up(own, "removed").has_error(ErrorCode::not_found));
}

TEST_P(StrictWindowTest, NewNamesLeaveTheOldFilesCached) {
  // They get the numbers of other blocks than the old file's.
  for (int index = 0; index < 64; ++index) create_file({directory, fmt::format("early-{}", index)});
  const auto create_and_look_up = [&](int index) {
    create_file({directory, fmt::format("late-{}", index)});
    simulation.run_for(200ms);
    ASSERT_EQ(look_up(directory, "file").value().inode, file);
  };
  for (int index = 0; index < 15; ++index) create_and_look_up(index);
  const double query_count = sum_metric("queries_total");
  for (int index = 15; index < 40; ++index) create_and_look_up(index);
  EXPECT_EQ(sum_metric("queries_total"), query_count);
}

TEST_P(StrictWindowTest, AClaimThatNoOtherClientNeedsOutlastsAPause) {
  const InodeId own = mutate_own(operation::Create{{directory, "own"}, S_IFDIR | 0755}).inode;
  const double wait_count = sum_metric("claim_waits_total");
  read_tree_for(20s);
  mutate_own(operation::Create{{own, "file"}, S_IFREG | 0644});
  EXPECT_EQ(sum_metric("claim_waits_total"), wait_count);
}

TEST_P(StrictWindowTest, AnIdleClaimIsTakenAndNotShared) {
  const InodeId foreign = create_file({directory, "foreign"}, {}, S_IFDIR | 0755);
  read_tree_for(3s);
  mutate_own(operation::Create{{foreign, "file"}, S_IFREG | 0644});
  EXPECT_TRUE(is_cached(foreign));
}

TEST_P(StrictWindowTest, ALookupWatchesItsAnswer) {
  const InodeId parent = create_file({directory, "parent"}, {}, S_IFDIR | 0755);
  const InodeId child = create_file({parent, "child"});
  read_tree_for(75s);
  client::CallBarrier barrier{.is_passed = true};  // The lookup then waits for no watch.
  ASSERT_TRUE(run_task(reader->lookup({}, parent, "child", 0, &barrier)));
  EXPECT_TRUE(is_cached(child));
  block_links_to_reader();
  append_text(child, "x");
  EXPECT_FALSE(is_cached(child));
}

TEST_P(StrictWindowTest, AWatchAloneEndsNoClaim) {
  const InodeId foreign = create_file({directory, "foreign"}, {}, S_IFDIR | 0755);
  ASSERT_TRUE(look_up(directory, "foreign"));
  read_tree_for(10s);
  const double wait_count = sum_metric("claim_waits_total");
  create_file({foreign, "file"});
  EXPECT_EQ(sum_metric("claim_waits_total"), wait_count);
}

TEST_P(StrictWindowTest, ARenamedFileIsReadWithoutALeaseUntilItsDataChanges) {
  std::unique_ptr<client::FileHandle> handle;
  for (int index = 0; index < 50; ++index) {
    handle.reset();
    create_file({directory, "temporary"}, std::to_string(index));
    file =
        mutate(operation::Rename{{directory, "temporary"}, {directory, "entry"}}).attributes->inode;
    handle = open_file(look_up(directory, "entry").value().inode);
    ASSERT_EQ(read_text(*handle), std::to_string(index));
  }
  EXPECT_EQ(count_lease_requests(), 0);
  expect_safe_append();
  EXPECT_EQ(read_text(*handle), "49x");
}

TEST_P(StrictWindowTest, APathThroughANewDirectoryThatKeepsGrowingIsCached) {
  const InodeId growing = create_file({directory, "growing"}, {}, S_IFDIR | 0755);
  for (int index = 0; index < 100; ++index) {
    create_file({growing, std::to_string(index)});
    simulation.run_for(50ms);
    ASSERT_TRUE(look_up(directory, "growing"));
  }
  EXPECT_TRUE(reader->find_cached_entry({}, directory, "growing"));
}

TEST_P(StrictWindowTest, AClientWithARoundTripOf40MillisecondsStillCaches) {
  simulation.set_network_latency({20ms, 20ms});
  read_tree_for(10s);
  const auto handle = open_file(file);
  const double query_count = sum_metric("queries_total");
  read_tree_for(10s);
  EXPECT_FALSE(simulation.run_until([&] { return !cache->may_answer(); }, 10s));
  EXPECT_EQ(sum_metric("queries_total"), query_count);

  reader_machine.set_paused(true);
  expect_safe_append();
}

INSTANTIATE_TEST_SUITE_P(, StrictWindowTest, testing::Values("slave-1", "cache-1"),
                         [](const auto& info) { return info.param.substr(0, 5); });

// The parameter is the number of read nodes.
class DefaultClientTest : public ClientFixture, public testing::WithParamInterface<size_t> {
 protected:
  DefaultClientTest() : ClientFixture({.slave_count = 1, .cache_count = GetParam() - 1}) {}
};

TEST_P(DefaultClientTest, UsesWindowsOnlyWithAtMostFourReadNodes) {
  const InodeId file = create_file({.path = "file"});
  start_reader({.is_strict = true});
  ASSERT_TRUE(run_task(reader->connect()));
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(run_task(reader->lookup({}, kRootInode, "file")));
    simulation.run_for(10ms);
  }
  EXPECT_TRUE(reader->find_cached_attributes({}, {file}, F_OK, 0));
  EXPECT_EQ(sum_metric("windows_total") > 0, GetParam() <= 4);
  EXPECT_EQ(sum_metric("mutations_acquire_lease_total") > 0, GetParam() > 4);
}

INSTANTIATE_TEST_SUITE_P(, DefaultClientTest, testing::Values(4, 5));

}  // namespace
}  // namespace quorumfs
