#include "chunk/chunk_codec.h"
#include "chunk/segment.h"
#include "fs/schema/chunk_table.h"
#include "fs/schema/reader.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::CloneRange;
using operation::CreateSnapshot;
using operation::DeleteSnapshot;
using operation::SetAttributes;
using operation::Unlink;
using operation::Write;

constexpr size_t kExtentSize = 1100;  // Too large to be inline.

class DataTest : public VolumeTest {
 protected:
  std::string append_pieces(size_t piece_count, size_t piece_size) {
    const std::string bytes = make_random_bytes(piece_count * piece_size);
    std::vector<CommandBody> commands;
    for (size_t offset = 0; offset < bytes.size(); offset += piece_size) {
      commands.emplace_back(root.make_mutation(Write{.location = file, .appends = true},
                                               bytes.substr(offset, piece_size)));
    }
    apply_commands(std::move(commands));
    return bytes;
  }

  size_t count_changes(Operation operation) {
    const AppliedEntry applied = apply_commands({root.make_mutation(std::move(operation))});
    EXPECT_OUTCOME(success, applied.results[0].result);
    return applied.changes.change_set.changes.size();
  }

  Location file{create_file("file")};
};

TEST_F(DataTest, TinyAppendsLeaveFewRecords) {
  const std::string expected = append_pieces(5000, 53);
  EXPECT_EQ(read_file(file), expected);
  EXPECT_EQ(answer_query(query::ReadFile{file, 0, UINT64_MAX})->extents.size(), 6U);
}

TEST_F(DataTest, EachWriteChangesTheModifyTimeEvenIfTheClockStepsBack) {
  write_file("file", 0, "a");
  const WallTime first_time = get_attributes("file").modify_time;
  timestamp -= 1s;
  const AppliedEntry applied =
      apply_commands({root.make_mutation(Write{file}, "b"), root.make_mutation(Write{file}, "c")});
  EXPECT_LT(first_time, applied.results[0].result->attributes->modify_time);
  EXPECT_LT(applied.results[0].result->attributes->modify_time, get_attributes("file").modify_time);
}

TEST_F(DataTest, SeeksInASparseFile) {
  const uint64_t offset = 1024 * kGiB;
  write_file("file", 0, "head");
  write_file("file", offset, "tail");
  EXPECT_OUTCOME(success, run_mutation(operation::Allocate{file, offset, 100}));
  EXPECT_EQ(get_attributes("file").allocated_size, 8U);
  EXPECT_EQ(answer_query(query::SeekExtent{file, 1, true}).value(), 4U);
  EXPECT_EQ(answer_query(query::SeekExtent{file, 4, false}).value(), offset);
  EXPECT_OUTCOME(no_such_offset, answer_query(query::SeekExtent{file, offset + 4, false}));
  EXPECT_OUTCOME(no_such_offset, answer_query(query::SeekExtent{file, offset + 100, true}));
  EXPECT_OUTCOME(file_too_large, run_mutation(Write{file, kMaxFileSize}, "x"));
}

TEST_F(DataTest, LargeTruncationIsBoundedAndAtomic) {
  std::string expected = append_pieces(1000, kExtentSize).substr(0, 10);
  EXPECT_LT(count_changes(SetAttributes{.location = file, .size = 10}), 200U);
  const std::string data = make_random_bytes(5000, 2);
  write_file("file", 800'000, data);
  expected.resize(800'000);
  expected += data;
  EXPECT_TRUE(read_file(file) == expected);
  EXPECT_THAT(find_problems(), testing::IsEmpty());

  finish_follow_ups();
  EXPECT_TRUE(read_file(file) == expected);
  EXPECT_EQ(get_attributes("file").allocated_size, 5010U);
  EXPECT_EQ(count_records(KeySpace::chunk), 2U);
}

TEST_F(DataTest, WriteOverManyExtentsCanBeReadAndChangedAtOnce) {
  append_pieces(256, 4 * kKiB);
  std::string expected = make_random_bytes(kMiB, 2);
  write_file("file", 0, expected);
  EXPECT_EQ(answer_query(query::ReadFile{file, 500'000, 10})->extents.size(), 1U);
  write_file("file", 500'000, "new");
  EXPECT_TRUE(read_file(file) == expected.replace(500'000, 3, "new"));
}

TEST_F(DataTest, WriteThatLeavesHiddenRecordsIsVisibleAndDelaysChangesOfItsRange) {
  std::string expected = append_pieces(1, 50'000);
  for (size_t offset = 0; offset < expected.size(); offset += 50) {
    write_file("file", offset, "x");
    expected[offset] = 'x';
  }
  const std::string data = make_random_bytes(40'000, 2);
  write_file("file", 5010, data);
  expected.replace(5010, data.size(), data);
  for (uint64_t offset = 0; offset < data.size(); offset += 999) {
    const FileContents contents = answer_query(query::ReadFile{file, 5010 + offset, 1}).value();
    ASSERT_EQ(contents.extents.size(), 1U);
    EXPECT_EQ(contents.extents[0].range.chunk.logical_size, data.size());
  }
  EXPECT_OUTCOME(retry, run_mutation(Write{file, 5008}, "new"));
  EXPECT_OUTCOME(retry, run_mutation(SetAttributes{.location = file, .size = 45'009}));
  write_file("file", 45'010, "new");
  EXPECT_TRUE(read_file(file) == expected.replace(45'010, 3, "new"));
  EXPECT_THAT(find_problems(), testing::IsEmpty());

  finish_follow_ups();
  write_file("file", 5008, "new");
  EXPECT_TRUE(read_file(file) == expected.replace(5008, 3, "new"));
}

TEST_F(DataTest, LargeUnlinkNeverShowsAPartialFile) {
  append_pieces(1000, kExtentSize);
  EXPECT_LT(count_changes(Unlink{locate_path("file")}), 10U);
  EXPECT_EQ(get_usage().reclaimable_bytes, 1000 * kExtentSize);
  EXPECT_LT(apply_commands({RunFollowUp{tree.get_txid()}}).changes.change_set.changes.size(), 200U);
  EXPECT_OUTCOME(stale_inode, answer_query(query::ReadFile{file, 0, 1}));
  EXPECT_THAT(find_problems(), testing::IsEmpty());
  finish_follow_ups();
  EXPECT_EQ(count_records(KeySpace::chunk), 0U);
}

TEST_F(DataTest, StoredChunkNeedsTheCurrentEpochAndAnOpenSegment) {
  const std::string data = make_random_bytes(100'000);
  const Buffer encoded = chunk::encode_chunk(data);
  ClientMutation write = root.make_mutation(Write{file});
  const auto send_write = [&](SegmentId segment, uint64_t epoch) {
    ChunkReference chunk = chunk::describe_chunk(encoded.view()).value();
    chunk.id = {segment, 4096};
    chunks[chunk.id] = encoded;
    write.data = StoredChunk{chunk, epoch};
    return apply_command(write);
  };
  const SegmentId sealed_segment{UINT64_MAX};
  const SegmentId open_segment{UINT64_MAX - 1};
  apply_commands({SealSegment{sealed_segment}}, consensus::Membership{.epoch = 2});
  EXPECT_OUTCOME(retry, send_write(open_segment, 1));
  EXPECT_OUTCOME(retry, send_write(sealed_segment, 2));
  EXPECT_OUTCOME(success, send_write(open_segment, 2));
  EXPECT_TRUE(read_file(file) == data);
}

TEST_F(DataTest, ReopenedSegmentTakesOnlyChunksOfItsNewGeneration) {
  const Buffer encoded = chunk::encode_chunk(make_random_bytes(100'000));
  const SegmentId segment{UINT64_MAX};
  apply_commands({}, consensus::Membership{.epoch = 2});
  const auto write_chunk = [&](uint64_t generation, uint64_t index) {
    ClientMutation write = root.make_mutation(Write{file, index * kMiB});
    ChunkReference chunk = chunk::describe_chunk(encoded.view()).value();
    chunk.id = {segment, chunk::get_generation_begin(generation) + index * kMiB};
    chunks[chunk.id] = encoded;
    write.data = StoredChunk{chunk, 2};
    return apply_command(write);
  };
  const auto read_segment = [&] {
    return read_records([&](auto& source) { return find_segment(source, segment); })->record;
  };
  EXPECT_OUTCOME(success, write_chunk(0, 0));
  apply_commands({ReopenSegment{segment, 1, 5}, SealSegment{segment}, ReopenSegment{segment, 2, 6},
                  ReopenSegment{segment, 1, 7}, ReopenSegment{segment, 1, 8}});
  EXPECT_EQ(read_segment().token, 7U);
  EXPECT_OUTCOME(retry, write_chunk(0, 1));
  EXPECT_OUTCOME(success, write_chunk(1, 1));

  // A node may be removing the file of an empty segment.
  EXPECT_OUTCOME(success, run_mutation(operation::SetAttributes{.location = file, .size = 0}));
  apply_commands(
      {SealSegment{segment}, ReopenSegment{segment, 2, 9}, ReopenSegment{segment, 1, 9}});
  EXPECT_TRUE(read_segment().is_sealed);
  EXPECT_OUTCOME(retry, write_chunk(2, 2));
  EXPECT_TRUE(read_records([](auto& source) {
                return Result<bool>(
                    Reader(source).list_values<SegmentRecord>(KeySpace::segment).empty());
              }).value());
}

TEST_F(DataTest, FullEmbeddedSegmentIsSealed) {
  const std::string data = make_random_bytes(kMiB);
  for (uint64_t size = 0; size < kEmbeddedSegmentSize; size += kMiB) write_file("file", 0, data);
  const auto segments = *read_records([](auto& source) {
    return Result<std::vector<SegmentRecord>>(
        Reader(source).list_values<SegmentRecord>(KeySpace::segment));
  });
  ASSERT_EQ(segments.size(), 2U);
  EXPECT_TRUE(segments[0].is_sealed);
  EXPECT_EQ(segments[0].chunk_count, 0U);
  const auto records = *read_records([](auto& source) { return list_chunks(source, {}, 8); });
  ASSERT_EQ(records.size(), 1U);
  EXPECT_EQ(records[0].chunk.id, (ChunkId{segments[1].id, 0}));
}

TEST_F(DataTest, ChunksAreFreedWithTheLastSnapshotThatHoldsThem) {
  EXPECT_OUTCOME(success, run_mutation(CreateSnapshot{"before"}));
  const std::string expected = append_pieces(300, kExtentSize);
  const Txid first = run_mutation(CreateSnapshot{"first"})->txid;
  EXPECT_OUTCOME(success, run_mutation(CreateSnapshot{"second"}));
  EXPECT_OUTCOME(already_exists, run_mutation(CreateSnapshot{"second"}));
  EXPECT_OUTCOME(success, run_mutation(Unlink{locate_path("file")}));
  finish_follow_ups();

  EXPECT_OUTCOME(success, run_mutation(DeleteSnapshot{"second"}));
  finish_follow_ups();
  EXPECT_TRUE(read_file(file, first) == expected);
  EXPECT_GT(get_usage().snapshot_bytes, expected.size());
  EXPECT_LT(count_changes(DeleteSnapshot{"first"}), 10U);
  finish_follow_ups();
  EXPECT_EQ(count_records(KeySpace::chunk), 0U);
  EXPECT_EQ(answer_query(query::ListSnapshots())->size(), 1U);
}

TEST_F(DataTest, TransactionCreatesAtMostOneSnapshot) {
  const AppliedEntry applied = apply_commands({root.make_mutation(CreateSnapshot{"a"}),
                                               root.make_mutation(CreateSnapshot{"b"}),
                                               root.make_mutation(DeleteSnapshot{"a"})});
  EXPECT_TRUE(applied.changes.change_set.creates_snapshot);
  EXPECT_OUTCOME(retry, applied.results[1].result);
  EXPECT_OUTCOME(retry, applied.results[2].result);
}

TEST_F(DataTest, CloneFromASnapshotRevivesDeadChunks) {
  const std::string expected = append_pieces(3, kExtentSize);
  EXPECT_OUTCOME(invalid_argument, run_mutation(CloneRange{file, 0, 0, file, 5, 10}));
  const Txid snapshot = run_mutation(CreateSnapshot{"backup"})->txid;
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = file, .size = 0}));
  const CloneRange clone{file, snapshot, 0, file, 0, UINT64_MAX};
  EXPECT_EQ(run_mutation(clone)->size, expected.size());
  EXPECT_OUTCOME(success, run_mutation(DeleteSnapshot{"backup"}));
  finish_follow_ups();
  EXPECT_EQ(read_file(file), expected);
  EXPECT_OUTCOME(txid_not_covered, run_mutation(clone));
}

TEST_F(DataTest, FullVolumeRefusesWritesButNotDeletion) {
  const std::string data = make_random_bytes(60'000);
  write_file("file", 0, data);
  apply_commands({SetCapacity{50'000}});
  EXPECT_OUTCOME(no_space, run_mutation(Write{file}, "x"));
  EXPECT_OUTCOME(no_space, run_mutation(operation::Create{locate_path("new"), S_IFDIR}));
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = file, .size = 5}));
  EXPECT_OUTCOME(success, run_mutation(Unlink{locate_path("file")}));
  finish_follow_ups();
  create_file("new", data.substr(0, 40'000));
}

TEST_F(DataTest, QuotaAdmitsOnlyALinkToAFileThatFits) {
  const Location limited{create_directory("limited")};
  create_file("limited/inner", "12345678");
  create_file("small", "12");
  create_file("large", "123");
  EXPECT_OUTCOME(success, run_mutation(operation::SetQuota{limited, 10, 0}));
  const auto link_file = [&](const char* source, const char* destination) {
    return run_mutation(operation::Link{locate_path(source), locate_path(destination)});
  };
  EXPECT_OUTCOME(quota_exceeded, link_file("large", "limited/large"));
  EXPECT_OUTCOME(success, link_file("large", "second"));
  EXPECT_OUTCOME(quota_exceeded, run_mutation(operation::Rename{locate_path("second"),
                                                                locate_path("limited/large")}));
  EXPECT_OUTCOME(success, link_file("small", "limited/small"));
  EXPECT_OUTCOME(success, link_file("limited/inner", "limited/again"));
}

TEST_F(DataTest, QuotaLimitsGrowthAndMovesIntoIt) {
  const Location limited{create_directory("limited")};
  create_directory("limited/inner");
  create_file("limited/inner/a", "12345");
  create_directory("outside");
  create_file("outside/b", "123456");
  EXPECT_OUTCOME(success, run_mutation(operation::SetQuota{limited, 10, 2}));
  const operation::Rename move_in{locate_path("outside"), locate_path("limited/outside")};
  EXPECT_OUTCOME(quota_exceeded, run_mutation(move_in));
  EXPECT_OUTCOME(quota_exceeded, run_mutation(Write{locate_path("limited/inner/a"), 10}, "x"));
  write_file("limited/inner/a", 9, "x");
  EXPECT_OUTCOME(success, run_mutation(operation::Rename{locate_path("limited/inner/a"),
                                                         locate_path("limited/a")}));
  EXPECT_OUTCOME(success,
                 run_mutation(SetAttributes{.location = locate_path("limited/a"), .size = 4}));
  EXPECT_OUTCOME(success, run_mutation(move_in));
  EXPECT_OUTCOME(quota_exceeded,
                 run_mutation(operation::Create{locate_path("limited/c"), S_IFREG}));
  EXPECT_EQ(answer_query(query::GetDirectoryTotals{limited})->byte_count, 10U);

  create_file("same_size", "1234");
  EXPECT_OUTCOME(success,
                 run_mutation(operation::Rename{locate_path("limited/a"), locate_path("same_size"),
                                                operation::RenameMode::exchange}));
}

TEST_F(DataTest, LastChangeReachesTheAncestorsOfEveryLink) {
  for (const char* path : {"linked", "linked/inner", "unrelated"}) create_directory(path);
  EXPECT_OUTCOME(success, run_mutation(operation::Link{file, locate_path("linked/inner/link")}));
  write_file("file", 0, "data");
  EXPECT_EQ(answer_query(query::GetDirectoryTotals{locate_path("linked")})->last_change_txid,
            tree.get_txid());
  EXPECT_LT(answer_query(query::GetDirectoryTotals{locate_path("unrelated")})->last_change_txid,
            tree.get_txid());
}

TEST_F(DataTest, LastChangeOfAFileWithManyLinksReachesOnlyItsDirectories) {
  const auto get_last_change = [&](const std::string& path) {
    return answer_query(query::GetDirectoryTotals{locate_path(path)})->last_change_txid;
  };
  create_directory("unrelated");
  const Txid unrelated_txid = tree.get_txid();
  size_t link_count = 0;
  for (const size_t directory_count : {200, 1100}) {
    for (; link_count < directory_count; ++link_count) {
      create_directory(std::to_string(link_count));
      EXPECT_OUTCOME(success, run_mutation(operation::Link{
                                  file, locate_path(fmt::format("{}/link", link_count))}));
    }
    write_file("file", 0, "data");
    const Txid change_txid = tree.get_txid();
    EXPECT_EQ(get_last_change("unrelated"), directory_count == 200 ? unrelated_txid : change_txid);
    for (bool is_pending = true; is_pending;) {
      is_pending = count_records(KeySpace::job) > 0;
      for (size_t index = 0; index < directory_count; index += directory_count / 200) {
        ASSERT_EQ(get_last_change(std::to_string(index)), change_txid) << index;
      }
      EXPECT_OUTCOME(success, apply_command(RunFollowUp{}));
    }
    EXPECT_EQ(get_last_change("unrelated"), unrelated_txid);
  }
}

TEST_F(DataTest, LastChangeRisesWhenAPathGetsAnotherDirectory) {
  const query::GetDirectoryTotals query{locate_path("current")};
  create_directory("staged");
  create_directory("current");
  EXPECT_EQ(answer_query(query)->last_change_txid, tree.get_txid());
  EXPECT_OUTCOME(success,
                 run_mutation(operation::Rename{locate_path("staged"), locate_path("current")}));
  EXPECT_EQ(answer_query(query)->last_change_txid, tree.get_txid());
}

}  // namespace
}  // namespace quorumfs::fs
