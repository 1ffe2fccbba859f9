#include "base/codec.h"
#include "fs/operations/mutation_checks.h"
#include "fs/operations/replacements.h"
#include "protocol/position_lease.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::Create;
using operation::RenewSession;
using testing::ElementsAre;
using testing::IsEmpty;

class SessionTest : public VolumeTest {
 protected:
  Result<MutationResult> set_lock(TestClient& holder, LockType type, uint64_t begin, uint64_t end,
                                  LockFamily family = LockFamily::fcntl) {
    return run_mutation(holder, operation::SetLock{file, {family, type, 1, begin, end}});
  }

  LeaseScope acquire_lease(TestClient& holder, LeaseScope scope) {
    return run_mutation(holder, operation::AcquireLease{{directory}, scope}).value().lease_scope;
  }

  std::vector<InodeId> get_recalled_directories() { return read_recalls().directories; }

  LeaseRecalls read_recalls() {
    return *read_records([&](auto& source) { return read_lease_recalls(source, client.session); });
  }

  std::vector<Replacement> list_replacements(bool is_revoked = false) {
    return std::get<std::vector<Replacement>>(*read_records([&](auto& source) {
      return run_query(source, {}, query::ListReplacements{file, is_revoked});
    }));
  }

  TestClient client = open_client();
  InodeId file = create_file("file");
  InodeId directory = create_directory("directory");
  operation::Write append{.location = {file}, .appends = true};
  operation::Rename rename{locate_path("directory"), locate_path("renamed")};
};

TEST_F(SessionTest, ReorderedCopiesRunOnceAndGetTheFirstResult) {
  constexpr size_t kRequestCount = 500;
  std::vector<ClientMutation> copies;
  for (size_t index = 0; index < kRequestCount; ++index) {
    ClientMutation mutation = client.make_mutation(append, "x");
    mutation.id.sequence_floor = 1;
    copies.insert(copies.end(), 3, mutation);
  }
  std::ranges::shuffle(copies, simulation.get_random());
  std::map<uint64_t, std::string> first_results;
  for (auto batch = copies.begin(); batch != copies.end(); batch += 50) {
    for (const auto& [index, result, claim_txid] : apply_commands({batch, batch + 50}).results) {
      const std::string encoded = encode_to_string(result);
      EXPECT_EQ(first_results.emplace(batch[index].id.sequence, encoded).first->second, encoded);
    }
  }
  EXPECT_EQ(get_attributes("file").size, kRequestCount);

  for (int count = 0; count < 3; ++count) {
    EXPECT_OUTCOME(success, run_mutation(client, RenewSession()));
  }
  EXPECT_EQ(count_records(KeySpace::session_part), 2U);
  EXPECT_OUTCOME(invalid_argument, apply_command(copies.front()));
}

TEST_F(SessionTest, ReorderedCopiesRunOnceAcrossRestarts) {
  constexpr size_t kRequestCount = 2500;  // More than UnusedSequences tracks.
  constexpr size_t kBatchSize = 50;
  std::vector<ClientMutation> copies;
  for (size_t index = 0; index < kRequestCount; ++index) {
    ClientMutation mutation = client.make_mutation(append, "x");
    mutation.id.sequence_floor = 1;
    for (const size_t max_distance : {40, 3000}) {
      const size_t distance = simulation.get_random().draw_index(max_distance);
      copies.insert(copies.end() - std::min(distance, copies.size()), mutation);
    }
  }
  for (auto batch = copies.begin(); batch != copies.end(); batch += kBatchSize) {
    apply_commands({batch, batch + kBatchSize});
    if (simulation.get_random().draw_bool(0.05)) {
      EXPECT_OUTCOME(success, simulation.run_task(applier.load_applied_state()));
    }
  }
  EXPECT_EQ(get_attributes("file").size, kRequestCount);
}

TEST_F(SessionTest, ErrorsAreStoredToo) {
  const ClientMutation unlink = client.make_mutation(operation::Unlink{locate_path("later")});
  EXPECT_OUTCOME(not_found, apply_command(unlink));
  create_file("later");
  EXPECT_OUTCOME(not_found, apply_command(unlink));
}

TEST_F(SessionTest, SessionServesOnlyItsOwnerUntilItExpires) {
  ClientMutation foreign = client.make_mutation(append, "x");
  foreign.owner = compute_owner("another credential");
  EXPECT_OUTCOME(unauthorized, apply_command(foreign));
  EXPECT_OUTCOME(success, run_mutation(client, RenewSession()));
  apply_commands({ExpireSession{client.session, 0}});
  EXPECT_OUTCOME(success, run_mutation(client, append, "x"));
  apply_commands({ExpireSession{client.session, 1}});
  EXPECT_OUTCOME(session_expired, run_mutation(client, append, "x"));
}

TEST_F(SessionTest, EndedSessionBlocksNobodyAndLeavesNoRecords) {
  EXPECT_OUTCOME(success, set_lock(client, LockType::exclusive, 0, 10));
  EXPECT_OUTCOME(success, run_mutation(client, RenewSession{{file}}));
  acquire_lease(client, LeaseScope::files);
  EXPECT_OUTCOME(success, run_mutation(client, operation::CloseSession()));
  EXPECT_OUTCOME(success, set_lock(root, LockType::exclusive, 0, 10));
  EXPECT_OUTCOME(success, run_mutation(rename));
  acquire_lease(root, LeaseScope::binding);
  EXPECT_OUTCOME(success, run_mutation(operation::CloseSession()));
  finish_follow_ups();
  for (const KeySpace space : {KeySpace::session, KeySpace::session_part, KeySpace::lease,
                               KeySpace::lock, KeySpace::opener}) {
    EXPECT_EQ(count_records(space), 0U);
  }
}

TEST_F(SessionTest, OrphanStaysWhileItIsOpenOrAboveTheWatermark) {
  const Txid unlink_txid = run_mutation(operation::Unlink{locate_path("file")})->txid;
  apply_commands({RunFollowUp{unlink_txid - 1}});
  EXPECT_OUTCOME(success, run_mutation(client, RenewSession{{file}}));
  EXPECT_OUTCOME(success, run_mutation(root, RenewSession{{file}}));
  finish_follow_ups();
  EXPECT_OUTCOME(success, run_mutation(root, RenewSession{.closed_inodes = {file}}));
  finish_follow_ups();
  EXPECT_EQ(run_mutation(client, append, "data").value().attributes->link_count, 0U);
  EXPECT_EQ(read_file({file}), "data");
  EXPECT_OUTCOME(success, run_mutation(client, RenewSession{.closed_inodes = {file}}));
  finish_follow_ups();
  EXPECT_OUTCOME(stale_inode, run_mutation(client, append, "data"));
}

TEST_F(SessionTest, RangeLocksSplitAndMerge) {
  const auto find_conflict = [&](uint64_t begin) {
    const FileLock lock = *answer_query(
        query::TestLock{file, root.session, {.type = LockType::shared, .begin = begin}});
    return std::pair(lock.begin, lock.end);
  };
  EXPECT_OUTCOME(success, set_lock(client, LockType::exclusive, 0, 50));
  EXPECT_OUTCOME(success, set_lock(client, LockType::exclusive, 50, 100));
  EXPECT_THAT(find_conflict(0), testing::Pair(0, 100));
  EXPECT_OUTCOME(success, set_lock(client, LockType::shared, 20, 30));
  EXPECT_OUTCOME(success, set_lock(client, LockType::unlocked, 30, 40));
  EXPECT_THAT(find_conflict(20), testing::Pair(40, 100));
  EXPECT_OUTCOME(success, set_lock(root, LockType::shared, 20, 40));
  EXPECT_OUTCOME(would_block, set_lock(root, LockType::exclusive, 29, 40));
  EXPECT_OUTCOME(success, set_lock(root, LockType::exclusive, 0, 1, LockFamily::flock));
}

TEST_F(SessionTest, TwoFlockUpgradesDoNotDeadlock) {
  EXPECT_OUTCOME(success, set_lock(client, LockType::shared, 0, 1, LockFamily::flock));
  EXPECT_OUTCOME(success, set_lock(root, LockType::shared, 0, 1, LockFamily::flock));
  EXPECT_OUTCOME(would_block, set_lock(client, LockType::exclusive, 0, 1, LockFamily::flock));
  EXPECT_OUTCOME(success, set_lock(root, LockType::exclusive, 0, 1, LockFamily::flock));
}

TEST_F(SessionTest, BindingLeaseIsRecalledOnlyByAChangeOfTheBinding) {
  EXPECT_EQ(acquire_lease(client, LeaseScope::binding), LeaseScope::binding);
  create_file("directory/file");
  EXPECT_THAT(get_recalled_directories(), IsEmpty());

  const ClientMutation mutation = root.make_mutation(rename);
  EXPECT_THAT(apply_commands({mutation}).recalled_sessions, ElementsAre(client.session));
  EXPECT_THAT(get_recalled_directories(), ElementsAre(directory));
  EXPECT_OUTCOME(retry, apply_command(mutation));
  EXPECT_OUTCOME(retry, run_mutation(operation::SetAttributes{{directory}, 0700}));
  EXPECT_OUTCOME(success, run_mutation(client, operation::ReleaseLeases{{directory, file}}));
  EXPECT_THAT(get_recalled_directories(), IsEmpty());
  EXPECT_EQ(acquire_lease(client, LeaseScope::binding), LeaseScope::none);
  EXPECT_OUTCOME(success, apply_command(mutation));
  timestamp += 5s;
  EXPECT_EQ(acquire_lease(client, LeaseScope::binding), LeaseScope::binding);
}

TEST_F(SessionTest, ChangeOfLeasedContentsRunsAndThenNeedsAConfirmation) {
  EXPECT_EQ(acquire_lease(client, LeaseScope::contents), LeaseScope::none);
  EXPECT_EQ(
      run_mutation(client, operation::AcquireLease{{file}, LeaseScope::contents})->lease_scope,
      LeaseScope::contents);
  EXPECT_FALSE(apply_command(client.make_mutation(append, "own"))->needs_confirmations);
  EXPECT_FALSE(run_mutation(operation::SetAttributes{{file}, 0600})->needs_confirmations);

  const MutationResult first = *apply_command(root.make_mutation(append, "first"));
  const MutationResult second =
      *run_mutation(operation::SetAttributes{.location = {file}, .size = 0});
  EXPECT_TRUE(first.needs_confirmations);
  EXPECT_TRUE(second.needs_confirmations);
  EXPECT_THAT(read_recalls().files, ElementsAre(file));
  EXPECT_OUTCOME(retry, run_mutation(operation::CheckConfirmations{file, first.txid}));

  EXPECT_OUTCOME(success, run_mutation(client, operation::ConfirmContents{file, first.txid}));
  EXPECT_THAT(read_recalls().files, IsEmpty());
  EXPECT_OUTCOME(success, run_mutation(operation::CheckConfirmations{file, first.txid}));
  EXPECT_OUTCOME(retry, run_mutation(operation::CheckConfirmations{file, second.txid}));
  EXPECT_THAT(read_recalls().files, ElementsAre(file));

  // The first confirmation has voided the expiry of the first recall.
  apply_commands({ExpireLeases{client.session, 0}});
  EXPECT_OUTCOME(retry, run_mutation(operation::CheckConfirmations{file, second.txid}));
  apply_commands({ExpireLeases{client.session, 1}});
  EXPECT_OUTCOME(success, run_mutation(operation::CheckConfirmations{file, second.txid}));
  EXPECT_OUTCOME(success, run_mutation(client, operation::CloseSession()));
  finish_follow_ups();
  EXPECT_EQ(count_records(KeySpace::lease), 0U);
}

TEST_F(SessionTest, ReplacementsOutlastARevokedLeaseForSomeRenewals) {
  using testing::Field;
  ASSERT_TRUE(run_mutation(client, operation::AcquireLease{{file}, LeaseScope::contents}));
  const Txid first_txid = run_mutation(append, "x")->txid;
  apply_commands({ExpireLeases{client.session, 0}});
  finish_follow_ups();
  const Txid second_txid = run_mutation(append, "y")->txid;
  EXPECT_THAT(list_replacements(), IsEmpty());

  for (uint64_t count = 0; count < kRevokedLeaseRenewalCount; ++count) {
    EXPECT_THAT(
        list_replacements(/*is_revoked=*/true),
        ElementsAre(Field(&Replacement::txid, first_txid), Field(&Replacement::txid, second_txid)));
    ASSERT_TRUE(run_mutation(client, RenewSession()));
    finish_follow_ups();
  }
  ASSERT_TRUE(run_mutation(append, "z"));
  EXPECT_EQ(count_records(KeySpace::lease), 0U);
}

TEST_F(SessionTest, ReplacementsLastUntilEachOtherHolderHasConfirmedThem) {
  using testing::FieldsAre;
  constexpr auto kAny = testing::_;
  ASSERT_TRUE(run_mutation(append, "unleased"));
  ASSERT_TRUE(run_mutation(operation::AcquireLease{{file}, LeaseScope::contents}));
  ASSERT_TRUE(run_mutation(append, "own"));
  EXPECT_THAT(list_replacements(), IsEmpty());

  ASSERT_TRUE(run_mutation(client, operation::AcquireLease{{file}, LeaseScope::contents}));
  const Txid txid = run_mutation(append, "x")->txid;
  ASSERT_TRUE(
      run_mutation(operation::Write{.location = {file}, .unchanged_since_txid = txid}, "y"));
  ASSERT_TRUE(run_mutation(operation::SetAttributes{.location = {file}, .size = 2}));
  EXPECT_THAT(list_replacements(), ElementsAre(FieldsAre(txid, kAny, root.session, 11, 12, true),
                                               FieldsAre(kAny, kAny, root.session, 2, 12, true)));

  ASSERT_TRUE(run_mutation(client, operation::ConfirmContents{file, txid}));
  for (size_t count = 1; count < kMaxReplacementCount; ++count)
    ASSERT_TRUE(run_mutation(append, "z"));
  EXPECT_THAT(list_replacements().front(), FieldsAre(kAny, kAny, root.session, 2, 12, true));
  ASSERT_TRUE(run_mutation(append, "z"));
  EXPECT_EQ(list_replacements().size(), kMaxReplacementCount);
  EXPECT_THAT(list_replacements().front(), FieldsAre(kAny, kAny, root.session, 2, 12, false));

  ASSERT_TRUE(run_mutation(operation::ReleaseLeases{{file}}));
  ASSERT_TRUE(run_mutation(client, operation::ReleaseLeases{{file}}));
  EXPECT_EQ(count_records(KeySpace::lease), 0U);
}

TEST_F(SessionTest, RangeUnreplacedFailsAfterAnOverlappingChangeOrAConfirmation) {
  const Txid txid =
      run_mutation(client, operation::AcquireLease{{file}, LeaseScope::contents})->txid;
  const auto write_byte = [&](uint64_t offset) {
    ClientMutation write = client.make_mutation(operation::Write{{file}, offset}, "s");
    write.preconditions = {precondition::RangeUnreplaced{file, offset, offset + 1, txid}};
    return apply_command(write);
  };
  const Txid write_txid = run_mutation(operation::Write{{file}, 1}, "w")->txid;
  EXPECT_OUTCOME(success, write_byte(0));
  EXPECT_OUTCOME(would_block, write_byte(1));
  EXPECT_OUTCOME(success, write_byte(2));
  ASSERT_TRUE(run_mutation(client, operation::ConfirmContents{file, write_txid}));
  EXPECT_OUTCOME(would_block, write_byte(2));
}

TEST_F(SessionTest, ContentsLeaseDoesNotConfirmTheTransactionOfItsGrant) {
  const auto entry =
      apply_commands({client.make_mutation(operation::AcquireLease{{file}, LeaseScope::contents}),
                      root.make_mutation(append, "x")});
  EXPECT_OUTCOME(retry,
                 run_mutation(operation::CheckConfirmations{file, entry.changes.change_set.txid}));
}

TEST_F(SessionTest, GrantsAndReleasesChangeNoInodeRecord) {
  for (const Operation& change :
       {Operation(operation::AcquireLease{{directory}, LeaseScope::binding}),
        Operation(operation::AcquireLease{{directory}, LeaseScope::files}),
        Operation(operation::AcquireLease{{file}, LeaseScope::contents}),
        Operation(operation::ReleaseLeases{{directory, file}})}) {
    const AppliedEntry entry = apply_commands({client.make_mutation(change)});
    EXPECT_THAT(select_changes(entry.changes.change_set, KeySpace::lease), testing::Not(IsEmpty()));
    EXPECT_THAT(select_changes(entry.changes.change_set, KeySpace::inode), IsEmpty());
  }
}

TEST_F(SessionTest, RestoredLeasesCoverEachFileThatStillExists) {
  const operation::RestoreLeases restore{{InodeId{1'000'000}, file}};
  EXPECT_EQ(run_mutation(client, restore).value().lease_scope, LeaseScope::contents);
  EXPECT_TRUE(run_mutation(append, "text").value().needs_confirmations);
  EXPECT_THAT(read_recalls().files, ElementsAre(file));

  TestVolume released_volume(0, /*semantics_version=*/1);
  EXPECT_OUTCOME(version_mismatch, released_volume.run_mutation(restore));
}

TEST_F(SessionTest, PositionLeaseDelaysOnlyTheAcknowledgementOfARename) {
  const InodeId position = to_position_id(directory);
  EXPECT_EQ(run_mutation(client, operation::RestoreLeases{{position}}).value().lease_scope,
            LeaseScope::contents);
  EXPECT_EQ(acquire_lease(client, LeaseScope::binding), LeaseScope::binding);
  EXPECT_OUTCOME(success, run_mutation(client, operation::ReleaseLeases{{directory}}));
  EXPECT_FALSE(run_mutation(Create{{directory, "other"}, S_IFREG}).value().needs_confirmations);

  const MutationResult rename =
      run_mutation(operation::Rename{locate_path("directory"), locate_path("moved")}).value();
  EXPECT_TRUE(rename.needs_confirmations);
  EXPECT_EQ(rename.attributes->move_count, 1U);
  EXPECT_THAT(read_recalls().files, ElementsAre(position));
  EXPECT_OUTCOME(retry, run_mutation(operation::CheckConfirmations{position, rename.txid}));
  EXPECT_OUTCOME(success, run_mutation(client, operation::ConfirmContents{position, rename.txid}));
  EXPECT_OUTCOME(success, run_mutation(operation::CheckConfirmations{position, rename.txid}));
}

TEST_F(SessionTest, LeaseOnFilesBlocksOnlyOtherSessions) {
  EXPECT_EQ(acquire_lease(client, LeaseScope::files), LeaseScope::files);
  EXPECT_OUTCOME(success, run_mutation(client, Create{{directory, "own"}, S_IFREG}));
  EXPECT_OUTCOME(retry, run_mutation(Create{{directory, "other"}, S_IFREG}));
  EXPECT_OUTCOME(retry, run_mutation(operation::Link{{file}, {directory, "other"}}));
  EXPECT_OUTCOME(retry, run_mutation(operation::Rename{locate_path("file"), {directory, "other"}}));
  EXPECT_OUTCOME(retry, run_mutation(operation::Unlink{{directory, "own"}}));
  apply_commands({ExpireLeases{client.session, 0}});
  EXPECT_EQ(run_mutation(client, RenewSession())->lease_epoch, 2U);
  EXPECT_EQ(acquire_lease(client, LeaseScope::files), LeaseScope::renamed_files);
  EXPECT_OUTCOME(success, run_mutation(operation::Unlink{{directory, "own"}}));
  EXPECT_OUTCOME(success,
                 run_mutation(client, operation::RemoveDirectory{locate_path("directory")}));
  EXPECT_EQ(count_records(KeySpace::lease), 2U);  // The suspensions of it and of the root.
}

}  // namespace
}  // namespace quorumfs::fs
