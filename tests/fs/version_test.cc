// What a build does with the commands and records of a later one.
#include "base/codec.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

class VersionTest : public testing::Test, public TestVolume {
 protected:
  // Applies an entry in which a valid command precedes `command`.
  Result<AppliedEntry> apply_encoded_command(std::string_view command) {
    const Command create{.body = root.make_mutation(operation::Create{locate_path("f"), S_IFREG})};
    const consensus::LogEntry entry{
        .position = {1, tree.get_txid() + 1},
        .commands = {encode_to_buffer(create), Buffer::copy_from(command)}};
    return simulation.run_task(applier.apply_entry(entry));
  }
};

// Returns the encoded aggregate `bytes` with one more field.
std::string append_field(std::string bytes) {
  ++bytes.front();
  return bytes + '\1';
}

TEST_F(VersionTest, CommandWithAnUnknownFieldFailsItsEntry) {
  const std::string command = encode_to_string(Command{.body = SetCapacity{kGiB}});
  EXPECT_OUTCOME(version_mismatch, apply_encoded_command(append_field(command)));
  EXPECT_OUTCOME(success, apply_encoded_command(command));
}

TEST_F(VersionTest, UnsupportedVersionFailsTheEntryThatSelectsIt) {
  const Command raise{.body = RaiseSemanticsVersion{kMaxSemanticsVersion + 1}};
  EXPECT_OUTCOME(version_mismatch, apply_encoded_command(encode_to_string(raise)));
}

TEST_F(VersionTest, NewerVolumeRecordIsNotTakenForDamage) {
  const Volume volume{.semantics_version = kMaxSemanticsVersion + 1, .unattributed_change_txid = 1};
  tree.get_records()[std::string(Key(KeySpace::volume))] = append_field(encode_to_string(volume));
  EXPECT_OUTCOME(version_mismatch, simulation.run_task(applier.load_applied_state()));
}

TEST_F(VersionTest, OversizedRecordFailsOnlyItsCommand) {
  const AppliedEntry applied =
      apply_commands({root.make_mutation(operation::CreateSnapshot{
                          .name = "large", .origin = std::string(btree::kMaxValueSize, 'x')}),
                      root.make_mutation(operation::Create{locate_path("file"), S_IFREG})});
  EXPECT_OUTCOME(value_too_large, applied.results.at(0).result);
  EXPECT_OUTCOME(success, applied.results.at(1).result);
  EXPECT_EQ(count_records(KeySpace::snapshot), 0);
  EXPECT_THAT(find_problems(), testing::IsEmpty());
}

}  // namespace
}  // namespace quorumfs::fs
