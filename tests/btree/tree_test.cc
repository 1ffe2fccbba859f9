#include "btree/modeled_tree.h"
#include "btree/range_digest.h"
#include "btree/tree_reader.h"

namespace quorumfs::btree {
namespace {

using TreePropertyTest = SeededTest;
INSTANTIATE_TEST_SUITE_P(Seeds, TreePropertyTest, testing::ValuesIn(list_seeds(0, 10)));

// Looks up random keys in the live tree while transactions are applied.
Task<> run_lookups(ModeledTree& node, Random& random) {
  while (true) {
    const std::string key = draw_key(random);
    TreeReader reader(*node.tree);
    const auto record = co_await run_read(
        reader, [&] { return Result<std::optional<RecordView>>(reader.find_record(key)); });
    Records actual;
    if (record.value()) actual[key] = std::pair((*record)->value, (*record)->txid);
    EXPECT_EQ(actual, select_records(node.model.records, {key, key + '\0'}));
    co_await node.machine.sleep_for(100us);
  }
}

TEST_P(TreePropertyTest, LiveAndPinnedRootsMatchModel) {
  TreeOptions options = make_small_options();
  options.page_size <<= GetParam() % 2 * random.draw_index(4);
  options.cache_size <<= random.draw_index(6);
  ModeledTree node(simulation, options);
  TaskScope readers;
  readers.spawn(run_lookups(node, random));
  std::vector<std::pair<PinnedRoot, Records>> pins;
  for (int step = 0; step < 300; ++step) {
    node.apply_random_changes();
    if (random.draw_bool(0.1)) pins.emplace_back(node.tree->pin_root(), node.model.records);
    std::erase_if(pins, [&](const auto& pin) {
      if (!random.draw_bool(0.1)) return false;
      node.expect_records(pin.first, pin.second);
      return true;
    });
    if (step % 20 != 0) continue;
    const KeyRange range = draw_range(random);
    ASSERT_TRUE(*node.read_records(nullptr, range) == select_records(node.model.records, range));
  }
  readers.cancel_all();
  node.expect_model();
  node.expect_valid_structure();
}

TEST_P(TreePropertyTest, RootThatIsReclaimedDuringChangesLeaksNoPage) {
  ModeledTree node(simulation);
  node.apply_changes(make_changes(0, 4000, std::string(900, 'a')));
  for (int round = 0; round < 5; ++round) {
    PinnedRoot pin = node.tree->pin_root();
    for (int step = 0; step < 80; ++step) {
      if (step == 40) pin.reset();
      node.apply_changes({{make_key(random.draw_index(4000)), std::string(900, 'b')}});
    }
  }
  node.expect_valid_structure();
}

TEST_P(TreePropertyTest, RangeDigestsMatchModel) {
  ModeledTree node(simulation);
  node.apply_random_changes(60);
  const PinnedRoot root = node.tree->pin_root();
  for (int step = 0; step < 20; ++step) {
    const KeyRange range = draw_range(random);
    EXPECT_EQ(node.run_checked(compute_range_digest(*node.tree, root, range)),
              compute_model_digest(select_records(node.model.records, range)));
    std::string next_key = range.begin;
    for (const RangeDigest& part : node.run_checked(split_range(*node.tree, root, range))) {
      EXPECT_EQ(std::exchange(next_key, part.range.end), part.range.begin);
      EXPECT_EQ(part.digest, compute_model_digest(select_records(node.model.records, part.range)));
    }
    EXPECT_EQ(next_key, range.end);
  }
}

class TreeTest : public testing::Test {
 protected:
  Simulation simulation;
  ModeledTree node{simulation};
};

TEST_F(TreeTest, RejectsInvalidChangeSetWithoutEffect) {
  node.apply_changes({{"a", "1"}});
  const std::string long_key(kMaxKeySize + 1, 'k');
  const std::string long_value(kMaxValueSize + 1, 'v');
  for (const ChangeSet& change_set : std::vector<ChangeSet>{{1, {{"b", "2"}}},
                                                            {2, {{"", "2"}}},
                                                            {2, {{"c", "2"}, {"b", "2"}}},
                                                            {2, {{"b", "2"}, {"b", "3"}}},
                                                            {2, {{"b", "2"}, {long_key, "2"}}},
                                                            {2, {{"b", long_value}}}}) {
    const Status status = simulation.run_task(node.tree->apply(change_set));
    EXPECT_TRUE(status.has_error(ErrorCode::invalid_argument));
  }
  node.expect_model();
}

TEST_F(TreeTest, MemoryStaysBoundedWithSnapshotsAndNoCheckpoint) {
  for (uint64_t begin = 0; begin < 20'000; begin += 20) {
    node.apply_changes(make_changes(begin, begin + 20, std::string(100, 'v')),
                       {.creates_snapshot = begin % 4000 == 0});
    ASSERT_LE(node.tree->get_statistics().cached_bytes, 2 * make_small_options().cache_size);
  }
  node.expect_model();
}

TEST_F(TreeTest, InterleavedAscendingInsertsLeaveFullPages) {
  constexpr size_t kValueSize = 40;
  constexpr size_t kRecordOverhead = 12;
  for (uint64_t index = 0; index < 30'000; ++index) {
    node.apply_changes({{make_key(index % 3 * 1'000'000 + index), std::string(kValueSize, 'v')}});
  }
  EXPECT_LT(node.tree->get_statistics().used_bytes, 30'000 * (kValueSize + kRecordOverhead) / 0.85);
}

TEST_F(TreeTest, DeletedSnapshotStaysReadableWhilePinned) {
  node.apply_changes(make_changes(0, 2000, std::string(100, 'v')), {.creates_snapshot = true});
  const Records expected = node.model.records;
  PinnedRoot snapshot = node.tree->pin_snapshot(1);
  node.apply_changes(make_changes(0, 2000, std::nullopt), {.deleted_snapshots = {1}});
  node.run_checked(node.tree->write_checkpoint());
  node.expect_valid_structure();
  EXPECT_EQ(node.tree->pin_snapshot(1), nullptr);
  node.expect_records(snapshot, expected);

  snapshot.reset();
  node.expect_valid_structure();
  EXPECT_EQ(node.tree->get_statistics().used_bytes, kMinPageSize);
}

TEST_F(TreeTest, SnapshotDeletionReadsOnlyChangedPaths) {
  node.apply_changes(make_changes(0, 20'000, std::string(500, 'v')), {.creates_snapshot = true});
  node.apply_changes({{make_key(10'000), "changed"}});
  node.expect_valid_structure();
  const TreeStatistics before = node.tree->get_statistics();
  node.apply_changes({}, {.deleted_snapshots = {1}});
  simulation.run_for(1s);
  EXPECT_LT(node.tree->get_statistics().used_bytes, before.used_bytes);
  EXPECT_LE(node.tree->get_statistics().page_read_count - before.page_read_count, 6);
}

}  // namespace
}  // namespace quorumfs::btree
