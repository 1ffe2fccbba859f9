#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using testing::ElementsAre;

class ChunkSharingTest : public VolumeTest {
 protected:
  ChunkId find_first_chunk(InodeId inode) {
    return answer_query(query::ReadFile{{inode}, 0, kMiB})->extents.at(0).range.chunk.id;
  }

  void clone_file(const std::string& path) {
    const operation::CloneRange clone{{file}, 0, 0, {create_file(path)}, 0, kMiB};
    EXPECT_OUTCOME(success, run_mutation(clone));
  }

  void unlink_file(const std::string& path) {
    EXPECT_OUTCOME(success, run_mutation(operation::Unlink{locate_path(path)}));
  }

  uint64_t measure_reclaimable_size() {
    return answer_query(query::GetVolumeUsage{.measures_orphans = true})->reclaimable_bytes;
  }

  std::vector<std::string> list_user_names(std::vector<SegmentId> segments) {
    std::vector<std::string> names;
    query::ListSegmentUsers scan{.segments = std::move(segments), .end_inode{UINT64_MAX}};
    do {
      const SegmentUserPage page = answer_query(scan).value();
      for (const SegmentUser& user : page.files) names.push_back(user.link.path);
      scan.cursor = page.next_cursor;
    } while (!scan.cursor.empty());
    return names;
  }

  const InodeId file = create_file("file", make_random_bytes(kMiB));
  const ChunkId chunk = find_first_chunk(file);
};

TEST_F(ChunkSharingTest, CountsTheReferencesOfOrphansUntilTheyAreReclaimed) {
  clone_file("clone");
  unlink_file("clone");
  const query::CountChunkReferences count{{chunk, {chunk.segment, chunk.offset + 1}}};
  EXPECT_THAT(answer_query(count).value(), ElementsAre(2, 0));
  finish_follow_ups();
  EXPECT_THAT(answer_query(count).value(), ElementsAre(1, 0));
  const query::CountChunkReferences excess{std::vector(kMaxCountedChunkCount + 1, chunk)};
  EXPECT_OUTCOME(invalid_argument, answer_query(excess));
}

TEST_F(ChunkSharingTest, ListsTheLinkedUsersOfSegmentsInPages) {
  create_file("inline", "data");
  for (int index = 0; index < 1500; ++index) clone_file(std::to_string(index));
  unlink_file("file");
  const std::vector<std::string> names = list_user_names({chunk.segment});
  EXPECT_EQ(names.size(), 1500U);
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), 1500U);
  EXPECT_EQ(list_user_names({}), names);
  EXPECT_THAT(list_user_names({SegmentId{99}}), testing::IsEmpty());
}

TEST_F(ChunkSharingTest, DigestsAreEqualOnlyForEqualExtentsAndNeedReadAccess) {
  for (const char* path : {"clone", "changed", "extended", "private"}) clone_file(path);
  write_file("changed", 5, "x");
  run_mutation(operation::SetAttributes{.location = locate_path("extended"), .size = 2 * kMiB})
      .value();
  run_mutation(operation::SetAttributes{.location = locate_path("private"), .mode = 0600}).value();
  query::DigestExtents request;
  for (const char* path : {"file", "clone", "changed", "extended", "private"}) {
    request.files.push_back(get_attributes(path).inode);
  }
  const auto digests = answer_query(request, {.uid = 1000, .gid = 1000}).value();
  const auto is_different = testing::Optional(testing::Ne(digests.at(0).value()));
  EXPECT_THAT(digests,
              ElementsAre(digests[0], digests[0], is_different, is_different, std::nullopt));
}

TEST_F(ChunkSharingTest, ChunkIsReclaimableOnceOnlyOrphansHoldIt) {
  clone_file("clone");
  unlink_file("file");
  EXPECT_EQ(measure_reclaimable_size(), 0U);
  unlink_file("clone");
  EXPECT_EQ(measure_reclaimable_size() / kMiB, 1U);
  EXPECT_OUTCOME(success, run_mutation(operation::CreateSnapshot{"snapshot"}));
  EXPECT_EQ(measure_reclaimable_size(), 0U);
}

}  // namespace
}  // namespace quorumfs::fs
