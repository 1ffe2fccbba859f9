#include "btree/concurrent_reader.h"

#include "btree/modeled_tree.h"
#include "io/local_disk.h"
#include "support/temporary_directory.h"

namespace quorumfs::btree {
namespace {

// One key in this many is written once. The others change all the time.
constexpr uint64_t kStableKeyInterval = 8;
constexpr uint64_t kKeyCount = 4000;

// Changes a tree on the loop while a stage reads it.
class ConcurrentRun {
 public:
  ConcurrentRun(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  Task<> run_test(uint64_t cache_page_count, size_t min_round_count) {
    TreeOptions options = make_small_options();
    options.cache_size = cache_page_count * options.page_size;
    tree_ = (co_await Tree::open(runtime_, disk_, options)).value();
    Changes changes;
    for (uint64_t number = 0; number < kKeyCount; number += kStableKeyInterval) {
      changes[make_key(number)] = make_key(number);
    }
    co_await apply_changes(changes, /*creates_snapshot=*/true);

    TaskScope tasks;
    tasks.spawn(change_records());
    tasks.spawn(write_checkpoints());
    Random random(runtime_.get_random()());
    while (tree_->get_txid() < min_round_count || read_round_count_++ < min_round_count) {
      if (random.draw_bool(0.9)) co_await stage_.move_to_thread();
      co_await check_reads(random);
      co_await stage_.move_to_loop();
      co_await runtime_.yield();
    }
    is_finished_ = true;
    co_await tasks.join_all();
    tree_.reset();
  }

 private:
  Task<> apply_changes(const Changes& changes, bool creates_snapshot) {
    ChangeSet change_set{.txid = tree_->get_txid() + 1, .creates_snapshot = creates_snapshot};
    for (const auto& [key, value] : changes) change_set.changes.push_back({key, value});
    EXPECT_TRUE(co_await tree_->apply(change_set));
  }

  // Runs of large values split pages, and runs of deletions merge them.
  Task<> change_records() {
    Random& random = runtime_.get_random();
    for (PinnedRoot pin; !is_finished_; co_await runtime_.yield()) {
      Changes changes;
      for (int run = 0; run < 4; ++run) {
        std::optional<std::string> value;
        if (random.draw_bool(0.5)) value.emplace(random.draw_index(400), 'x');
        const uint64_t begin = random.draw_index(kKeyCount);
        for (uint64_t number = begin; number < begin + 60; ++number) {
          if (number % kStableKeyInterval != 0) changes[make_key(number)] = value;
        }
      }
      co_await apply_changes(changes, /*creates_snapshot=*/random.draw_bool(0.01));
      if (random.draw_bool(0.1)) pin = tree_->pin_root();
    }
  }

  Task<> write_checkpoints() {
    while (!is_finished_) {
      EXPECT_TRUE(co_await tree_->write_checkpoint());
      co_await runtime_.sleep_for(5ms);
    }
  }

  // Returns the stable records of [begin, end), and with `includes_all` the others too.
  static std::vector<std::string> scan_values(RecordSource& source, uint64_t begin, uint64_t end,
                                              bool includes_all) {
    std::vector<std::string> values;
    const auto add_value = [&](const RecordView& record) {
      if (includes_all || record.txid == 1) values.emplace_back(record.value);
      return true;
    };
    source.scan_records(begin == 0 ? "" : make_key(begin), end < kKeyCount ? make_key(end) : "",
                        add_value);
    return values;
  }

  Task<> check_reads(Random& random) {
    EXPECT_EQ(ConcurrentReader::open(*tree_, stage_, UINT64_MAX), nullptr);
    const bool reads_snapshot = random.draw_bool(0.1);
    const auto reader = ConcurrentReader::open(
        *tree_, stage_, reads_snapshot ? std::optional<Txid>(1) : std::nullopt);
    for (int count = 0; count < 20; ++count) {
      const uint64_t begin = random.draw_index(kKeyCount / kStableKeyInterval) * kStableKeyInterval;
      const uint64_t end = std::min(begin + 1 + random.draw_index(200), kKeyCount);
      std::vector<std::string> expected;
      for (uint64_t number = begin; number < end; number += kStableKeyInterval) {
        expected.push_back(make_key(number));
      }
      std::optional<RecordView> record;
      std::vector<std::string> values;
      const Status status = co_await run_read(*reader, [&] {
        record = reader->find_record(expected.front());
        values = scan_values(*reader, begin, end, reads_snapshot);
        return Status();
      });
      EXPECT_TRUE(status);
      EXPECT_EQ(record.value_or(RecordView()).value, expected.front());
      EXPECT_EQ(values, expected);
    }
  }

  Runtime& runtime_;
  Disk& disk_;
  std::unique_ptr<Tree> tree_;
  Stage stage_{runtime_, "reader"};
  size_t read_round_count_ = 0;
  bool is_finished_ = false;
};

using ConcurrentReaderTest = SeededTest;
INSTANTIATE_TEST_SUITE_P(Seeds, ConcurrentReaderTest, testing::ValuesIn(list_seeds(0, 4)));

TEST_P(ConcurrentReaderTest, ReadsUnchangedRecordsBetweenTransactions) {
  SimulatedMachine& machine = simulation.add_machine();
  ConcurrentRun run(machine, machine.get_disk());
  simulation.run_task(run.run_test(16 << GetParam() % 4 * 2, 50));
}

// The parameter is the size of the page cache, in pages.
class ThreadedReaderTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(CacheSizes, ThreadedReaderTest, testing::Values(256, 4096));

TEST_P(ThreadedReaderTest, ReadsUnchangedRecordsDuringTransactions) {
  const TemporaryDirectory directory;
  EventLoop loop;
  const auto disk = open_local_disk(loop, directory.get_path() / "data").value();
  ConcurrentRun run(loop, *disk);
  loop.run_task(run.run_test(GetParam(), 300));
}

}  // namespace
}  // namespace quorumfs::btree
