// Each benchmark takes the page size as its first argument and keeps its trees under TMPDIR.
#include <benchmark/benchmark.h>

#include <algorithm>

#include "base/codec.h"
#include "btree/diff_producer.h"
#include "btree/diff_receiver.h"
#include "btree/tree_reader.h"
#include "io/local_disk.h"
#include "support/temporary_directory.h"

namespace quorumfs::btree {
namespace {

constexpr uint64_t kFileCount = 500'000;
constexpr uint64_t kFilesPerDirectory = 100;
constexpr uint64_t kFilesPerTransaction = 50;
constexpr uint64_t kRecordsPerFile = 4;
constexpr size_t kInodeSize = 45;

// The key and the value size of each change. No size means deletion.
using Transaction = std::vector<std::pair<std::string, std::optional<size_t>>>;

std::string make_key(uint64_t inode, char kind, std::string_view suffix = {}) {
  const uint64_t big_endian = __builtin_bswap64(inode);
  return fmt::format("i{}{}{}", std::string_view(reinterpret_cast<const char*>(&big_endian), 8),
                     kind, suffix);
}

// Each file has a directory entry, an inode, a back-reference and an extent.
std::vector<Transaction> make_creates() {
  std::vector<Transaction> transactions(kFileCount / kFilesPerTransaction);
  Random random(1);
  for (uint64_t inode = 0; inode < kFileCount; ++inode) {
    const std::string name = fmt::format("{:012x}.dds", random() >> 16);
    Transaction& transaction = transactions[inode / kFilesPerTransaction];
    transaction.emplace_back(make_key(align_down(inode, kFilesPerDirectory), 'd', name), 8);
    transaction.emplace_back(make_key(inode, 'a'), kInodeSize);
    transaction.emplace_back(make_key(inode, 'b', "01234567"), name.size());
    transaction.emplace_back(make_key(inode, 'e', "01234567"), 24);
  }
  for (Transaction& transaction : transactions) std::ranges::sort(transaction);
  return transactions;
}

std::vector<Transaction> make_scattered_changes(uint64_t count, std::optional<size_t> value_size) {
  std::vector<Transaction> transactions(count);
  Random random(2);
  for (Transaction& transaction : transactions) {
    transaction.emplace_back(make_key(random.draw_index(kFileCount), 'a'), value_size);
  }
  return transactions;
}

class LocalTree {
 public:
  LocalTree(EventLoop& loop, size_t page_size)
      : loop_(loop),
        disk_(open_local_disk(loop, directory_.get_path()).value()),
        options_{.page_size = page_size, .cache_size = 512 * kMiB} {
    open_tree();
  }

  Tree& get_tree() { return *tree_; }

  void reopen_tree(uint64_t cache_size) {
    QFS_ASSERT(loop_.run_task(tree_->write_checkpoint()));
    tree_.reset();
    options_.cache_size = cache_size;
    open_tree();
  }

  Task<> apply_transactions(const std::vector<Transaction>& transactions) {
    const std::string value(kInodeSize, 'v');
    ChangeSet change_set;
    for (const Transaction& transaction : transactions) {
      // A cluster soon reaches txids with five-byte varints.
      change_set.txid = std::max<Txid>(tree_->get_txid() + 1, 1 << 30);
      change_set.changes.clear();
      for (const auto& [key, value_size] : transaction) {
        change_set.changes.push_back({key});
        if (value_size) change_set.changes.back().value.emplace(value.data(), *value_size);
      }
      QFS_ASSERT(co_await tree_->apply(change_set));
    }
  }

 private:
  void open_tree() { tree_ = loop_.run_task(Tree::open(loop_, *disk_, options_)).value(); }

  EventLoop& loop_;
  TemporaryDirectory directory_;
  std::unique_ptr<Disk> disk_;
  TreeOptions options_;
  std::unique_ptr<Tree> tree_;
};

void insert_records(benchmark::State& state) {
  EventLoop loop;
  LocalTree local(loop, state.range(0));
  const std::vector<Transaction> transactions = make_creates();
  while (state.KeepRunning()) loop.run_task(local.apply_transactions(transactions));
  state.SetItemsProcessed(kFileCount * kRecordsPerFile);
  state.counters["bytes_per_file"] =
      static_cast<double>(local.get_tree().get_statistics().used_bytes) / kFileCount;
}

// The second argument is the number of distinct keys.
void find_cached_records(benchmark::State& state) {
  EventLoop loop;
  LocalTree local(loop, state.range(0));
  loop.run_task(local.apply_transactions(make_creates()));
  const std::vector<Transaction> lookups = make_scattered_changes(state.range(1), {});
  TreeReader reader(local.get_tree());
  while (state.KeepRunningBatch(lookups.size())) {
    for (const Transaction& lookup : lookups) QFS_ASSERT(reader.find_record(lookup[0].first));
  }
}

// Updates random inodes, one at a time, with a cache of a tenth of the tree.
void update_uncached_records(benchmark::State& state) {
  constexpr uint64_t kUpdateCount = 10'000;
  EventLoop loop;
  LocalTree local(loop, state.range(0));
  loop.run_task(local.apply_transactions(make_creates()));
  local.reopen_tree(local.get_tree().get_statistics().used_bytes / 10);
  const std::vector<Transaction> transactions = make_scattered_changes(kUpdateCount, kInodeSize);
  while (state.KeepRunning()) loop.run_task(local.apply_transactions(transactions));
  const TreeStatistics statistics = local.get_tree().get_statistics();
  state.SetItemsProcessed(kUpdateCount);
  state.counters["written_bytes_per_update"] =
      static_cast<double>(statistics.page_write_count * statistics.page_size) / kUpdateCount;
}

// Returns the encoded size of the diff.
Task<Result<uint64_t>> resync_tree(Tree& source, Tree& destination) {
  DiffProducer producer(source, source.pin_root(), {.base_txid = destination.get_txid()});
  DiffReceiver receiver(destination);
  uint64_t byte_count = 0;
  while (!producer.is_finished()) {
    const Buffer bytes = encode_to_buffer((co_await producer.produce_batch()).value());
    byte_count += bytes.size();
    QFS_CO_TRY(co_await receiver.apply_batch(decode<DiffBatch>(bytes).value()));
  }
  QFS_CO_TRY(receiver.finish_stage(source.get_txid(), source.get_digest()));
  receiver.commit();
  co_return byte_count;
}

enum class MissedChanges : uint8_t { creates, scattered_updates, scattered_deletions };

// Produces, encodes, decodes and applies a diff on one thread. Both caches start empty.
template <MissedChanges kMissedChanges>
void resync_records(benchmark::State& state) {
  EventLoop loop;
  LocalTree source(loop, state.range(0));
  LocalTree destination(loop, state.range(0));
  const auto run_resync = [&] {
    return loop.run_task(resync_tree(source.get_tree(), destination.get_tree())).value();
  };
  loop.run_task(source.apply_transactions(make_creates()));
  uint64_t change_count = kFileCount * kRecordsPerFile;
  if (kMissedChanges != MissedChanges::creates) {
    run_resync();
    change_count = kFileCount * 16 / 100;
    const bool deletes = kMissedChanges == MissedChanges::scattered_deletions;
    loop.run_task(source.apply_transactions(
        make_scattered_changes(change_count, deletes ? std::nullopt : std::optional(kInodeSize))));
  }
  source.reopen_tree(32 * kMiB);
  destination.reopen_tree(32 * kMiB);
  while (state.KeepRunning()) {
    state.counters["bytes_per_change"] = static_cast<double>(run_resync()) / change_count;
  }
  state.SetItemsProcessed(change_count);
}

std::vector<int64_t> list_page_sizes() {
  return benchmark::CreateRange(kMinPageSize, kMaxPageSize, 2);
}

void configure_single_run(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgsProduct({list_page_sizes()})->Iterations(1)->UseRealTime();
  benchmark->Unit(benchmark::kMillisecond);
}

BENCHMARK(insert_records)->Apply(configure_single_run);
BENCHMARK(find_cached_records)
    ->ArgsProduct({list_page_sizes(), {1000, 500'000}})
    ->Iterations(2'000'000);
BENCHMARK(update_uncached_records)->Apply(configure_single_run);
BENCHMARK(resync_records<MissedChanges::creates>)->Apply(configure_single_run);
BENCHMARK(resync_records<MissedChanges::scattered_updates>)->Apply(configure_single_run);
BENCHMARK(resync_records<MissedChanges::scattered_deletions>)->Apply(configure_single_run);

}  // namespace
}  // namespace quorumfs::btree

BENCHMARK_MAIN();
