// Sparse files whose sizes add up to more than 64 bits.
#include "fs/operations/totals.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::Rename;
using operation::SetAttributes;
using operation::SetQuota;

void create_largest_files(TestVolume& volume, const std::string& directory, int file_count) {
  volume.create_directory(directory);
  for (int index = 0; index < file_count; ++index) {
    const InodeId file = volume.create_file(fmt::format("{}/{}", directory, index));
    EXPECT_OUTCOME(success,
                   volume.run_mutation(SetAttributes{.location = {file}, .size = kMaxFileSize}));
  }
}

class LargeTotalsTest : public VolumeTest {
 protected:
  std::string format_total(const std::string& directory) {
    const auto totals = answer_query(query::GetDirectoryTotals{locate_path(directory)});
    return fmt::format("{}", totals.value().get_byte_count());
  }
};

TEST_F(LargeTotalsTest, AreExactBeforeAndAfterTheJournalIsSettled) {
  create_directory("outer");
  create_largest_files(*this, "outer/sparse", 3);
  EXPECT_EQ(format_total(""), "27670116110564327421");
  const InodeId other = create_file("outer/other");
  for (uint64_t index = 0; index < 20 * kMaxFreshDeltaCount; ++index) {
    EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = {other}, .size = index % 2}));
  }
  EXPECT_EQ(format_total(""), "27670116110564327422");
  EXPECT_OUTCOME(success, run_mutation(Rename{locate_path("outer/sparse"), locate_path("moved")}));
  EXPECT_EQ(format_total("outer"), "1");
  EXPECT_OUTCOME(success, run_mutation(operation::Unlink{locate_path("moved/0")}));
  EXPECT_EQ(format_total("moved"), "18446744073709551614");
}

TEST_F(LargeTotalsTest, CannotWrapAroundAQuota) {
  create_directory("limited");
  EXPECT_OUTCOME(success, run_mutation(SetQuota{locate_path("limited"), kMiB}));
  create_largest_files(*this, "sparse", 2);
  create_file("sparse/small", "12");  // The sum is 2^64.
  EXPECT_OUTCOME(quota_exceeded,
                 run_mutation(Rename{locate_path("sparse"), locate_path("limited/sparse")}));
  EXPECT_OUTCOME(success, run_mutation(SetQuota{locate_path("sparse"), kMiB}));
  EXPECT_OUTCOME(quota_exceeded,
                 run_mutation(operation::Write{locate_path("sparse/small"), 2}, "3"));
}

TEST(LargeTotalsVersionTest, VersionOneStillWrapsAround) {
  TestVolume volume(/*miss_probability=*/0, /*semantics_version=*/1);
  create_largest_files(volume, "sparse", 2);
  volume.create_file("sparse/small", "12");
  EXPECT_OUTCOME(success, volume.run_mutation(SetQuota{locate_path("sparse"), kMiB}));
  EXPECT_OUTCOME(success,
                 volume.run_mutation(operation::Write{locate_path("sparse/small"), 2}, "3"));
}

}  // namespace
}  // namespace quorumfs::fs
