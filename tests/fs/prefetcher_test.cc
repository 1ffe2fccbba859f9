#include "fs/apply/prefetcher.h"

#include "btree/tree.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kDirectoryCount = 300;
constexpr size_t kFilesPerDirectory = 40;

// Each directory fills about one leaf, and each test starts with those leaves on disk.
class PrefetcherTest : public testing::Test {
 protected:
  PrefetcherTest() {
    open_tree();
    const AppliedEntry applied = apply_entry(make_entry({operation::OpenSession{}}));
    client.session = applied.results[0].result->session->session;
    for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
      std::vector<Operation> operations{
          operation::Create{locate_path(std::to_string(directory)), S_IFDIR | 0755}};
      for (size_t file = 0; file < kFilesPerDirectory; ++file) {
        operations.emplace_back(operation::Create{locate_file(directory, file), S_IFREG | 0644});
      }
      apply_entry(make_entry(operations));
    }
    EXPECT_TRUE(simulation.run_task(tree->write_checkpoint()));
    open_tree();
    // Loads the records of the volume and the session.
    apply_entry(make_entry({operation::Unlink{locate_file(0, 0)}}));
  }

  static Location locate_file(size_t directory, size_t file) {
    return locate_path(fmt::format("{}/file-{}", directory, file));
  }

  void open_tree() {
    tree.reset();
    tree = simulation
               .run_task(btree::Tree::open(machine, machine.get_disk(),
                                           {.page_size = btree::kMinPageSize}))
               .value();
    applier = std::make_unique<Applier>(machine, *tree);
  }

  consensus::LogEntry make_entry(const std::vector<Operation>& operations) {
    consensus::LogEntry entry{.position = {.term = 1, .txid = ++last_txid}};
    for (const Operation& operation : operations) {
      entry.commands.push_back(encode_to_buffer(Command{.body = client.make_mutation(operation)}));
    }
    return entry;
  }

  AppliedEntry apply_entry(const consensus::LogEntry& entry) {
    AppliedEntry applied = simulation.run_task(applier->apply_entry(entry)).value();
    EXPECT_TRUE(simulation.run_task(tree->apply(applied.changes.change_set)));
    for (const CommandResult& command : applied.results) EXPECT_OUTCOME(success, command.result);
    return applied;
  }

  uint64_t get_read_count() const { return tree->get_statistics().page_read_count; }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  std::unique_ptr<btree::Tree> tree;
  std::unique_ptr<Applier> applier;
  TestClient client;
  Txid last_txid = 0;
};

TEST_F(PrefetcherTest, ApplyReadsNoPageAfterThePrefetch) {
  Prefetcher prefetcher(make_source_opener(*tree), applier->get_path_cache());
  std::vector<consensus::LogEntry> entries;
  for (size_t directory = 1; directory < 80; directory += 4) {
    entries.push_back(make_entry(
        {operation::Unlink{locate_file(directory, 7)},
         operation::Create{locate_file(directory + 1, kFilesPerDirectory), S_IFREG | 0644},
         operation::Rename{locate_file(directory + 2, 20), locate_file(directory + 3, 30)}}));
    EXPECT_TRUE(prefetcher.prefetch_entry(entries.back()));
  }
  simulation.run_for(1s);
  const uint64_t read_count = get_read_count();
  for (const consensus::LogEntry& entry : entries) apply_entry(entry);
  EXPECT_GT(read_count, 60);
  EXPECT_EQ(get_read_count(), read_count);
}

TEST_F(PrefetcherTest, WaitsForApplyWhileTooManyCommandsHoldPages) {
  Prefetcher prefetcher(make_source_opener(*tree), applier->get_path_cache());
  std::vector<consensus::LogEntry> entries;
  do {
    ASSERT_LT(entries.size(), kDirectoryCount);
    entries.push_back(make_entry({operation::Unlink{locate_file(entries.size(), 1)}}));
  } while (prefetcher.prefetch_entry(entries.back()));
  for (size_t index = 0; index < entries.size() / 2; ++index) apply_entry(entries[index]);
  EXPECT_TRUE(prefetcher.prefetch_entry(entries.back()));
}

}  // namespace
}  // namespace quorumfs::fs
