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

TEST_F(CompactionTest, CountsOverlappingExtentsOnce) {
  std::vector<Location> clones(20);
  for (uint64_t index = 0; index < clones.size(); ++index) {
    clones[index] = clone_range(std::to_string(index), 1000 * (index / 2), 64 * kKiB);
  }
  truncate_file(0);
  EXPECT_OUTCOME(success, apply_command(prepare_compaction()));
  EXPECT_LT(get_usage().live_bytes, 82'000U);
  EXPECT_THAT(prepare_compactions(), testing::IsEmpty());
  for (uint64_t index = 0; index < clones.size(); ++index) {
    EXPECT_TRUE(read_file(clones[index]) == data.substr(1000 * (index / 2), 64 * kKiB));
  }
}

TEST_F(CompactionTest, JoinsClonesThatAreAdjacentInTheirChunk) {
  const Location clone{create_file("clone")};
  constexpr uint64_t kPieceSize = kMiB / 8;
  for (const uint64_t index : {1, 0, 2, 7, 5, 6, 4, 3}) {
    const uint64_t offset = index * kPieceSize;
    run_successfully(operation::CloneRange{file, 0, offset, clone, 5 + offset, kPieceSize});
  }
  EXPECT_EQ(answer_query(query::ReadFile{clone, 0, 2 * kMiB})->extents.size(), 1U);
  EXPECT_EQ(count_records(KeySpace::partial_extent), 0U);
  EXPECT_TRUE(read_file(clone) == std::string(5, '\0') + data);
}

// Like a delta tool, each generation clones its predecessor in pieces, around one insertion.
TEST_F(CompactionTest, ExtentsGrowOnlyWithTheChangesOfEachGeneration) {
  constexpr size_t kGenerationCount = 40;
  constexpr uint64_t kPieceSize = 128 * kKiB;
  std::string expected = data;
  std::string path = "file";
  for (size_t generation = 0; generation < kGenerationCount; ++generation) {
    const Location source = locate_path(std::exchange(path, std::to_string(generation)));
    const Location next{create_file(path)};
    const uint64_t position = simulation.get_random().draw_index(expected.size());
    const std::string insertion = make_random_bytes(5000 + generation);
    for (uint64_t offset = 0; offset < expected.size();) {
      const bool is_before = offset < position;
      const uint64_t size = is_before ? std::min(kPieceSize, position - offset) : kPieceSize;
      const uint64_t shift = is_before ? 0 : insertion.size();
      offset +=
          run_mutation(operation::CloneRange{source, 0, offset, next, offset + shift, size})->size;
    }
    write_file(path, position, insertion);
    expected.insert(position, insertion);
    run_successfully(operation::Unlink{source});
    finish_follow_ups();
    apply_commands(prepare_compactions());
  }
  EXPECT_TRUE(read_file(locate_path(path)) == expected);
  const FileContents contents =
      answer_query(query::ReadFile{locate_path(path), 0, 2 * kMiB}).value();
  EXPECT_LE(contents.extents.size(), 2 * kGenerationCount + 1);
  EXPECT_LT(get_usage().live_bytes, expected.size() * 1.05);
}

TEST(CompactionSemantics, Version3NeitherJoinsExtentsNorCountsTheirUnion) {
  TestVolume volume(0, 3);
  const Location file{volume.create_file("file", make_random_bytes(kMiB))};
  for (int index = 0; index < 8; ++index) {
    const Location clone{volume.create_file(std::to_string(index))};
    for (const uint64_t offset : {0, 40'000}) {
      volume.run_mutation(operation::CloneRange{file, 0, offset, clone, offset, 40'000}).value();
    }
  }
  volume.run_mutation(operation::SetAttributes{.location = file, .size = 0}).value();
  EXPECT_EQ(volume.count_records(KeySpace::partial_extent), 16U);
  EXPECT_THAT(volume.prepare_compactions(), testing::IsEmpty());

  // The next change of the chunk's extents applies the new rule.
  volume.apply_command(RaiseSemanticsVersion{4}).value();
  volume.run_mutation(operation::SetAttributes{.location = locate_path("0"), .size = 0}).value();
  EXPECT_EQ(volume.prepare_compactions().size(), 1U);
  EXPECT_THAT(volume.find_problems(), testing::IsEmpty());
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
