// A lagging client's view, against real nodes.
#include "client/view/view.h"

#include "protocol/acl.h"
#include "protocol/subscription_messages.h"
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxLag = 100ms;
constexpr Duration kReclaimDelay = 12s;  // Several heartbeats of each session.

// The parameter is the reader's node.
class ViewTest : public ClientFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    directory = create_file({.path = "directory"}, {}, S_IFDIR | 0755);
    file = create_file({directory, "file"}, "old");
    simulation.run_for(kMaxLag);
    // A cache then holds the records, and can answer while its feed is stalled.
    start_reader({.preferred_node = GetParam()});
    ASSERT_TRUE(run_task(reader->read_file({}, {directory, "file"}, 0, 1)));
    start_reader({.preferred_node = GetParam()});
  }

  Result<Attributes> look_up(const std::string& name, Caller caller = {}) {
    return run_task(reader->lookup(std::move(caller), directory, name));
  }

  // Returns the number of queries that `function` causes, once the reader has subscribed.
  double count_queries(const std::function<void()>& function) {
    simulation.run_for(50ms);
    const double query_count = get_metric(get_node(GetParam()), "queries_total");
    function();
    return get_metric(get_node(GetParam()), "queries_total") - query_count;
  }

  // The node stays reachable for clients, but receives no more transactions.
  void stall_feed(std::string_view name) {
    SimulatedMachine& stalled = get_node(name).get_machine();
    for (const SimulatedNode* node : cluster.get_nodes()) {
      if (&node->get_machine() != &stalled) simulation.block_link(node->get_machine(), stalled);
    }
  }

  void replace_file() {
    create_file({directory, "new"}, "new");
    mutate(operation::Rename{{directory, "new"}, {directory, "file"}});
  }

  InodeId directory{};
  InodeId file{};
};

TEST_P(ViewTest, ListingContinuesOnTheNodeThatRetainsItsView) {
  for (const char* holder_name : {"master-1", "master-2", "master-3"}) {
    const auto holder =
        cluster.create_client(cluster.add_client_machine(), {.preferred_node = holder_name});
    create_file({directory, holder_name});
    QueryRequest request{
        .query = query::ListDirectory{.location = {directory}, .max_entry_count = 1},
        .retains_view = true};
    request.view_txid = run_task(holder->send_query(request)).value().txid;
    for (int second = 0; second < 10; ++second) {
      append_text(file, "x");
      simulation.run_for(1s);
      ASSERT_TRUE(run_task(holder->send_query(request)));
    }
    const Result<QueryResponse> response = run_task(reader->send_query(request));
    ASSERT_TRUE(response) << holder_name;
    EXPECT_EQ(response->txid, request.view_txid);
  }
}

TEST_P(ViewTest, RepeatedCallsNeedNoQueryWhileOtherFilesChange) {
  const std::string data = make_random_bytes(100 * kKiB, 1);
  const InodeId large_file = create_file({directory, "large"}, data);
  const InodeId other_directory = create_file({.path = "other"}, {}, S_IFDIR | 0755);
  simulation.run_for(kMaxLag);
  const auto use_files = [&] {
    EXPECT_EQ(run_task(reader->lookup({}, kRootInode, "directory")).value().inode, directory);
    EXPECT_EQ(look_up("file").value().inode, file);
    EXPECT_TRUE(look_up("absent").has_error(ErrorCode::not_found));
    EXPECT_EQ(run_task(reader->get_attributes({}, file)).value().size, 3);
    EXPECT_EQ(read_text(*open_file(file)), "old");
    EXPECT_EQ(read_text(*open_file(large_file)), data);
  };
  use_files();
  for (int round = 0; round < 20; ++round) {
    create_file({other_directory, std::to_string(round)}, "text");
    simulation.run_for(300ms);
    EXPECT_EQ(count_queries(use_files), 0);
  }
}

TEST_P(ViewTest, EachKindOfChangeShowsInTime) {
  const auto handle = open_file(file);
  const auto expect_change = [&](const std::function<void()>& change,
                                 const std::function<bool()>& is_shown) {
    EXPECT_FALSE(is_shown());
    EXPECT_EQ(count_queries([&] { EXPECT_FALSE(is_shown()); }), 0);
    change();
    simulation.run_for(kMaxLag);
    EXPECT_TRUE(is_shown());
  };
  expect_change([&] { append_text(file, "er"); }, [&] { return read_text(*handle) == "older"; });
  EXPECT_EQ(cache->get_version(file).attributes.size, 5);
  expect_change([&] { create_file({directory, "name"}); }, [&] { return !!look_up("name"); });
  expect_change([&] { mutate(operation::Unlink{{directory, "name"}}); },
                [&] { return !look_up("name"); });
  expect_change([&] { mutate(operation::Link{{file}, {.path = "link"}}); },
                [&] { return look_up("file")->link_count == 2; });
  expect_change([&] { mutate(operation::SetAttributes{.location = {directory}, .mode = 0700}); },
                [&] { return !look_up("file", {1000, 1000}); });
  expect_change([&] { replace_file(); }, [&] { return look_up("file")->inode != file; });
}

TEST_P(ViewTest, CachedAnswersAreCheckedForEachCaller) {
  mutate(operation::SetAttributes{.location = {file}, .mode = 0600, .uid = 1000});
  mutate(operation::SetAttributes{.location = {directory}, .mode = 0750, .uid = 1000, .gid = 50});
  simulation.run_for(kMaxLag);
  const Caller owner{1000, 1000};
  const Caller member{1001, 1001, {50}};
  ASSERT_TRUE(look_up("file", owner));
  ASSERT_TRUE(look_up("absent", owner).has_error(ErrorCode::not_found));
  EXPECT_EQ(count_queries([&] { EXPECT_TRUE(look_up("file", member)); }), 0);
  EXPECT_TRUE(look_up("file", {1002, 1002}).has_error(ErrorCode::access_denied));
  EXPECT_TRUE(look_up("absent", {1002, 1002}).has_error(ErrorCode::access_denied));
  EXPECT_TRUE(run_task(reader->open_file(owner, {file}, R_OK)));
  EXPECT_TRUE(
      run_task(reader->open_file(member, {file}, R_OK)).has_error(ErrorCode::access_denied));
}

TEST_P(ViewTest, CachedAnswersFollowTheAcl) {
  constexpr uint16_t kAll = R_OK | W_OK | X_OK;
  const auto set_acl = [&](uint32_t allowed_uid) {
    const Acl acl{{AclTag::owner, kAll},     {AclTag::named_user, kAll, allowed_uid},
                  {AclTag::owning_group, 0}, {AclTag::named_group, 0, 50},
                  {AclTag::mask, kAll},      {AclTag::other, X_OK}};
    mutate(operation::SetXattr{{directory}, std::string(kAccessAclName), encode_acl(acl)});
    simulation.run_for(kMaxLag);
  };
  const Caller first_member{1000, 1000, {50}};
  const Caller second_member{1001, 1001, {50}};
  set_acl(first_member.uid);
  ASSERT_TRUE(look_up("file", first_member));
  EXPECT_EQ(count_queries([&] { EXPECT_TRUE(look_up("file", first_member)); }), 0);
  EXPECT_EQ(count_queries([&] { EXPECT_TRUE(look_up("file", {1002, 1002})); }), 0);
  EXPECT_TRUE(look_up("file", second_member).has_error(ErrorCode::access_denied));
  EXPECT_FALSE(reader->find_cached_entry({1001, 1001}, directory, "file"));  // Without its groups.

  set_acl(second_member.uid);
  EXPECT_TRUE(look_up("file", second_member));
  EXPECT_TRUE(look_up("file", first_member).has_error(ErrorCode::access_denied));
}

TEST_P(ViewTest, ASquashedCredentialGetsNoCachedAnswerAsRoot) {
  mutate(operation::SetAttributes{.location = {directory}, .mode = 0700, .uid = 1000});
  simulation.run_for(kMaxLag);
  const auto squashed = cluster.create_client(cluster.add_client_machine(CredentialRole::read_only),
                                              {.preferred_node = GetParam()});
  ASSERT_TRUE(run_task(squashed->lookup({1000, 1000}, directory, "file")));
  simulation.run_for(kMaxLag);
  EXPECT_TRUE(
      run_task(squashed->lookup({}, directory, "file")).has_error(ErrorCode::access_denied));
}

TEST_P(ViewTest, NoCallShowsAChangeBeforeTheOpenFilesDo) {
  const auto handle = open_file(file);
  cache->delay = 1s;
  append_text(file, "er");
  create_file({directory, "marker"});
  simulation.run_for(kMaxLag);
  EXPECT_FALSE(reader->is_view_current());
  EXPECT_TRUE(look_up("marker"));
  EXPECT_EQ(cache->get_version(file).attributes.size, 5);
  EXPECT_GE(cache->view_txid, reader->get_observed_txid());
}

TEST_P(ViewTest, PagesOfTheCachedVersionAreReadableDuringItsInvalidation) {
  simulation.run_for(20s);  // The version is then older than any pin.
  const auto handle = open_file(file);
  simulation.run_for(20s);
  cache->delay = 2s;
  mutate(operation::Write{{file}}, "newer");
  simulation.run_for(kMaxLag);
  const auto data = run_task(reader->read_version(*handle, handle->get_version(), 0, 100)).value();
  EXPECT_EQ(flatten_chain(data.bytes).view(), "old");
  EXPECT_EQ(cache->invalidated_file_count, 0);
}

TEST_P(ViewTest, AReadPastThePinsMovesTheViewForward) {
  const auto handle = open_file(file);
  mutate(operation::Write{{file}}, "newer");
  simulation.run_for(kMaxLag);
  const auto data = run_task(reader->read_version(*handle, handle->get_version(), 0, 100)).value();
  EXPECT_EQ(flatten_chain(data.bytes).view(), "newer");
  EXPECT_EQ(data.version.attributes, cache->get_version(file).attributes);
}

TEST_P(ViewTest, AFileThatIsOpenedBeforeTheSessionIsNotAlreadyFreed) {
  stall_feed(GetParam());
  replace_file();
  simulation.run_for(kReclaimDelay);
  const auto handle = run_task(reader->open_file({}, {directory, "file"}, R_OK)).value();
  simulation.unblock_all_links();
  simulation.run_for(kReclaimDelay);
  EXPECT_EQ(read_text(*handle), "new");
}

TEST_P(ViewTest, AFileThatIsOpenedWhileTheViewLagsStaysReadable) {
  EXPECT_EQ(read_text(*open_file(file)), "old");
  stall_feed(GetParam());
  replace_file();
  simulation.run_for(kReclaimDelay);
  auto handle = run_task(reader->open_file({}, {directory, "file"}, R_OK)).value();
  ASSERT_EQ(handle->get_inode(), file);
  simulation.unblock_all_links();
  simulation.run_for(kReclaimDelay);
  EXPECT_EQ(look_up("file").value().size, 3);
  EXPECT_EQ(read_text(*handle), "old");

  handle.reset();
  simulation.run_for(kReclaimDelay);
  EXPECT_TRUE(run_task(writer->get_attributes({}, file)).has_error(ErrorCode::stale_inode));
}

TEST_P(ViewTest, AViewThatLagsBeyondTheLimitKeepsNoDeletedFile) {
  EXPECT_EQ(read_text(*open_file(file)), "old");
  stall_feed(GetParam());
  replace_file();
  simulation.run_for(client::OpenSet::kMaxViewLag + kReclaimDelay);
  EXPECT_TRUE(run_task(writer->get_attributes({}, file)).has_error(ErrorCode::stale_inode));
  EXPECT_EQ(read_text(*run_task(reader->open_file({}, {directory, "file"}, R_OK)).value()), "new");
}

TEST_P(ViewTest, AReadOnlyClientTakesNoLeaseAndNeedsNoQuorum) {
  const auto handle = open_file(file);
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(look_up("file"));
  reader_machine.set_paused(true);
  const MonotonicTime start_time = simulation.get_time();
  mutate(operation::Rename{{.path = "directory"}, {.path = "moved"}});
  append_text(file, "er");
  EXPECT_LT(simulation.get_time() - start_time, kMaxLag);
  simulation.run_for(kMaxLag);
  reader_machine.set_paused(false);
  simulation.run_for(kMaxLag);
  EXPECT_EQ(read_text(*handle), "older");

  for (SimulatedNode* master : cluster.get_masters()) master->get_machine().crash_process();
  simulation.run_for(30s);
  const MonotonicTime outage_time = simulation.get_time();
  EXPECT_EQ(read_text(*open_file(look_up("file").value().inode)), "older");
  EXPECT_LT(simulation.get_time() - outage_time, kMaxLag);
}

TEST_P(ViewTest, TheViewFollowsChangesAfterEveryReadNodeHasStopped) {
  const auto handle = open_file(file);
  ASSERT_TRUE(look_up("marker").has_error(ErrorCode::not_found));
  simulation.run_for(kMaxLag);
  for (SimulatedNode* node : cluster.get_nodes()) {
    if (!node->is_master()) node->get_machine().set_paused(true);
  }
  append_text(file, "er");
  create_file({directory, "marker"});
  const MonotonicTime start_time = simulation.get_time();
  while (!look_up("marker") && simulation.get_time() < start_time + 10s) simulation.run_for(1ms);
  EXPECT_LT(simulation.get_time() - start_time, 300ms);
  EXPECT_EQ(cache->get_version(file).attributes.size, 5);

  for (SimulatedNode* node : cluster.get_nodes()) node->get_machine().set_paused(false);
  simulation.run_for(30s);
  EXPECT_EQ(get_metric(get_node(GetParam()), "subscriptions"), 1);
  EXPECT_EQ(sum_metric("subscriptions"), 1);
}

TEST_P(ViewTest, AWriterKeepsItsWatchesOffTheMastersWhileTheFeedIsSlow) {
  start_reader({.preferred_node = GetParam(), .is_writable = true});
  const auto handle = open_file(file);
  // The node then receives transactions only in bursts.
  const auto delay_feed = [&]() -> Task<> {
    while (true) {
      stall_feed(GetParam());
      co_await writer_machine.sleep_for(30ms);
      simulation.unblock_all_links();
      co_await writer_machine.sleep_for(1ms);
    }
  };
  TaskScope tasks;
  tasks.spawn(delay_feed());
  for (int index = 0; index < 200; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_TRUE(run_task(reader->mutate({}, operation::Create{{directory, name}, S_IFREG | 0644})));
    const MonotonicTime start_time = simulation.get_time();
    ASSERT_TRUE(look_up(name));
    EXPECT_LT(simulation.get_time() - start_time, 40ms);  // One burst.
    for (const SimulatedNode* master : cluster.get_masters()) {
      ASSERT_EQ(get_metric(*master, "subscriptions"), 0);
    }
  }
}

TEST_P(ViewTest, OwnChangesNeedNoQuery) {
  start_reader({.preferred_node = GetParam(), .is_writable = true});
  const auto handle = open_file(file);
  client::ListingView view;
  ASSERT_TRUE(run_task(reader->read_directory({}, {.location = {directory}}, view)));
  const auto change_and_look_up = [&] {
    for (int index = 0; index < 20; ++index) {
      const std::string name = std::to_string(index);
      ASSERT_FALSE(look_up(name));
      const uint32_t mode = index % 2 == 0 ? S_IFDIR | 0755 : S_IFREG | 0644;
      ASSERT_TRUE(run_task(reader->mutate({}, operation::Create{{directory, name}, mode})));
      const InodeId inode = look_up(name).value().inode;
      ASSERT_TRUE(run_task(reader->mutate({}, operation::SetAttributes{{inode}, 0700})));
      ASSERT_TRUE(run_task(
          reader->mutate({}, operation::Rename{{directory, name}, {directory, name + "b"}})));
      ASSERT_FALSE(look_up(name));
      ASSERT_EQ(look_up(name + "b").value().mode & ALLPERMS, 0700);
    }
  };
  EXPECT_EQ(count_queries(change_and_look_up), 0);
}

TEST_P(ViewTest, CachedAnswersOutlastTheNode) {
  constexpr int kFileCount = 1000;
  for (int index = 0; index < kFileCount; ++index) create_file({directory, std::to_string(index)});
  simulation.run_for(kMaxLag);
  const auto handle = open_file(file);
  client::ListingView view;
  ASSERT_TRUE(run_task(reader->read_directory({}, {.location = {directory}}, view)));
  get_node(GetParam()).get_machine().crash_process();
  mutate(operation::Unlink{{directory, "0"}});
  append_text(run_task(writer->lookup({}, directory, "1")).value().inode, "text");
  simulation.run_for(5s);
  get_node(GetParam()).start_process();
  simulation.run_for(10s);

  const double query_count = sum_metric("queries_total");
  EXPECT_FALSE(look_up("0"));
  for (int index = 1; index < kFileCount; ++index) {
    ASSERT_EQ(look_up(std::to_string(index)).value().size, index == 1 ? 4 : 0);
  }
  EXPECT_EQ(sum_metric("queries_total"), query_count);
}

TEST_P(ViewTest, CarriedWatchesAnswerAndMissNoChange) {
  constexpr int kFileCount = 5000;
  const InodeId first_file = create_file({directory, "0"});
  for (int index = 1; index < kFileCount; ++index) create_file({directory, std::to_string(index)});
  simulation.run_for(kMaxLag);
  const auto handle = open_file(file);  // Its watch is among the last to be sent.
  for (int index = 0; index < kFileCount; ++index) ASSERT_TRUE(look_up(std::to_string(index)));
  simulation.run_for(kMaxLag);
  get_node(GetParam()).get_machine().crash_process();
  const double query_count = sum_metric("queries_total");
  while (sum_metric("watched_inodes") == 0) simulation.run_for(1ms);

  append_text(file, "er");
  append_text(first_file, "text");
  simulation.run_for(40ms);
  EXPECT_EQ(cache->get_version(file).attributes.size, 5);
  EXPECT_EQ(look_up("0").value().size, 4);
  EXPECT_EQ(look_up("1").value().size, 0);
  EXPECT_EQ(sum_metric("queries_total"), query_count);
  EXPECT_LT(sum_metric("watched_inodes"), kFileCount / 2);
}

TEST_P(ViewTest, AnUpdateExtendsOnlyTheUnsentWatchesOfUnchangedInodes) {
  const Attributes old_file = run_task(writer->get_attributes({}, file)).value();
  const Attributes unchanged_directory = run_task(writer->get_attributes({}, directory)).value();
  const client::ClientOptions options{.nodes = {get_node(GetParam()).get_descriptor()},
                                      .preferred_node = GetParam()};
  client::Router router(reader_machine, reader_machine.get_network(), options);
  const client::ReaderTable readers(reader_machine, [](InodeId) {});
  client::Subscription subscription(router, readers, 0);
  const Txid old_txid = run_task(subscription.receive_update()).value().txid;

  const Txid txid = mutate(operation::SetAttributes{{file}, 0600}).txid;
  subscription.raise_minimum_txid(txid);
  subscription.request_update();
  const auto add_watches = [&]() -> Task<> {
    co_await reader_machine.sleep_for(1us);  // The request is then in flight.
    subscription.watch_version(old_file, old_txid);
    subscription.watch_version(unchanged_directory, old_txid);
  };
  TaskScope tasks;
  tasks.spawn(add_watches());
  ASSERT_TRUE(run_task(subscription.receive_update()));
  ASSERT_EQ(subscription.get_unsent_watches().size(), 2);
  EXPECT_TRUE(subscription.is_valid_at(directory, txid));
  EXPECT_EQ(subscription.get_last_valid_txid(file), old_txid);
}

TEST_P(ViewTest, OnlyTheChangedFileWaitsForAnUnacknowledgedChange) {
  start_reader({.preferred_node = GetParam(), .is_writable = true});
  const auto handle = open_file(file);
  ASSERT_TRUE(look_up("file"));
  ASSERT_FALSE(look_up("absent"));
  simulation.run_for(kMaxLag);
  stall_feed(GetParam());
  const Txid txid = run_task(reader->mutate({}, operation::SetAttributes{{file}, 0600}))->txid;
  const auto is_cached = [&](std::string_view name) {
    return reader->find_cached_entry({}, directory, name).has_value();
  };
  EXPECT_FALSE(is_cached("absent"));

  const auto wait_for_view = [&]() -> Task<> { EXPECT_TRUE(co_await reader->wait_for_view(txid)); };
  TaskScope tasks;
  tasks.spawn(wait_for_view());
  simulation.run_for(1ms);
  EXPECT_TRUE(is_cached("absent"));
  EXPECT_FALSE(is_cached("file"));
  tasks.cancel_all();
  EXPECT_FALSE(is_cached("absent"));
  EXPECT_EQ(look_up("file").value().mode & ALLPERMS, 0600);
}

TEST_P(ViewTest, AnIdleClientGetsNoUpdatesForOtherFiles) {
  const InodeId busy_file = create_file({directory, "busy"});
  simulation.run_for(kMaxLag);
  const auto handle = open_file(file);
  ASSERT_TRUE(run_task(reader->lookup({}, kRootInode, "directory")));
  ASSERT_TRUE(look_up("busy"));
  simulation.run_for(kMaxLag);
  const uint64_t frame_count = reader_machine.get_network().get_sent_frame_count();
  for (int index = 0; index < 1000; ++index) {
    append_text(busy_file, "x");
    simulation.run_for(10ms);
  }
  EXPECT_LT(reader_machine.get_network().get_sent_frame_count() - frame_count, 25);
  EXPECT_EQ(cache->call_count, 0);
}

TEST_P(ViewTest, TheNodeWatchesNoMoreThanTheClientCaches) {
  constexpr size_t kFileCount = 2000;
  std::vector inodes{directory, file};
  for (size_t index = 0; index < kFileCount; ++index) {
    inodes.push_back(create_file({directory, std::to_string(index)}));
  }
  simulation.run_for(20s);  // The subscription from SetUp expires.
  start_reader({.preferred_node = GetParam(), .memory_limit = kMiB});
  for (size_t index = 0; index < kFileCount; ++index) ASSERT_TRUE(look_up(std::to_string(index)));
  simulation.run_for(3s);
  const auto cached_count = std::ranges::count_if(inodes, [&](InodeId inode) {
    return reader->get_view().get_cache().peek_inode(inode) != nullptr;
  });
  EXPECT_GT(cached_count, 0);
  EXPECT_LT(cached_count, kFileCount / 3);
  EXPECT_EQ(sum_metric("watched_inodes"), cached_count);
  cache.reset();
  reader.reset();
  simulation.run_for(20s);
  EXPECT_EQ(sum_metric("watched_inodes"), 0);
}

TEST_P(ViewTest, ARestartedClientShowsNothingOlder) {
  stall_feed(GetParam());
  const Txid txid = mutate(operation::Unlink{{directory, "file"}}).txid;
  ASSERT_TRUE(look_up("file"));
  start_reader({.preferred_node = GetParam(), .minimum_txid = txid});
  EXPECT_TRUE(look_up("file").has_error(ErrorCode::not_found));
}

TEST_P(ViewTest, AConnectionCannotExceedItsLimits) {
  simulation.run_for(20s);  // The subscription from SetUp expires.
  RpcChannel channel(reader_machine, reader_machine.get_network(),
                     get_node(GetParam()).get_descriptor(), TrafficClass::control);
  UpdateSubscriptionRequest request{.subscription = 1, .sequence = 1};
  request.added.resize(kMaxListedInodeCount + 1, {file});
  EXPECT_TRUE(run_task(channel.call(request, 10s)).has_error(ErrorCode::invalid_argument));

  request.added.resize(kMaxListedInodeCount);
  Result<SubscriptionUpdate> update;
  for (uint64_t inode = 1'000'000; update && inode < 1'000'000 + 2 * kMaxWatchCount;) {
    for (Watch& watch : request.added) watch = {InodeId{inode++}};
    update = run_task(channel.call(request, 10s));
    EXPECT_LE(sum_metric("watched_inodes"), kMaxWatchCount);
    ++request.sequence;
  }
  EXPECT_TRUE(update.has_error(ErrorCode::overloaded));
  EXPECT_EQ(sum_metric("watched_inodes"), 0);

  request.sequence = 1;
  for (request.subscription = 2; request.subscription < 10; ++request.subscription) {
    ASSERT_TRUE(run_task(channel.call(request, 10s)));
  }
  EXPECT_EQ(sum_metric("subscriptions"), 1);
}

INSTANTIATE_TEST_SUITE_P(, ViewTest, testing::Values("slave-1", "cache-1"));

}  // namespace
}  // namespace quorumfs
