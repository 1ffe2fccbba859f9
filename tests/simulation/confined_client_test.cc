// A confined credential sends every kind of request, through the library and to each node.
#include <gmock/gmock.h>

#include "fs/schema/semantics_version.h"
#include "protocol/piece_messages.h"
#include "protocol/position_lease.h"
#include "protocol/subscription_messages.h"
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

const Caller kUser{.uid = 2000, .gid = 2000};

// Every file is open to all, so only the confinement protects it.
class ConfinedClientTest : public ClientFixture {
 protected:
  struct Project {
    InodeId directory{};
    InodeId subdirectory{};
    InodeId file{};
    InodeId symlink{};
  };

  explicit ConfinedClientTest(Confinement confinement = {"/projects/own", 2000, 2999})
      : ClientFixture({.master_count = 3, .slave_count = 1, .cache_count = 1}),
        machine(cluster.add_client_machine(CredentialRole::read_write, std::move(confinement))) {
    snapshot_txid = mutate(operation::CreateSnapshot{"snapshot"}).txid;
    QFS_ASSERT(cluster.wait_for_convergence());
  }

  InodeId create_directory(Location location) {
    return create_file(std::move(location), {}, S_IFDIR | 0777);
  }

  Project create_project(const std::string& name) {
    Project project{create_directory({projects, name})};
    project.subdirectory = create_directory({project.directory, "subdirectory"});
    project.file = create_file({project.directory, "file"}, name + " contents", S_IFREG | 0666);
    mutate(operation::SetXattr{{project.file}, "user.name", name});
    const operation::Create link{
        .location = {project.directory, "symlink"}, .mode = S_IFLNK | 0777, .symlink_target = name};
    project.symlink = mutate(link).attributes->inode;
    return project;
  }

  template <typename Request>
  Result<typename Request::Response> call_node(const SimulatedNode& node, const Request& request) {
    RpcChannel channel(machine, machine.get_network(), node.get_descriptor(),
                       TrafficClass::control);
    return run_task(channel.call(request, 20s));
  }

  // Also sends the operations that the library keeps to itself.
  Result<MutationResult> send_operation(Operation operation, Preconditions preconditions = {}) {
    const SimulatedNode& master = get_node("master-1");
    if (session == SessionId{}) {
      const MutateRequest open{.operation = operation::OpenSession{"confined"}};
      session = call_node(master, open).value().session->session;
    }
    ++sequence;
    return call_node(master, MutateRequest{.id = {session, sequence, sequence},
                                           .caller = kUser,
                                           .operation = std::move(operation),
                                           .preconditions = std::move(preconditions)});
  }

  // The ways to name `name` in the other project.
  std::vector<Location> list_outside_locations(const std::string& name) const {
    return {{other.directory, name},
            {kRootInode, "projects/other/" + name},
            {projects, "other/" + name},
            {own.directory, "../other/" + name},
            {own.subdirectory, "./../..//other/" + name},
            {kRootInode, "/projects/own/subdirectory/../../../projects/other/" + name}};
  }

  static std::vector<Query> list_file_queries(const Location& file) {
    using namespace query;
    return {GetAttributes{file}, ReadFile{file, 0, kMiB, kMiB}, ReadFile{file, 0, kMiB, kMiB, true},
            SeekExtent{file},    GetXattr{file, "user.name"},   ListXattrs{file}};
  }

  static std::vector<Query> list_directory_queries(const Location& directory) {
    using namespace query;
    return {ListDirectory{.location = directory, .includes_attributes = true},
            ListDirectory{.location = directory, .is_open = true}, FindRealName{directory, "FILE"},
            GetDirectoryTotals{directory}};
  }

  static std::vector<Query> list_inode_queries(const Project& project) {
    using namespace query;
    std::vector<Query> queries = list_file_queries({project.file});
    std::ranges::copy(list_directory_queries({project.directory}), std::back_inserter(queries));
    queries.insert(queries.end(), {ReadSymlink{{project.symlink}}, TestLock{project.file},
                                   ListReplacements{project.file}});
    return queries;
  }

  std::vector<Operation> list_file_operations(const Location& file) const {
    using namespace operation;
    return {
        Create{.location = file, .mode = S_IFREG | 0666, .is_exclusive = false, .truncates = true},
        Link{file, {own.directory, "link"}},
        SetAttributes{.location = file, .size = 3, .is_open = true},
        Write{file},
        Allocate{file, 0, 100},
        CloneRange{file, 0, 0, {own.file}, 200, 1},
        CloneRange{file, snapshot_txid, 0, {own.file}, 300, 1},
        CloneRange{{own.file}, 0, 0, file, 400, 1},
        SetXattr{file, "user.name", "value"},
        RemoveXattr{file, "user.name"},
        AcquireLease{file, LeaseScope::contents}};
  }

  Txid get_last_change_txid(InodeId directory) {
    return run_task(writer->query({}, query::GetDirectoryTotals{{directory}}))
        .value()
        .last_change_txid;
  }

  std::string read_contents(client::Client& user, Location file, const Caller& caller = kUser) {
    const auto bytes = run_task(user.read_file(caller, std::move(file), 0, kMiB));
    return std::string(bytes ? flatten_chain(*bytes).view() : to_string(bytes.error().code));
  }

  const InodeId projects = create_directory({.path = "projects"});
  const Project own = create_project("own");
  const Project other = create_project("other");
  Txid snapshot_txid = 0;
  SimulatedMachine& machine;
  const std::unique_ptr<client::Client> client = cluster.create_client(machine, {});
  SessionId session{};
  uint64_t sequence = 0;
};

TEST_F(ConfinedClientTest, QueriesReachOnlyItsDirectoryOnEveryNodeAndInEveryView) {
  std::vector<Query> queries_by_path;
  for (const Location& file : list_outside_locations("file")) {
    std::ranges::copy(list_file_queries(file), std::back_inserter(queries_by_path));
  }
  std::vector<Location> directories = list_outside_locations("");
  directories.insert(directories.end(), {{kRootInode}, {projects}, {own.directory, ".."}});
  for (const Location& directory : directories) {
    std::ranges::copy(list_directory_queries(directory), std::back_inserter(queries_by_path));
  }
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const auto reader =
        cluster.create_client(machine, {.preferred_node = node->get_descriptor().name});
    const Txid retained_txid =
        run_task(reader->send_query({.query = query::GetAttributes{}, .retains_view = true}))
            .value()
            .txid;
    for (const Txid view_txid : {Txid{0}, snapshot_txid, retained_txid}) {
      const auto get_error = [&](const Query& query) -> std::optional<ErrorCode> {
        const auto answer =
            run_task(reader->send_query({kUser, query, 0, view_txid})).value().answer;
        return answer ? std::nullopt : std::optional(answer.error().code);
      };
      SCOPED_TRACE(fmt::format("node={} view_txid={}", node->get_descriptor().name, view_txid));
      for (const Query& query : list_inode_queries(own)) {
        EXPECT_EQ(get_error(query), std::nullopt) << query.index();
      }
      for (const Query& query : list_inode_queries(other)) {
        EXPECT_EQ(get_error(query), ErrorCode::stale_inode) << query.index();
      }
      for (const Query& query : queries_by_path) {
        EXPECT_THAT(get_error(query),
                    testing::AnyOf(ErrorCode::stale_inode, ErrorCode::access_denied))
            << query.index();
      }
    }
  }
}

TEST_F(ConfinedClientTest, ListsOmitWhatIsOutside) {
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const auto run_query = [&]<typename T>(const T& query) {
      return client::take_answer<typename T::Answer>(call_node(*node, QueryRequest{kUser, query}))
          .value();
    };
    const std::vector<InodeId> inodes{own.file, other.file, projects, kRootInode};
    EXPECT_THAT(run_query(query::ListAttributes{inodes}), testing::Contains(std::nullopt).Times(3));
    EXPECT_THAT(run_query(query::DigestExtents{inodes}), testing::Contains(std::nullopt).Times(3));
    EXPECT_THAT(run_query(query::ListPositions{{own.subdirectory, other.subdirectory, projects}}),
                testing::ElementsAre(testing::Field(&DirectoryPosition::name, "subdirectory"),
                                     testing::Field(&DirectoryPosition::name, "own")));
    const query::FetchInodes fetch{.directories = {{kRootInode}, {projects}, {other.directory}},
                                   .files = inodes,
                                   .is_recursive = true,
                                   .checks_caller = false};
    EXPECT_EQ(run_query(fetch).size(), 1);
    EXPECT_EQ(run_query(query::GetVolumeUsage{true}).inode_count, 4);

    // An ancestor shows only its number.
    const QueryRequest lookup{.query = query::GetAttributes{{kRootInode, "projects"}},
                              .includes_inodes = true};
    const QueryResponse response = call_node(*node, lookup).value();
    EXPECT_EQ(std::get<Attributes>(response.answer.value()),
              (Attributes{.inode = projects, .mode = S_IFDIR | 0111, .link_count = 1}));
    EXPECT_TRUE(response.inodes.empty());
    // A name that exists outside and one that does not give the same error.
    for (const char* name : {"other", "missing"}) {
      EXPECT_TRUE(call_node(*node, QueryRequest{.query = query::GetAttributes{{projects, name}}})
                      .value()
                      .answer.has_error(ErrorCode::access_denied));
    }
  }
}

TEST_F(ConfinedClientTest, RequestsAboutTheWholeVolumeAreRefused) {
  using namespace query;
  for (const SimulatedNode* node : cluster.get_nodes()) {
    for (const Query& query : std::vector<Query>{
             ListChanges{.path = "/projects/own"}, ListRevocations{}, ListSnapshotSchedules{},
             CountChunkReferences{}, ListSegmentUsers{}, GetSealKey{}, ListParents{}}) {
      const QueryRequest request{.query = query, .view_txid = snapshot_txid};
      EXPECT_TRUE(call_node(*node, request).has_error(ErrorCode::unauthorized)) << query.index();
    }
    EXPECT_TRUE(call_node(*node, GetPeerActivityRequest{}).has_error(ErrorCode::unauthorized));
  }
  using namespace operation;
  for (const Operation& operation :
       std::vector<Operation>{SetQuota{{own.directory}, 1}, CreateSnapshot{"new"},
                              DeleteSnapshot{"snapshot"}, SetSnapshotSchedule{"hourly", 1h, 1},
                              DeleteSnapshotSchedule{"hourly"}, RevokeCredentials{{1}}}) {
    EXPECT_TRUE(send_operation(operation).has_error(ErrorCode::unauthorized)) << operation.index();
  }
}

TEST_F(ConfinedClientTest, OperationsChangeOnlyItsDirectory) {
  using namespace operation;
  std::vector<Operation> operations = list_file_operations({other.file});
  for (const Location& file : list_outside_locations("file")) {
    std::ranges::copy(list_file_operations(file), std::back_inserter(operations));
    operations.insert(operations.end(),
                      {Unlink{file}, Rename{file, {own.directory, "moved"}},
                       Rename{{own.directory, "file"}, file}, Link{{own.file}, file, true},
                       Rename{{own.directory, "file"}, file, RenameMode::exchange},
                       InstallFile{.location = file, .mode = S_IFREG | 0666, .replaces = true},
                       RemoveTree{file, other.file, file}});
  }
  for (const Location& directory : list_outside_locations("subdirectory")) {
    operations.insert(operations.end(), {RemoveDirectory{directory}, AcquireLease{directory}});
  }
  operations.insert(
      operations.end(),
      {Create{{projects, "new"}, S_IFDIR | 0777}, Create{{own.directory, "../new"}, S_IFREG | 0666},
       SetAttributes{.location = {projects}, .modify_time = CurrentTime()},
       AcquireLease{{projects}}, AcquireLease{{kRootInode}},
       SetLock{other.file, {.type = LockType::shared}}, CheckConfirmations{other.file, 1},
       CheckConfirmations{to_position_id(other.directory), 1},
       InstallFile{.location = {own.directory, "copy"},
                   .mode = S_IFREG | 0666,
                   .clone_size = 1,
                   .clone_source = other.file}});
  const Txid change_txid = get_last_change_txid(kRootInode);
  for (const Operation& operation : operations) {
    const Result<MutationResult> result = send_operation(operation);
    EXPECT_TRUE(result.has_error(ErrorCode::stale_inode) ||
                result.has_error(ErrorCode::access_denied))
        << operation.index();
  }
  // Its own directory belongs to the parent.
  const Location root{projects, "own"};
  EXPECT_FALSE(send_operation(Rename{root, {own.directory, "moved"}}));
  EXPECT_FALSE(send_operation(Rename{{own.directory, "subdirectory"}, root, RenameMode::exchange}));
  EXPECT_FALSE(send_operation(RemoveTree{root, own.directory, root}));
  EXPECT_FALSE(send_operation(RemoveDirectory{root}));

  const WallTime change_time = run_task(writer->get_attributes({}, other.file)).value().change_time;
  for (const Precondition& expected :
       std::vector<Precondition>{precondition::NameMapsTo{{other.directory, "file"}, other.file},
                                 precondition::IsAtOrBelow{other.subdirectory, other.directory},
                                 precondition::InodeUnchanged{other.file, change_time},
                                 precondition::RangeUnreplaced{other.file}}) {
    EXPECT_TRUE(send_operation(Write{{own.file}}, {expected}).has_error(ErrorCode::stale_inode));
  }
  EXPECT_EQ(get_last_change_txid(kRootInode), change_txid);

  for (const Operation& operation :
       list_file_operations({kRootInode, "projects/own/subdirectory/../file"})) {
    EXPECT_TRUE(send_operation(operation)) << operation.index();
  }
}

TEST_F(ConfinedClientTest, NoNodeHashesOrReadsAFileOutside) {
  for (const SimulatedNode* node : cluster.get_nodes()) {
    for (const InodeId inode : {own.file, other.file}) {
      const FileSelection file{.version = run_task(writer->get_attributes({}, inode)).value()};
      const auto bytes = call_node(*node, ReadRangesRequest{.file = file, .ranges = {{0, 3}}});
      EXPECT_EQ(bytes.has_value(), inode == own.file);
      EXPECT_EQ(call_node(*node, HashPiecesRequest{.file = file}).has_value(), inode == own.file);
    }
  }
}

TEST_F(ConfinedClientTest, RangeOfUidsGetsNoExclusiveLease) {
  EXPECT_TRUE(send_operation(operation::AcquireSubtree{own.directory, fs::kMaxSemanticsVersion})
                  .has_error(ErrorCode::not_supported));
}

class ConfinedClientWithAllUidsTest : public ConfinedClientTest {
 protected:
  ConfinedClientWithAllUidsTest() : ConfinedClientTest({"/projects/own"}) {}
};

TEST_F(ConfinedClientWithAllUidsTest, NoStepOfABatchLeavesItsDirectory) {
  using namespace operation;
  EXPECT_TRUE(send_operation(AcquireSubtree{other.directory, fs::kMaxSemanticsVersion})
                  .has_error(ErrorCode::stale_inode));
  ASSERT_TRUE(send_operation(AcquireSubtree{own.directory, fs::kMaxSemanticsVersion}));
  for (const std::optional<Caller>& caller : {std::optional<Caller>(), std::optional(kUser)}) {
    const BatchStep step{.operation = Unlink{{own.directory, "../other/file"}}, .caller = caller};
    EXPECT_TRUE(send_operation(Batch{{own.directory}, {step}}).has_error(ErrorCode::access_denied));
  }
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const auto read_subtree = [&](InodeId directory) {
      return call_node(*node,
                       QueryRequest{.query = query::ReadSubtree{directory}, .claim = {session}})
          .value()
          .answer;
    };
    ASSERT_TRUE(cluster.wait_for_convergence());
    EXPECT_TRUE(read_subtree(own.directory));
    EXPECT_TRUE(read_subtree(other.directory).has_error(ErrorCode::not_found));
  }
}

TEST_F(ConfinedClientTest, ItHoldsNoLeaseAndNoOpenFileOutside) {
  ASSERT_TRUE(
      send_operation(operation::RestoreLeases{{other.file, to_position_id(other.directory)}}));
  EXPECT_FALSE(mutate(operation::Write{{other.file}}, "data").needs_confirmations);
  const auto recalls = call_node(get_node("master-1"), WaitForRecallsRequest{session});
  EXPECT_TRUE(recalls.value().files.empty());

  ASSERT_TRUE(send_operation(operation::RenewSession{{other.file, own.file}}));
  for (const Project& project : {own, other})
    mutate(operation::Unlink{{project.directory, "file"}});
  for (int index = 0; index < 30; ++index) {
    ASSERT_TRUE(send_operation(operation::RenewSession{.open_watermark = UINT64_MAX}));
    simulation.run_for(1s);
  }
  EXPECT_TRUE(run_task(writer->get_attributes({}, own.file)));
  EXPECT_TRUE(run_task(writer->get_attributes({}, other.file)).has_error(ErrorCode::stale_inode));
}

TEST_F(ConfinedClientTest, ReachFollowsLinksAndRenames) {
  mutate(operation::Link{{other.file}, {own.subdirectory, "shared"}});
  EXPECT_EQ(read_contents(*client, {other.file}), "other contents");
  mutate(operation::Rename{{own.directory, "subdirectory"}, {other.directory, "moved"}});
  EXPECT_EQ(read_contents(*client, {other.file}), "stale_inode");
  EXPECT_EQ(read_contents(*client, {own.subdirectory, "shared"}), "stale_inode");

  mutate(operation::Rename{{projects, "own"}, {projects, "archived"}});
  EXPECT_EQ(read_contents(*client, {own.file}), "stale_inode");
  EXPECT_EQ(read_contents(*client, {.path = "projects/own/file"}), "not_found");
  EXPECT_FALSE(send_operation(operation::Create{{projects, "own"}, S_IFDIR | 0777}));
  mutate(operation::Create{
      .location = {projects, "own"}, .mode = S_IFLNK | 0777, .symlink_target = "other"});
  EXPECT_EQ(read_contents(*client, {other.file}), "stale_inode");
  mutate(operation::Rename{
      {projects, "archived"}, {projects, "own"}, operation::RenameMode::exchange});
  EXPECT_EQ(read_contents(*client, {own.file}), "own contents");
}

TEST_F(ConfinedClientTest, AnOpenFileOutlivesItsDirectory) {
  for (const Duration open_duration : {0s, 10s}) {
    const InodeId directory = create_directory({own.directory, "temporary"});
    const InodeId file = create_file({directory, "file"}, "contents");
    const auto handle = run_task(client->open_file(kUser, {file}, R_OK)).value();
    simulation.run_for(open_duration);  // The session reports the open before or after the unlink.
    mutate(operation::Unlink{{directory, "file"}});
    mutate(operation::RemoveDirectory{{own.directory, "temporary"}});
    simulation.run_for(60s);
    ASSERT_TRUE(run_task(writer->get_attributes({}, directory)).has_error(ErrorCode::stale_inode));
    EXPECT_EQ(flatten_chain(run_task(client->read_file(*handle, 0, 100)).value()).view(),
              "contents");

    const auto neighbor = cluster.create_client(
        cluster.add_client_machine(CredentialRole::read_write, Confinement{"/projects/other"}), {});
    EXPECT_EQ(read_contents(*neighbor, {file}), "stale_inode");
  }
  simulation.run_for(60s);
  EXPECT_THAT(run_task(cluster.scrub_node(get_node("slave-1"))).value().problems,
              testing::IsEmpty());
}

TEST_F(ConfinedClientTest, UidsOutsideTheRangeAreNobody) {
  const Caller outsider{.uid = 3000, .gid = 3000, .is_checked_by_host = true};
  const InodeId file = create_file({own.directory, "private"}, "contents", S_IFREG | 0600);
  mutate(operation::SetAttributes{.location = {file}, .uid = outsider.uid});
  EXPECT_EQ(read_contents(*client, {file}, outsider), "access_denied");
  const query::ReadFile read{.location = {file}, .size = 1, .is_open = true};
  EXPECT_TRUE(run_task(client->query(outsider, read)).has_error(ErrorCode::access_denied));
  const query::FetchInodes fetch{.files = {file}, .checks_caller = false};
  EXPECT_TRUE(run_task(client->query(outsider, fetch)).value().at(0).extents.empty());
  EXPECT_TRUE(run_task(client->mutate(outsider, operation::SetAttributes{{file}, 0666}))
                  .has_error(ErrorCode::not_permitted));
  for (const uint32_t uid : {0, 1999, 2000, 2999, 3000}) {
    const operation::Create create{{own.directory, std::to_string(uid)}, S_IFREG | 0600};
    EXPECT_EQ(run_task(client->mutate({.uid = uid}, create)).value().attributes->uid,
              uid / 1000 == 2 ? uid : kNobodyId);
  }
}

TEST_F(ConfinedClientTest, ItCannotWidenItsOwnLimits) {
  const Caller caller{.uid = 2000, .confinement = Confinement{"/"}};
  EXPECT_EQ(read_contents(*client, {other.file}, caller), "stale_inode");
  EXPECT_TRUE(run_task(client->mutate(caller, operation::Unlink{{other.directory, "file"}}))
                  .has_error(ErrorCode::stale_inode));
}

TEST_F(ConfinedClientTest, WatchesShowNothingOutside) {
  const Txid txid = get_last_change_txid(kRootInode);
  const auto make_watch = [&](InodeId inode) {
    return Watch{inode, compute_fingerprint(run_task(writer->get_attributes({}, inode)).value()),
                 txid};
  };
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const std::string& name = node->get_descriptor().name;
    SCOPED_TRACE(name);
    const InodeId directory = create_directory({own.directory, name});
    const InodeId file = create_file({directory, "file"});
    RpcChannel channel(machine, machine.get_network(), node->get_descriptor(),
                       TrafficClass::control);
    UpdateSubscriptionRequest request{
        .subscription = 1,
        .added = {make_watch(directory), make_watch(file), make_watch(other.file), {projects}},
        .lists_all_changes = true};
    // Returns the inodes that are reported as absent, and checks that no other is reported.
    const auto list_absent_inodes = [&] {
      EXPECT_TRUE(cluster.wait_for_convergence());
      ++request.sequence;
      const SubscriptionUpdate update = run_task(channel.call(request, 20s)).value();
      request.added.clear();
      request.acknowledged_txid = update.txid;
      EXPECT_FALSE(update.changed_inodes);
      std::vector<InodeId> inodes;
      for (const InodeChange& change : update.changes) {
        EXPECT_FALSE(change.attributes || change.changed_entries);
        inodes.push_back(change.inode);
      }
      return inodes;
    };
    EXPECT_THAT(list_absent_inodes(), testing::UnorderedElementsAre(other.file, projects));
    append_text(other.file, "text");
    EXPECT_THAT(list_absent_inodes(), testing::IsEmpty());
    mutate(operation::Rename{{own.directory, name}, {other.directory, name}});
    append_text(file, "text");
    EXPECT_THAT(list_absent_inodes(), testing::UnorderedElementsAre(directory, file));
    create_file({directory, "secret"});
    append_text(file, "text");
    EXPECT_THAT(list_absent_inodes(), testing::IsEmpty());
  }
}

TEST_F(ConfinedClientTest, APinShowsOnlyItsDirectory) {
  const Txid txid = send_operation(operation::PinTree{1, 1min}).value().pinned_txid;
  EXPECT_TRUE(run_task(client->read_file(kUser, {own.file}, 0, 1, txid)));
  EXPECT_TRUE(run_task(client->read_file(kUser, {other.file}, 0, 1, txid))
                  .has_error(ErrorCode::stale_inode));
  EXPECT_TRUE(send_operation(operation::RenewPins{1, 1min, 0}));
}

TEST_F(ConfinedClientTest, EachKindOfClientWritesAndFollowsChanges) {
  const std::string contents = make_random_bytes(kMiB);
  const client::ClientOptions options[] = {{.preferred_node = "master-2"},
                                           {.preferred_node = "slave-1", .is_strict = true},
                                           {.preferred_node = "cache-1", .is_writable = true}};
  for (const client::ClientOptions& option : options) {
    const auto user = cluster.create_client(machine, option);
    const operation::Create create{.location = {own.subdirectory, option.preferred_node},
                                   .mode = S_IFREG | 0644,
                                   .access_mask = R_OK | W_OK};
    const auto handle = run_task(user->create_file(kUser, create)).value();
    ASSERT_TRUE(run_task(user->write_file(*handle, 0, Buffer::copy_from(contents))));
    ASSERT_TRUE(run_task(user->set_lock(*handle, {.type = LockType::exclusive}, false)));
    EXPECT_TRUE(read_contents(*user, create.location) == contents);
    for (uint64_t size = 1; size < 5; ++size) {
      mutate(operation::SetAttributes{.location = {own.file}, .size = size});
      ASSERT_TRUE(run_task(user->wait_for_newest_txid()));
      EXPECT_EQ(run_task(user->lookup(kUser, own.directory, "file")).value().size, size);
    }
    run_task(user->close_session());
  }
}

}  // namespace
}  // namespace quorumfs
