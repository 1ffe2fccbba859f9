// An ExecutionQueue must give the effects of executing and applying one entry at a time.
#include "btree/tree_reader.h"
#include "fs/apply/execution_queue.h"
#include "io/local_disk.h"
#include "support/loop_load.h"
#include "support/seeds.h"
#include "support/temporary_directory.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using namespace operation;

constexpr size_t kEntryCount = 600;
constexpr size_t kMaxEntryCommandCount = 40;

// The pages split and merge often, and do not all fit into the cache.
const btree::TreeOptions kTreeOptions{.page_size = btree::kMinPageSize,
                                      .cache_size = 64 * btree::kMinPageSize};

std::string draw_directory(Random& random) {
  std::string path = ".";
  for (size_t depth = random.draw_index(3); depth < 3; ++depth) {
    path += fmt::format("/{}", random.draw_index(4));
  }
  return path;
}

Location draw_file(Random& random) {
  return locate_path(fmt::format("{}/file-{}", draw_directory(random), random.draw_index(50)));
}

Checksum compute_effect_checksum(const AppliedEntry& effects) {
  return compute_checksum(encode_to_string(effects.changes.change_set) +
                          encode_to_string(effects.results));
}

struct SerialEntry {
  std::shared_ptr<const consensus::LogEntry> entry;
  Checksum effect_checksum = 0;
  Digest root_digest;
};

// Draws a log of conflicting commands, and applies it serially.
class SerialLog {
 public:
  explicit SerialLog(uint64_t seed) : random_(seed) {
    append_entry({RaiseSemanticsVersion{kMaxSemanticsVersion}}, consensus::Membership{.epoch = 1});
    const AppliedEntry opened = append_entry({ClientMutation{.operation = OpenSession{"test"}}});
    client_.session = opened.results.at(0).result->session->session;
    while (entries.size() < kEntryCount) {
      std::vector<CommandBody> commands(random_.draw_index(kMaxEntryCommandCount));
      std::ranges::generate(commands, [this] { return draw_command(); });

      if (entries.size() % 50 == 0) {
        commands = {client_.make_mutation(CreateSnapshot{std::to_string(entries.size())})};
      }
      const AppliedEntry effects = append_entry(std::move(commands));
      if (effects.changes.change_set.creates_snapshot) snapshot_txid_ = tree_->get_txid();
    }
    EXPECT_GT(snapshot_txid_, 0);
  }

  std::vector<SerialEntry> entries;

 private:
  CommandBody draw_command() {
    const std::string data(random_.draw_index(200), 'x');
    const Location directory = locate_path(draw_directory(random_));
    switch (random_.draw_index(16)) {
      case 0:
        return client_.make_mutation(Create{directory, S_IFDIR | 0755});
      case 1:
        return client_.make_mutation(
            Rename{directory, locate_path(draw_directory(random_)), RenameMode::exchange});
      case 2:
        return client_.make_mutation(SetAttributes{directory, random_.draw_bool(0.9) ? 0755 : 0});
      case 3:
        return client_.make_mutation(Rename{draw_file(random_), draw_file(random_)});
      case 4:
        return client_.make_mutation(
            CloneRange{draw_file(random_), snapshot_txid_, 0, draw_file(random_), 0, 100});
      case 5:
        return RunFollowUp{tree_->get_txid()};
      case 6:
        return client_.make_mutation(Write{draw_file(random_), random_.draw_index(9000)}, data);
      case 7:
      case 8:
      case 9:
        return client_.make_mutation(Unlink{draw_file(random_)});
      default:
        return client_.make_mutation(Create{draw_file(random_), S_IFREG | 0644}, data);
    }
  }

  AppliedEntry append_entry(std::vector<CommandBody> commands,
                            std::optional<consensus::Membership> membership = {}) {
    consensus::LogEntry entry{{1, entries.size() + 1}, WallTime(1s), std::move(membership)};
    for (CommandBody& body : commands) {
      entry.commands.push_back(encode_to_buffer(Command{entry.commands.size(), std::move(body)}));
    }
    AppliedEntry effects = simulation_.run_task(applier_.apply_entry(entry)).value();
    EXPECT_TRUE(simulation_.run_task(tree_->apply(effects.changes.change_set)));
    entries.push_back({std::make_shared<consensus::LogEntry>(std::move(entry)),
                       compute_effect_checksum(effects), tree_->get_digest()});
    return effects;
  }

  Random random_;
  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine();
  std::unique_ptr<btree::Tree> tree_ =
      simulation_.run_task(btree::Tree::open(machine_, machine_.get_disk(), {})).value();
  Applier applier_{machine_, *tree_};
  TestClient client_;
  Txid snapshot_txid_ = 0;
};

// The queue's PathCache must agree with the tree, and not with the entries that are executed.
Task<> check_query(btree::Tree& tree, PathCache& path_cache, Random& random) {
  const query::GetAttributes query{draw_file(random)};
  const Caller caller{.uid = 1000, .gid = 1000};
  btree::TreeReader reader(tree);
  const Result<bool> is_equal = co_await btree::run_read(reader, [&]() -> Result<bool> {
    return encode_to_string(run_query(reader, caller, query, &path_cache)) ==
           encode_to_string(run_query(reader, caller, query));
  });
  EXPECT_TRUE(is_equal.value()) << "txid=" << tree.get_txid() << " path=" << query.location.path;
}

// Returns the number of entries that the other thread has executed.
Task<uint64_t> replay_log(Runtime& runtime, Disk& disk, std::span<const SerialEntry> log) {
  const auto tree = (co_await btree::Tree::open(runtime, disk, kTreeOptions)).value();
  ExecutionQueue queue(runtime, *tree, 0);
  EXPECT_TRUE(co_await queue.load_applied_state());
  Random random(runtime.get_random()());
  size_t added_count = 0;
  while (tree->get_txid() < log.size()) {
    for (size_t count = random.draw_index(3); count > 0 || added_count == tree->get_txid();
         count -= std::min<size_t>(count, 1)) {
      if (added_count < log.size() && !queue.is_full()) queue.add_entry(log[added_count++].entry);
    }
    const AppliedEntry& effects = queue.get_effects((co_await queue.wait_for_execution()).value());
    const SerialEntry& expected = log[tree->get_txid()];
    EXPECT_EQ(compute_effect_checksum(effects), expected.effect_checksum) << tree->get_txid();
    if (random.draw_bool(0.01)) {
      queue.discard_entries();
      added_count = tree->get_txid();
      continue;
    }
    EXPECT_TRUE(co_await tree->apply(effects.changes.change_set));
    queue.take_oldest_effects();
    EXPECT_EQ(tree->get_digest(), expected.root_digest) << tree->get_txid();
    if (testing::Test::HasFailure()) break;
    for (int count = 0; count < 10; ++count) {
      co_await check_query(*tree, queue.get_path_cache(), random);
    }
  }
  co_return queue.get_offloaded_count();
}

using ExecutionThreadTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, ExecutionThreadTest, testing::ValuesIn(list_seeds(0, 4)));

TEST_P(ExecutionThreadTest, SeededInterleavingEqualsSerialApply) {
  const SerialLog log(GetParam());
  Simulation simulation(GetParam());
  SimulatedMachine& machine = simulation.add_machine();
  EXPECT_GT(simulation.run_task(replay_log(machine, machine.get_disk(), log.entries)), 0);
}

TEST(ThreadedExecutionTest, EqualsSerialApply) {
  if (get_core_count() < EventLoop::kMinOffloadCoreCount) GTEST_SKIP() << "too few cores";
  const SerialLog log(1);
  const TemporaryDirectory directory;
  EventLoop loop;
  const auto disk = open_local_disk(loop, directory.get_path() / "data").value();
  const auto keep_loop_busy = [&]() -> Task<> {
    while (true) {
      lengthen_loop_iteration();
      co_await loop.yield();
    }
  };
  const auto replay_while_busy = [&]() -> Task<uint64_t> {
    TaskScope tasks;
    tasks.spawn(keep_loop_busy());
    while (!loop.is_busy()) co_await loop.yield();
    co_return co_await replay_log(loop, *disk, log.entries);
  };
  EXPECT_GT(loop.run_task(replay_while_busy()), kEntryCount / 2);
}

}  // namespace
}  // namespace quorumfs::fs
