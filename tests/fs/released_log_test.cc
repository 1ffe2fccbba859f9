// A released version of apply is frozen: its logs replay to the same records in every later build.
#include <filesystem>
#include <fstream>
#include <iterator>

#include "base/codec.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

void replay_log(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  Simulation simulation;
  MemoryTree tree(/*miss_probability=*/0.01);
  Applier applier(simulation.add_machine(), tree.get_opener());
  for (Decoder decoder(bytes); decoder.get_remaining_size() > 0;) {
    const auto entry = decoder.read_value<consensus::LogEntry>();
    const auto expected_checksum = decoder.read_value<Checksum>();
    ASSERT_FALSE(decoder.has_failed());
    const AppliedEntry applied = simulation.run_task(applier.apply_entry(entry)).value();
    ASSERT_EQ(compute_checksum(encode_to_string(applied.changes.change_set)), expected_checksum)
        << "txid=" << entry.position.txid;
    tree.apply_changes(applied.changes.change_set);
  }
  EXPECT_GT(tree.get_txid(), 0);
}

TEST(ReleasedLogTest, ReplaysToTheSameRecords) {
  size_t log_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(QUORUMFS_GOLDEN_LOGS)) {
    if (entry.is_directory()) continue;
    SCOPED_TRACE(entry.path());
    replay_log(entry.path());
    ++log_count;
  }
  EXPECT_GT(log_count, 50);
}

}  // namespace
}  // namespace quorumfs::fs
