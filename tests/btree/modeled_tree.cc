#include "btree/modeled_tree.h"

#include "base/codec.h"
#include "btree/key_range.h"
#include "btree/tree_reader.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {
namespace {

class StructureChecker {
 public:
  explicit StructureChecker(PageCache& cache) : cache_(cache) {}

  size_t get_page_count() const { return visited_pages_.size(); }

  Task<Status> check_page(PagePointer pointer, KeyRange range) {
    const auto [visited, is_new] = visited_pages_.try_emplace(pointer.page_number, pointer, range);
    EXPECT_TRUE(visited->second == std::pair(pointer, range)) << pointer.page_number;
    if (!is_new) co_return {};
    PageLoader loader(cache_);
    Buffer bytes;
    QFS_CO_TRY(co_await loader.run_until_loaded([&] {
      if (Frame* frame = loader.find_frame(pointer)) {
        bytes = Buffer::copy_from({frame->get_bytes(), frame->page_size});
      }
    }));
    const Page page(bytes.mutable_data(), bytes.size());
    Digest digest;
    for (size_t index = 0; index < page.get_entry_count(); ++index) {
      const std::string key = page.copy_key(index);
      EXPECT_TRUE(range.contains(key));
      EXPECT_TRUE(index > 0 ? page.copy_key(index - 1) < key
                            : page.is_leaf() || key == range.begin);
      if (page.is_leaf()) {
        const RecordView record = decode_record({key, page.get_payload(index)});
        EXPECT_LE(record.txid, pointer.max_txid);
        digest += hash_record(record);
        continue;
      }
      const PagePointer child = page.get_child(index);
      EXPECT_LE(child.birth_generation, pointer.birth_generation);
      EXPECT_LE(child.max_txid, pointer.max_txid);
      EXPECT_LE(child.deletion_txid, pointer.deletion_txid);
      digest += child.digest;
      QFS_CO_TRY(co_await check_page(child, get_child_range(page, index, range.end)));
    }
    EXPECT_EQ(digest, pointer.digest);
    co_return {};
  }

 private:
  PageCache& cache_;
  std::map<PageNumber, std::pair<PagePointer, KeyRange>> visited_pages_;
};

std::string draw_value(Random& random) {
  const size_t size = random.draw_bool(0.05)
                          ? kMaxValueSize
                          : random.draw_index(random.draw_bool(0.5) ? kMaxValueSize : 40);
  std::string value(size, static_cast<char>(random()));
  return value;
}

}  // namespace

TreeOptions make_small_options() {
  return {.page_size = kMinPageSize, .cache_size = 16 * kMinPageSize, .reserve_size = 64 * kKiB};
}

std::string make_key(uint64_t number) { return fmt::format("key{:08}", number); }

Changes make_changes(uint64_t begin, uint64_t end, const std::optional<std::string>& value) {
  Changes changes;
  for (uint64_t number = begin; number < end; ++number) changes[make_key(number)] = value;
  return changes;
}

std::string draw_key(Random& random) {
  constexpr std::array<char, 4> kAlphabet = {'\0', '\1', 'a', '\xff'};
  constexpr size_t kMaxSuffixSize = 6;
  const size_t group = random.draw_index(48);
  std::string key(group % 4 == 0 ? 1 : kMaxKeySize - kMaxSuffixSize, static_cast<char>(group * 5));
  for (size_t count = random.draw_index(kMaxSuffixSize + 1); count > 0; --count) {
    key += kAlphabet[random.draw_index(kAlphabet.size())];
  }
  return key;
}

KeyRange draw_range(Random& random) {
  KeyRange range{draw_key(random), draw_key(random)};
  if (range.begin > range.end) std::swap(range.begin, range.end);
  if (range.begin == range.end || random.draw_bool(0.1)) range.end.clear();
  if (random.draw_bool(0.1)) range.begin.clear();
  return range;
}

Records select_records(const Records& records, const KeyRange& range) {
  return {records.lower_bound(range.begin),
          range.end.empty() ? records.end() : records.lower_bound(range.end)};
}

Digest compute_model_digest(const Records& records) {
  Digest digest;
  for (const auto& [key, record] : records) {
    digest += hash_record({key, record.first, record.second});
  }
  return digest;
}

ModeledTree::ModeledTree(Simulation& simulation, TreeOptions options)
    : machine(simulation.add_machine()), simulation_(simulation), options_(std::move(options)) {
  QFS_ASSERT(open_tree());
}

void ModeledTree::lose_power() {
  machine.lose_power();
  tree.reset();
}

Status ModeledTree::open_tree() {
  tree = QFS_TRY(simulation_.run_task(Tree::open(machine, machine.get_disk(), options_)));
  return {};
}

void ModeledTree::apply_changes(const Changes& changes, ChangeSet change_set) {
  if (change_set.txid == 0) change_set.txid = model.txid + 1;
  for (const auto& [key, value] : changes) change_set.changes.push_back({key, value});
  run_checked(apply_to_tree_and_model(change_set));
}

Task<Status> ModeledTree::apply_to_tree_and_model(const ChangeSet& change_set) {
  QFS_CO_TRY(co_await tree->apply(change_set));
  model.txid = change_set.txid;
  for (const auto& [key, value] : change_set.changes) {
    model.records.erase(std::string(key));
    if (value) model.records.emplace(key, std::pair(*value, model.txid));
  }
  if (change_set.creates_snapshot) {
    model.snapshots[model.txid] = std::make_shared<Records>(model.records);
  }
  for (const Txid txid : change_set.deleted_snapshots) model.snapshots.erase(txid);
  co_return {};
}

Changes ModeledTree::draw_changes() {
  Random& random = simulation_.get_random();
  Changes changes;
  for (size_t count = random.draw_index(random.draw_bool(0.3) ? 200 : 5); count > 0; --count) {
    std::optional<std::string>& value = changes[draw_key(random)];
    if (random.draw_bool(0.8)) value = draw_value(random);
  }
  size_t run_length = random.draw_index(random.draw_bool(0.04) ? 2 * model.records.size() : 8);
  auto record = model.records.lower_bound(random.draw_bool(0.3) ? "" : draw_key(random));
  for (; run_length > 0 && record != model.records.end(); --run_length, ++record) {
    changes[record->first].reset();
  }
  return changes;
}

void ModeledTree::apply_random_changes(size_t transaction_count) {
  Random& random = simulation_.get_random();
  for (; transaction_count > 0; --transaction_count) {
    ChangeSet change_set{.txid = model.txid + 1 + random.draw_index(3),
                         .creates_snapshot = random.draw_bool(0.08)};
    for (const auto& [txid, records] : model.snapshots) {
      if (random.draw_bool(0.03)) change_set.deleted_snapshots.push_back(txid);
    }
    apply_changes(draw_changes(), change_set);
  }
}

Result<Records> ModeledTree::read_records(const PinnedRoot& root, const KeyRange& range) {
  TreeReader reader(*tree, root);
  Records records;
  QFS_TRY(simulation_.run_task(run_read(reader, [&] {
    const std::string begin = records.empty() ? range.begin : records.rbegin()->first + '\0';
    reader.scan_records(begin, range.end, [&](const RecordView& record) {
      EXPECT_TRUE(records.empty() || records.rbegin()->first < record.key);
      records.emplace_hint(records.end(), record.key, std::pair(record.value, record.txid));
      return true;
    });
    return Status();
  })));
  return records;
}

std::vector<DiffBatch> ModeledTree::produce_diff(const PinnedRoot& root,
                                                 const DiffOptions& options) {
  std::vector<DiffBatch> batches;
  for (DiffProducer producer(*tree, root, options); !producer.is_finished();) {
    const Buffer bytes = encode_to_buffer(run_checked(producer.produce_batch()));
    batches.push_back(decode<DiffBatch>(bytes).value());
  }
  return batches;
}

void ModeledTree::receive_stage(DiffReceiver& receiver, ModeledTree& source,
                                const PinnedRoot& root) {
  Random& random = simulation_.get_random();
  std::vector<DiffBatch> batches = source.produce_diff(
      root, {.base_txid = receiver.get_txid(), .max_batch_size = random.draw_index(64 * kKiB)});
  std::ranges::shuffle(batches, random);
  std::vector<Task<Status>> tasks;
  tasks.reserve(batches.size());
  for (const DiffBatch& batch : batches) tasks.push_back(receiver.apply_batch(batch));
  run_checked(run_concurrently(std::move(tasks)));
  const Status status = receiver.finish_stage(root->get_txid(), root->get_digest());
  QFS_ASSERT(status, "{}", status.error());
}

void ModeledTree::receive_all_stages(DiffReceiver& receiver, ModeledTree& source) {
  for (const Txid txid : tree->list_snapshots()) {
    if (!source.tree->pin_snapshot(txid)) receiver.drop_snapshot(txid);
  }
  for (const Txid txid : source.tree->list_snapshots()) {
    if (txid <= receiver.get_txid()) continue;
    receive_stage(receiver, source, source.tree->pin_snapshot(txid));
    receiver.retain_snapshot();
  }
  receive_stage(receiver, source, source.tree->pin_root());
}

void ModeledTree::resync_from(ModeledTree& source, DiffBase base) {
  DiffReceiver receiver(*tree, base);
  receive_all_stages(receiver, source);
  receiver.commit();
  model = source.model;
}

void ModeledTree::expect_records(const PinnedRoot& root, const Records& expected) {
  const Result<Records> records = read_records(root);
  ASSERT_TRUE(records) << to_string(records.error());
  EXPECT_TRUE(*records == expected) << records->size() << " records, expected " << expected.size();
  EXPECT_EQ(root ? root->get_digest() : tree->get_digest(), compute_model_digest(expected));
}

void ModeledTree::expect_model() {
  EXPECT_EQ(tree->get_txid(), model.txid);
  expect_records(nullptr, model.records);
  EXPECT_EQ(tree->list_snapshots().size(), model.snapshots.size());
  for (const auto& [txid, records] : model.snapshots) {
    ASSERT_NE(tree->pin_snapshot(txid), nullptr);
    expect_records(tree->pin_snapshot(txid), *records);
  }
}

void ModeledTree::expect_valid_structure() {
  simulation_.run_for(1s);
  ASSERT_EQ(tree->get_statistics().released_root_count, 0);
  TreeState& state = tree->get_state();
  StructureChecker checker(state.cache);
  for (const Root& root : state.history.list_roots()) {
    run_checked(checker.check_page(root.pointer, {}));
  }
  run_checked(checker.check_page(state.history.get_head().pointer, {}));
  EXPECT_EQ(state.allocator.get_used_count(), checker.get_page_count());

  StructureChecker head_checker(state.cache);
  run_checked(head_checker.check_page(state.history.get_head().pointer, {}));
  if (const auto page_count = state.history.get_head_page_count()) {
    EXPECT_EQ(*page_count, head_checker.get_page_count());
  }
}

}  // namespace quorumfs::btree
