#include <deque>

#include "btree/modeled_tree.h"

namespace quorumfs::btree {
namespace {

using DiffPropertyTest = SeededTest;
INSTANTIATE_TEST_SUITE_P(Seeds, DiffPropertyTest, testing::ValuesIn(list_seeds(0, 10)));

TEST_P(DiffPropertyTest, ReplicasWithDifferentPageSizesConvergeThroughEachOther) {
  std::deque<ModeledTree> nodes;
  for (int index = 0; index < 4; ++index) {
    TreeOptions options = make_small_options();
    options.page_size <<= random.draw_index(3);
    nodes.emplace_back(simulation, options);
  }
  for (int step = 0; step < 100; ++step) {
    nodes.front().apply_random_changes(random.draw_index(4));
    ModeledTree& source = nodes[random.draw_index(nodes.size())];
    ModeledTree& destination = nodes[1 + random.draw_index(nodes.size() - 1)];
    if (source.model.txid > destination.model.txid) destination.resync_from(source);
  }
  for (ModeledTree& node : nodes) {
    node.expect_model();
    node.expect_valid_structure();
  }
}

// The leaves of the two trees have different bounds, since they were filled in different orders.
TEST_P(DiffPropertyTest, SnapshotsOfACopyShareAsManyPagesAsThoseOfItsSource) {
  constexpr uint64_t kKeyCount = 10'000;
  ModeledTree source(simulation);
  source.apply_changes(make_changes(0, kKeyCount, std::string(50, 'a')));
  source.apply_changes(make_changes(0, kKeyCount, std::string(100, 'b')));
  for (int round = 0; round < 30; ++round) {
    Changes changes;
    while (changes.size() < 20)
      changes[make_key(random.draw_index(kKeyCount))] = std::string(100, 'c');
    source.apply_changes(changes, {.creates_snapshot = true});
  }
  ModeledTree copy(simulation);
  copy.resync_from(source);
  copy.expect_valid_structure();
  source.expect_valid_structure();
  const auto get_history_bytes = [](const ModeledTree& node) {
    const TreeStatistics statistics = node.tree->get_statistics();
    return static_cast<double>(statistics.used_bytes - statistics.live_bytes.value());
  };
  RecordProperty("ratio", std::to_string(get_history_bytes(copy) / get_history_bytes(source)));
  EXPECT_LT(get_history_bytes(copy), 1.1 * get_history_bytes(source));
}

TEST_P(DiffPropertyTest, LivePagesAreCountedWhileTheTreeChanges) {
  ModeledTree node(simulation);
  node.apply_random_changes(40);
  ASSERT_TRUE(simulation.run_task(node.tree->write_checkpoint()));
  node.lose_power();
  ASSERT_TRUE(node.open_tree());
  ASSERT_FALSE(node.tree->get_statistics().live_bytes);
  const auto count_pages = [&]() -> Task<> { EXPECT_TRUE(co_await node.tree->count_live_pages()); };
  TaskScope tasks;
  tasks.spawn(count_pages());
  node.apply_random_changes(20);
  simulation.run_task(tasks.join_all());
  ASSERT_TRUE(node.tree->get_statistics().live_bytes);
  node.expect_valid_structure();
}

TEST_P(DiffPropertyTest, InterruptedDiffResumesWithLaterTarget) {
  ModeledTree source(simulation);
  ModeledTree destination(simulation);
  source.apply_random_changes(40);
  destination.resync_from(source);
  DiffReceiver receiver(*destination.tree);
  for (int attempt = 0; attempt < 3; ++attempt) {
    source.apply_random_changes(10);
    const DiffOptions options{.base_txid = receiver.get_txid(), .range = draw_range(random)};
    for (const DiffBatch& batch : source.produce_diff(source.tree->pin_root(), options)) {
      destination.run_checked(receiver.apply_batch(batch));
    }
    EXPECT_EQ(destination.run_checked(receiver.compute_range_digest(options.range)),
              compute_model_digest(select_records(source.model.records, options.range)));
  }
  destination.receive_stage(receiver, source, source.tree->pin_root());
  destination.expect_model();
  receiver.commit();
  destination.expect_records(nullptr, source.model.records);
  destination.expect_valid_structure();
}

TEST_P(DiffPropertyTest, FilledRangeIsUnchangedSinceItsStamp) {
  ModeledTree source(simulation);
  std::map<Txid, Records> history;
  for (int step = 0; step < 40; ++step) {
    source.apply_random_changes();
    history[source.model.txid] = source.model.records;
    const std::string key = draw_key(random);
    DiffProducer producer(*source.tree, source.tree->pin_root(),
                          {.range = {key}, .max_batch_size = 1, .widens_to_leaves = true});
    const DiffBatch batch = source.run_checked(producer.produce_batch());
    ASSERT_TRUE(batch.covered_range.contains(key));
    ASSERT_EQ(batch.ranges.size(), 1);
    Records filled;
    for (const auto& record : batch.ranges[0].records) {
      filled[record.key] = {record.value, record.txid};
    }
    for (const auto& [txid, records] : history) {
      if (txid < get_range_stamp(batch)) continue;
      ASSERT_TRUE(filled == select_records(records, batch.covered_range));
    }
  }
}

class DiffTest : public testing::Test {
 protected:
  DiffStatistics measure_diff(Txid base_txid) {
    DiffProducer producer(*source.tree, source.tree->pin_root(), {.base_txid = base_txid});
    while (!producer.is_finished()) source.run_checked(producer.produce_batch());
    return producer.get_statistics();
  }

  Simulation simulation;
  ModeledTree source{simulation};
  ModeledTree destination{simulation};
};

TEST_F(DiffTest, DeletionPassesThroughReplicaThatNeverHeldTheKey) {
  ModeledTree upstream(simulation);
  source.apply_changes(make_changes(0, 1000, std::string(100, 'v')), {.txid = 10});
  upstream.resync_from(source);
  const std::string key = make_key(500) + "temporary";
  source.apply_changes({{key, "v"}}, {.txid = 15});
  source.apply_changes({}, {.txid = 20});
  destination.resync_from(source);
  source.apply_changes({{key, std::nullopt}}, {.txid = 25});
  source.apply_changes({}, {.txid = 30});
  upstream.resync_from(source);
  destination.resync_from(upstream);
  destination.expect_model();
}

TEST_F(DiffTest, CostIsProportionalToChanges) {
  source.apply_changes(make_changes(0, 50'000, std::string(100, 'v')));
  EXPECT_EQ(measure_diff(1).page_count, 0);

  source.apply_changes({{make_key(25'000), std::string(100, 'w')}});
  const DiffStatistics update = measure_diff(1);
  EXPECT_EQ(update.page_count, 3);
  EXPECT_EQ(update.record_count, 1);
  EXPECT_EQ(update.surviving_key_count, 0);

  source.apply_changes({{make_key(40'000), std::nullopt}});
  const DiffStatistics deletion = measure_diff(2);
  EXPECT_EQ(deletion.page_count, 3);
  EXPECT_EQ(deletion.record_count, 0);
  EXPECT_LT(deletion.surviving_key_count, kMinPageSize / 100);
}

TEST_F(DiffTest, DivergedTreeFailsDigestCheckAndIsReplaced) {
  source.apply_changes({{"a", "1"}});
  source.apply_changes({{"b", "2"}});
  destination.apply_changes({{"a", "diverged"}}, {.creates_snapshot = true});
  {
    DiffReceiver receiver(*destination.tree);
    const auto batches = source.produce_diff(source.tree->pin_root(), {.base_txid = 1});
    destination.run_checked(receiver.apply_batch(batches.front()));
    EXPECT_TRUE(
        receiver.finish_stage(2, source.tree->get_digest()).has_error(ErrorCode::corruption));
    const ChangeSet change_set{.txid = 2};
    EXPECT_TRUE(
        simulation.run_task(destination.tree->apply(change_set)).has_error(ErrorCode::busy));
  }
  destination.expect_model();
  destination.resync_from(source, DiffBase::empty_tree);
  destination.expect_model();
  destination.expect_valid_structure();
}

TEST(KeyListTest, DecodesShortAndLongKeys) {
  const std::vector<std::string> keys{"a",
                                      {"a\0", 2},
                                      "ab",
                                      std::string(16, 'b'),
                                      std::string(17, 'b'),
                                      std::string(kMaxKeySize, 'b'),
                                      "c"};
  KeyList list;
  KeyListWriter writer(list);
  for (const std::string& key : keys) writer.append_key(key);
  KeyListReader reader(list);
  for (const std::string& key : keys) EXPECT_TRUE(reader.seek_key(key));
  EXPECT_FALSE(reader.seek_key("d"));
  EXPECT_FALSE(reader.is_malformed());
  EXPECT_FALSE(KeyListReader(list).seek_key("b"));
}

TEST_F(DiffTest, ReceiverRejectsMalformedBatches) {
  source.apply_changes({{"a", "1"}, {"b", "2"}});
  const DiffBatch valid = source.produce_diff(source.tree->pin_root(), {}).front();
  const std::vector<void (*)(DiffBatch&)> mutations = {
      [](DiffBatch& batch) { batch.base_txid = 1; },
      [](DiffBatch& batch) { batch.covered_range = {"b", "a"}; },
      [](DiffBatch& batch) { batch.covered_range.end = "z"; },
      [](DiffBatch& batch) { batch.ranges.push_back(batch.ranges[0]); },
      [](DiffBatch& batch) { batch.ranges[0].range.begin = "b"; },
      [](DiffBatch& batch) { batch.ranges[0].range.end = "b"; },
      [](DiffBatch& batch) { batch.ranges[0].max_txid = 2; },
      [](DiffBatch& batch) { batch.ranges[0].deletion_txid = 2; },
      [](DiffBatch& batch) { batch.ranges[0].lists_all_keys = false; },
      [](DiffBatch& batch) { batch.ranges[0].surviving_keys = {"\1d\1c"}; },
      [](DiffBatch& batch) { batch.ranges[0].surviving_keys = {"\2d"}; },
      [](DiffBatch& batch) { batch.ranges[0].surviving_keys = {"\1d\1d"}; },
      [](DiffBatch& batch) { batch.ranges[0].surviving_keys = {"\1d\20"}; },
      [](DiffBatch& batch) { batch.ranges[0].surviving_keys = {"\1d\41e"}; },
      [](DiffBatch& batch) { batch.ranges[0].surviving_keys = {std::string(2, '\0')}; },
      [](DiffBatch& batch) { batch.ranges[0].records[0].key = ""; },
      [](DiffBatch& batch) { batch.ranges[0].records[0].key = "b"; },
      [](DiffBatch& batch) { batch.ranges[0].records[0].key.resize(kMaxKeySize + 1); },
      [](DiffBatch& batch) { batch.ranges[0].records[0].value.resize(kMaxValueSize + 1); },
      [](DiffBatch& batch) { batch.ranges[0].records[0].txid = 2; },
  };
  DiffReceiver receiver(*destination.tree);
  for (size_t index = 0; index < mutations.size(); ++index) {
    DiffBatch batch = valid;
    mutations[index](batch);
    const Status status = simulation.run_task(receiver.apply_batch(batch));
    EXPECT_TRUE(status.has_error(ErrorCode::invalid_argument)) << "mutation " << index;
  }
  EXPECT_TRUE(receiver.finish_stage(0, {}));
}

}  // namespace
}  // namespace quorumfs::btree
