#include "test_volume.h"

namespace quorumfs::fs {
namespace {

class CompactionTest : public VolumeTest {
 protected:
  void run_successfully(Operation operation) {
    EXPECT_OUTCOME(success, run_mutation(std::move(operation)));
  }

  void truncate_file(uint64_t size) {
    run_successfully(operation::SetAttributes{.location = file, .size = size});
  }

  Txid create_snapshot() {
    run_successfully(operation::CreateSnapshot{"snapshot"});
    return tree.get_txid();
  }

  Location clone_range(const std::string& path, uint64_t offset, uint64_t size, Txid snapshot = 0) {
    Location clone{create_file(path)};
    run_successfully(operation::CloneRange{file, snapshot, offset, clone, 0, size});
    return clone;
  }

  CommandBody prepare_compaction() { return prepare_compactions().at(0); }

  const std::string data = make_random_bytes(kMiB);
  const Location file{create_file("file", data)};
};

TEST_F(CompactionTest, FreesUnusedBytesAndKeepsAttributesAndTotals) {
  run_successfully(operation::Allocate{file, 1000, kMiB - 3000, true, true});
  const std::string expected = read_file(file);
  const Attributes attributes = get_attributes("file");
  const Txid change_txid = tree.get_txid();
  EXPECT_OUTCOME(success, apply_command(prepare_compaction()));
  EXPECT_LT(get_usage().live_bytes, 4000U);
  EXPECT_TRUE(read_file(file) == expected);
  EXPECT_EQ(get_attributes("file"), attributes);
  EXPECT_EQ(answer_query(query::GetDirectoryTotals{})->last_change_txid, change_txid);
  EXPECT_EQ(count_records(KeySpace::sparse_chunk), 0U);
}

TEST_F(CompactionTest, WaitsForAWholeCloneAndKeepsPartialClonesShared) {
  clone_range("whole", 0, kMiB);
  const Location partial = clone_range("partial", 50'000, 100'000);
  truncate_file(100'000);
  EXPECT_THAT(prepare_compactions(), testing::IsEmpty());
  run_successfully(operation::Unlink{locate_path("whole")});
  finish_follow_ups();
  EXPECT_OUTCOME(success, apply_command(prepare_compaction()));
  EXPECT_LT(get_usage().live_bytes, 152'000U);
  EXPECT_TRUE(read_file(file) == data.substr(0, 100'000));
  EXPECT_TRUE(read_file(partial) == data.substr(50'000, 100'000));
}

TEST_F(CompactionTest, KeepsAWriteThatFollowsTheCopy) {
  truncate_file(10'000);
  const CommandBody compaction = prepare_compaction();
  const CommandBody duplicate = prepare_compaction();
  write_file("file", 5000, "new");
  EXPECT_OUTCOME(success, apply_command(compaction));
  EXPECT_OUTCOME(retry, apply_command(compaction));
  EXPECT_OUTCOME(retry, apply_command(duplicate));
  EXPECT_TRUE(read_file(file) == data.substr(0, 10'000).replace(5000, 3, "new"));
}

TEST_F(CompactionTest, RejectsACopyThatLacksARangeRestoredFromASnapshot) {
  const Txid snapshot = create_snapshot();
  truncate_file(10'000);
  const CommandBody compaction = prepare_compaction();
  const Location restored = clone_range("restored", 9000, 2000, snapshot);
  EXPECT_OUTCOME(retry, apply_command(compaction));
  EXPECT_EQ(count_records(KeySpace::chunk), 1U);
  EXPECT_OUTCOME(success, apply_command(prepare_compaction()));
  EXPECT_TRUE(read_file(restored) == data.substr(9000, 2000));
  EXPECT_TRUE(read_file(file, snapshot) == data);
}

TEST_F(CompactionTest, SnapshotDefersAChunkOfWhichAQuarterIsUsed) {
  truncate_file(kMiB / 4);
  const CommandBody compaction = prepare_compaction();
  create_snapshot();
  EXPECT_THAT(prepare_compactions(), testing::IsEmpty());
  EXPECT_OUTCOME(retry, apply_command(compaction));
  run_successfully(operation::DeleteSnapshot{"snapshot"});
  EXPECT_OUTCOME(success, apply_command(prepare_compaction()));
}

TEST_F(CompactionTest, RunsOnAFullVolumeOnlyIfItFreesSpace) {
  truncate_file(10'000);
  create_snapshot();
  const CommandBody compaction = prepare_compaction();
  EXPECT_OUTCOME(success, apply_command(SetCapacity{1000}));
  EXPECT_OUTCOME(no_space, apply_command(compaction));
  EXPECT_THAT(prepare_compactions(), testing::IsEmpty());
  run_successfully(operation::DeleteSnapshot{"snapshot"});
  EXPECT_OUTCOME(success, apply_command(prepare_compaction()));
}

TEST_F(CompactionTest, RejectsACopyFromAnEarlierEpoch) {
  truncate_file(10'000);
  const CommandBody compaction = prepare_compaction();
  apply_commands({}, consensus::Membership{.epoch = 2});
  EXPECT_OUTCOME(retry, apply_command(compaction));
}

TEST_F(CompactionTest, KeepsTheVisibilityOfExtentsUnderAPendingPunch) {
  for (uint64_t offset = 0; offset < 100'000; offset += 1000) write_file("file", offset, "x");
  truncate_file(0);
  write_file("file", 70'000, data);
  run_successfully(operation::Allocate{file, 80'000, 2 * kMiB, true, true});
  const std::string expected = read_file(file);
  ASSERT_EQ(count_records(KeySpace::job), 1U);
  ASSERT_EQ(apply_commands(prepare_compactions()).results.size(), 2U);
  EXPECT_EQ(count_records(KeySpace::sparse_chunk), 0U);
  EXPECT_TRUE(read_file(file) == expected);
}

}  // namespace
}  // namespace quorumfs::fs
