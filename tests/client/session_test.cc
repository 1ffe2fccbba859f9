#include "client/scripted_cluster.h"

namespace quorumfs::client {
namespace {

using operation::RenewSession;
using operation::SetLock;
using SessionTest = ScriptedCluster;

TEST_F(SessionTest, ReportsOnlyTheFilesThatStayOpen) {
  start_client();
  open_file("file-short");
  auto file = open_file("file-long");
  simulation.run_for(4s);
  file.reset();
  simulation.run_for(3s);
  const auto heartbeats = list_operations<RenewSession>();
  ASSERT_EQ(mutations.size(), 2);
  EXPECT_EQ(heartbeats[0].opened_inodes, std::vector{get_inode("file-long")});
  EXPECT_EQ(heartbeats[1].closed_inodes, std::vector{get_inode("file-long")});
  EXPECT_GT(heartbeats[1].open_watermark, heartbeats[0].open_watermark);
}

TEST_F(SessionTest, AnOpenInFlightHoldsTheWatermark) {
  options.timeout = 20s;
  start_client();
  const Txid open_txid = txid;
  query_delay = 9500ms;
  const auto file = open_file();
  ASSERT_EQ(list_operations<RenewSession>().size(), 3);
  EXPECT_LE(list_operations<RenewSession>().back().open_watermark, open_txid);
}

TEST_F(SessionTest, ReportsAnUnlinkedFileBeforeItsOpenReturns) {
  start_client();
  link_count = 0;
  const auto file = open_file();
  EXPECT_EQ(list_operations<RenewSession>().at(0).opened_inodes, std::vector{file->get_inode()});
}

TEST_F(SessionTest, TheFloorPassesOnlyFinishedOrCancelledMutations) {
  start_client();
  for (Node& node : nodes) node.delay = 1s;
  auto call = std::make_optional<BackgroundCall<Result<MutationResult>>>(unlink_file());
  simulation.run_for(1ms);
  nodes[0].delay = 0s;
  ASSERT_TRUE(run_task(unlink_file()));
  EXPECT_EQ(mutations.back().id.sequence_floor, 1);
  call.reset();
  ASSERT_TRUE(run_task(unlink_file()));
  EXPECT_EQ(mutations.back().id.sequence_floor, 3);
}

class ExpiryTest : public ScriptedCluster {
 public:
  explicit ExpiryTest(bool is_fail_stop = false) {
    options.is_fail_stop = is_fail_stop;
    start_client();
  }

  void expire_session() {
    client_machine.set_paused(true);
    simulation.run_for(20s);
    expired_session_count = session_count;
    client_machine.set_paused(false);
  }

  // Returns true if both a write and a read fail with session_expired, and false if neither does.
  bool is_fenced(FileHandle& file) {
    const size_t write_count = list_operations<operation::Write>().size();
    const Status status = run_task(client->write_file(file, 0, Buffer::copy_from("text")));
    const bool has_failed = status.has_error(ErrorCode::session_expired);
    EXPECT_EQ(list_operations<operation::Write>().size(), write_count + (has_failed ? 0 : 1));
    EXPECT_EQ(run_task(client->read_file(file, 0, 1)).has_error(ErrorCode::session_expired),
              has_failed);
    return has_failed;
  }

  void lock_file(FileHandle& file, LockFamily family, LockType type = LockType::exclusive) {
    ASSERT_TRUE(run_task(client->set_lock(file, {family, type, /*owner=*/1}, false)));
  }
};

TEST_F(ExpiryTest, FencesOnlyTheHandleThatHeldAFlock) {
  const auto locked = open_file("file", R_OK | W_OK);
  const auto sibling = open_file("file", R_OK | W_OK);
  const auto other = open_file("file-2", R_OK | W_OK);
  lock_file(*locked, LockFamily::flock);
  expire_session();
  EXPECT_TRUE(is_fenced(*locked));
  EXPECT_FALSE(is_fenced(*sibling));
  EXPECT_FALSE(is_fenced(*other));
  EXPECT_TRUE(run_task(client->set_lock(*locked, {.type = LockType::shared}, false))
                  .has_error(ErrorCode::session_expired));
}

TEST_F(ExpiryTest, FencesEachHandleThatWasOpenUnderAnFcntlLock) {
  const auto locked = open_file("file", R_OK | W_OK);
  lock_file(*locked, LockFamily::fcntl);
  const auto sibling = open_file("file", R_OK | W_OK);
  expire_session();
  EXPECT_TRUE(is_fenced(*locked));
  EXPECT_TRUE(is_fenced(*sibling));
  EXPECT_FALSE(is_fenced(*open_file("file", R_OK | W_OK)));
}

TEST_F(ExpiryTest, DoesNotFenceAHandleWhoseLockWasReleased) {
  const auto file = open_file("file", R_OK | W_OK);
  lock_file(*file, LockFamily::flock);
  lock_file(*file, LockFamily::flock, LockType::unlocked);
  expire_session();
  EXPECT_FALSE(is_fenced(*file));
  lock_file(*file, LockFamily::flock);
}

TEST_F(ExpiryTest, RefusesChangesByInodeUntilTheFencedHandleIsClosed) {
  auto file = open_file("file", R_OK | W_OK);
  lock_file(*file, LockFamily::flock);
  expire_session();
  const Location location = file->get_location();
  const Operation changes[] = {operation::SetAttributes{.location = location, .mode = 0600},
                               operation::SetXattr{location, "user.name"},
                               operation::RemoveXattr{location, "user.name"}};
  for (const Operation& change : changes) {
    EXPECT_TRUE(run_task(client->mutate({}, change)).has_error(ErrorCode::session_expired));
  }
  file.reset();
  for (const Operation& change : changes) EXPECT_TRUE(run_task(client->mutate({}, change)));
}

TEST_F(ExpiryTest, ReportsTheOpenFilesToANewSessionWithoutACall) {
  const auto file = open_file("file", R_OK | W_OK);
  simulation.run_for(4s);
  expire_session();
  simulation.run_for(100ms);
  ASSERT_EQ(session_count, 2);
  EXPECT_EQ(mutations.back().id.session, SessionId{2});
  EXPECT_EQ(list_operations<RenewSession>().back().opened_inodes, std::vector{file->get_inode()});
}

TEST_F(ExpiryTest, ARefusedMutationRunsOnceInTheNextSession) {
  expired_session_count = session_count;
  EXPECT_TRUE(run_task(unlink_file()));
  EXPECT_EQ(list_operations<operation::Unlink>().size(), 1);
}

TEST_F(ExpiryTest, ARefusedMutationThatReliedOnALockIsNotRepeated) {
  const auto file = open_file("file", R_OK | W_OK);
  lock_file(*file, LockFamily::flock);
  expired_session_count = session_count;
  EXPECT_TRUE(is_fenced(*file));
}

TEST_F(ExpiryTest, AMutationThatMayHaveRunIsNotRepeated) {
  nodes[0].delay = 1s;
  BackgroundCall call(unlink_file());
  simulation.run_for(1ms);
  expired_session_count = session_count;
  simulation.run_for(100ms);
  EXPECT_TRUE(call.get_result().value().has_error(ErrorCode::timeout));
  EXPECT_EQ(list_operations<operation::Unlink>().size(), 1);
}

class FailStopTest : public ExpiryTest {
 public:
  FailStopTest() : ExpiryTest(/*is_fail_stop=*/true) {}
};

TEST_F(FailStopTest, ChangesNothingAfterAnExpiryButStillReadsAndLocks) {
  const auto file = open_file("file", R_OK | W_OK);
  EXPECT_TRUE(run_task(client->check_fail_stop()));
  expire_session();
  EXPECT_TRUE(run_task(client->write_file(*file, 0, Buffer::copy_from("text")))
                  .has_error(ErrorCode::read_only));
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::read_only));
  EXPECT_TRUE(run_task(client->check_fail_stop()).has_error(ErrorCode::read_only));
  EXPECT_TRUE(list_operations<operation::Write>().empty());
  EXPECT_TRUE(list_operations<operation::Unlink>().empty());
  EXPECT_TRUE(run_task(client->read_file(*file, 0, 1)));
  // CTDB needs its cluster lock before it runs the script that replaces the mount.
  lock_file(*open_file("file-2", R_OK | W_OK), LockFamily::fcntl);
}

TEST_F(FailStopTest, ARefusedMutationIsNotRepeatedInTheNextSession) {
  expired_session_count = session_count;
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::read_only));
  EXPECT_TRUE(list_operations<operation::Unlink>().empty());
}

TEST_F(SessionTest, ALocalLockTestReportsOnlyTheOtherOwnersOfTheClient) {
  options.tests_locks_locally = true;
  start_client();
  const auto file = open_file();
  const FileLock held{.type = LockType::shared, .owner = 1, .begin = 10, .end = 20};
  ASSERT_TRUE(run_task(client->set_lock(*file, held, false)));
  has_lock_conflict = true;  // Of another client.
  const auto test_lock = [&](LockType type, uint64_t owner, uint64_t begin, uint64_t end) {
    return run_task(client->test_lock(*file, {LockFamily::fcntl, type, owner, begin, end}))->type;
  };
  EXPECT_EQ(test_lock(LockType::exclusive, 2, 19, 30), LockType::shared);
  EXPECT_EQ(test_lock(LockType::exclusive, 2, 20, 30), LockType::unlocked);
  EXPECT_EQ(test_lock(LockType::exclusive, 2, 0, 10), LockType::unlocked);
  EXPECT_EQ(test_lock(LockType::exclusive, 1, 0, 30), LockType::unlocked);
  EXPECT_EQ(test_lock(LockType::shared, 2, 0, 30), LockType::unlocked);

  // A waiter still polls the cluster, instead of repeating its mutation.
  simulation.schedule_event(5s, [&] { has_lock_conflict = false; });
  EXPECT_TRUE(run_task(client->set_lock(*file, {.type = LockType::shared, .owner = 2}, true)));
  EXPECT_EQ(list_operations<SetLock>().size(), 3);
}

TEST_F(SessionTest, ClosesASessionThatIsStillOpening) {
  client = Client::create(client_machine, client_machine.get_network(), options).value();
  for (Node& node : nodes) node.delay = 100ms;
  {
    const BackgroundCall call(unlink_file());
    simulation.run_for(50ms);
  }
  run_task(client->close_session());
  EXPECT_EQ(session_count, 1);
  EXPECT_EQ(list_operations<operation::CloseSession>().size(), 1);
}

TEST_F(SessionTest, AClosedSessionDoesNotRetryItsOpening) {
  client = Client::create(client_machine, client_machine.get_network(), options).value();
  for (Node& node : nodes) node.refusal = ErrorCode::read_only;
  EXPECT_TRUE(run_task(unlink_file()).has_error(ErrorCode::read_only));
  run_task(client->close_session());
  for (Node& node : nodes) node.refusal.reset();
  simulation.run_for(60s);
  EXPECT_EQ(session_count, 0);
}

TEST_F(SessionTest, ClosingGivesUpWithoutAQuorum) {
  start_client();
  for (Node& node : nodes) node.refusal = ErrorCode::no_quorum;
  const MonotonicTime start_time = simulation.get_time();
  run_task(client->close_session());
  EXPECT_LT(simulation.get_time() - start_time, 1100ms);
}

TEST_F(SessionTest, ABlockingLockOutlastsTheTimeout) {
  start_client();
  const auto file = open_file();
  has_lock_conflict = true;
  simulation.schedule_event(3 * options.timeout, [&] { has_lock_conflict = false; });
  EXPECT_TRUE(run_task(client->set_lock(*file, {.type = LockType::exclusive}, true)));
  EXPECT_EQ(list_operations<SetLock>().size(), 2);
}

TEST_F(SessionTest, ReleasesLocksOnlyIfTheOwnerHasAny) {
  start_client();
  const auto file = open_file();
  ASSERT_TRUE(run_task(client->set_lock(*file, {.type = LockType::shared, .owner = 1}, false)));
  for (const uint64_t owner : {2, 1, 1}) {
    ASSERT_TRUE(run_task(client->release_locks(*file, LockFamily::fcntl, owner)));
  }
  EXPECT_EQ(list_operations<SetLock>().size(), 2);
}

TEST_F(SessionTest, ACancelledLockRestoresThePreviousOnes) {
  start_client();
  const auto file = open_file();
  ASSERT_TRUE(run_task(client->set_lock(*file, {.type = LockType::shared, .end = 10}, false)));
  nodes[0].delay = 3ms;
  {
    const BackgroundCall call(
        client->set_lock(*file, {.type = LockType::exclusive, .begin = 5, .end = 20}, false));
    simulation.run_for(1ms);
  }
  simulation.run_for(100ms);
  const auto steps = list_operations<SetLock>();
  ASSERT_EQ(steps.size(), 4);
  const auto describe_lock = [](const FileLock& lock) {
    return std::tuple(lock.type, lock.begin, lock.end);
  };
  EXPECT_EQ(describe_lock(steps[2].lock), std::tuple(LockType::unlocked, 10U, 20U));
  EXPECT_EQ(describe_lock(steps[3].lock), std::tuple(LockType::shared, 5U, 10U));
}

}  // namespace
}  // namespace quorumfs::client
