#include <gtest/gtest.h>

#include "btree/tree_reader.h"
#include "support/simulation.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kFrameCount = 2000;
constexpr size_t kLeafCount = 10 * kFrameCount;
constexpr size_t kRoundCount = 20;

// The tree is ten times its cache, and each leaf holds one record.
class PageCacheTest : public testing::Test {
 protected:
  PageCacheTest() {
    for (size_t index = 0; index < kLeafCount; ++index) write_leaf(index);
    EXPECT_TRUE(simulation.run_task(tree->write_checkpoint()));
  }

  static std::string make_key(size_t index) { return fmt::format("{:05}", index); }

  void write_leaf(size_t index) {
    const std::string key = make_key(index);
    const std::string value(kMaxValueSize, 'v');
    EXPECT_TRUE(simulation.run_task(tree->apply({tree->get_txid() + 1, {{key, value}}})));
  }

  void read_leaf(size_t index) {
    TreeReader reader(*tree);
    EXPECT_TRUE(simulation.run_task(run_read(reader, [&] {
      return reader.find_record(make_key(index)) ? Status() : ErrorCode::not_found;
    })));
  }

  // Each round accesses the same hot leaves, then cold leaves that no other round accesses.
  static void run_rounds(size_t hot_count, size_t cold_count, auto access_leaf) {
    size_t cold_index = hot_count;
    for (size_t round = 0; round < kRoundCount; ++round) {
      for (size_t index = 0; index < hot_count; ++index) access_leaf(index);
      for (size_t count = 0; count < cold_count; ++count) access_leaf(cold_index++);
    }
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  const TreeOptions options{.page_size = kMinPageSize, .cache_size = kFrameCount * kMinPageSize};
  const std::unique_ptr<Tree> tree =
      simulation.run_task(Tree::create(machine, machine.get_disk(), options)).value();
};

TEST_F(PageCacheTest, ScanDoesNotEvictHotPages) {
  constexpr size_t kHotCount = 700;
  constexpr size_t kColdCount = 900;
  const uint64_t initial_count = tree->get_statistics().page_read_count;
  run_rounds(kHotCount, kColdCount, [&](size_t index) { read_leaf(index); });
  const uint64_t hot_read_count =
      tree->get_statistics().page_read_count - initial_count - kRoundCount * kColdCount;
  EXPECT_LE(hot_read_count, 2 * kHotCount);
}

TEST_F(PageCacheTest, WriteBackSkipsPagesThatKeepChanging) {
  constexpr size_t kHotCount = 200;
  constexpr size_t kColdCount = 200;
  const uint64_t initial_count = tree->get_statistics().page_write_count;
  run_rounds(kHotCount, kColdCount, [&](size_t index) { write_leaf(index); });
  EXPECT_LE(tree->get_statistics().page_write_count - initial_count, kRoundCount * kColdCount);
}

TEST_F(PageCacheTest, CheckpointPacesItsWrites) {
  constexpr size_t kDirtyCount = kFrameCount / 2;
  for (size_t index = 0; index < kDirtyCount; ++index) write_leaf(index);
  const uint64_t initial_count = tree->get_statistics().page_write_count;
  const auto write_checkpoint = [&]() -> Task<> { EXPECT_TRUE(co_await tree->write_checkpoint()); };
  TaskScope tasks;
  tasks.spawn(write_checkpoint());
  simulation.run_for(20ms);
  EXPECT_LT(tree->get_statistics().page_write_count - initial_count, kDirtyCount / 2);
  simulation.run_for(1s);
  EXPECT_EQ(tree->get_checkpoint_txid(), tree->get_txid());
}

TEST_F(PageCacheTest, PinnedRootReloadsTheLeafWhoseFrameTheHeadTook) {
  const PinnedRoot root = tree->pin_root();
  read_leaf(0);
  write_leaf(0);
  const uint64_t initial_count = tree->get_statistics().page_read_count;
  TreeReader reader(*tree, root);
  const Result<Txid> txid = simulation.run_task(run_read(reader, [&]() -> Result<Txid> {
    return reader.find_record(make_key(0)).value_or(RecordView()).txid;
  }));
  EXPECT_EQ(txid.value(), 1);
  EXPECT_EQ(tree->get_statistics().page_read_count, initial_count + 1);
}

}  // namespace
}  // namespace quorumfs::btree
