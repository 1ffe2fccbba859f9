#include "fs/apply/execution_queue.h"

#include "btree/tree_reader.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

// Runs random entries ahead of one tree, and one by one on another.
class ExecutionQueueTest : public testing::Test {
 protected:
  ExecutionQueueTest() {
    commit_entry({RaiseSemanticsVersion{kMaxSemanticsVersion}}, consensus::Membership{.epoch = 1});
    const ClientMutation open{.operation = operation::OpenSession{"test"}};
    client.session = commit_entry({open}).results.at(0).result->session->session;
  }

  std::string draw_path() {
    std::string path = fmt::format("{}", random.draw_index(3));
    while (random.draw_bool(0.5)) path += fmt::format("/{}", random.draw_index(3));
    return path;
  }

  CommandBody draw_command() {
    const Location location = locate_path(draw_path());
    switch (random.draw_index(8)) {
      case 0:
      case 1:
        return client.make_mutation(operation::Create{location, S_IFDIR | 0755});
      case 2:
        return client.make_mutation(operation::Create{location, S_IFREG | 0644}, "text");
      case 3:
        return client.make_mutation(operation::Rename{location, locate_path(draw_path())});
      case 4:
        return client.make_mutation(operation::Unlink{location});
      case 5:
        return client.make_mutation(operation::RemoveDirectory{location});
      case 6:
        return client.make_mutation(operation::Write{.location = location, .appends = true}, "x");
      default:
        return RunFollowUp{serial_tree.get_txid()};
    }
  }

  consensus::LogEntry make_entry(consensus::LogPosition position,
                                 std::vector<CommandBody> commands) {
    consensus::LogEntry entry{position, WallTime(position.txid * 1ms)};
    for (CommandBody& body : commands) {
      entry.commands.push_back(encode_to_buffer(Command{.body = std::move(body)}));
    }
    return entry;
  }

  // Executes an entry in both ways, and compares the changes.
  AppliedEntry commit_entry(std::vector<CommandBody> commands,
                            std::optional<consensus::Membership> membership = {}) {
    consensus::LogEntry entry = make_entry({1, serial_tree.get_txid() + 1}, std::move(commands));
    entry.membership = std::move(membership);
    AppliedEntry expected = simulation.run_task(serial_applier.apply_entry(entry)).value();
    serial_tree.apply_changes(expected.changes.change_set);

    if (queue.is_full()) apply_oldest_entry();
    execute_entry(entry);
    EXPECT_EQ(encode_to_string(queue.get_effects(entry.position).changes.change_set),
              encode_to_string(expected.changes.change_set));
    return expected;
  }

  void execute_entry(const consensus::LogEntry& entry) {
    queue.add_entry(std::make_shared<consensus::LogEntry>(entry));
    EXPECT_EQ(simulation.run_task(queue.wait_for_execution()).value(), entry.position);
  }

  void apply_oldest_entry() {
    const AppliedEntry& effects = queue.get_effects({1, tree.get_txid() + 1});
    EXPECT_TRUE(simulation.run_task(tree.apply(effects.changes.change_set)));
    queue.take_oldest_effects();
  }

  void apply_all_entries() {
    while (tree.get_txid() < serial_tree.get_txid()) apply_oldest_entry();
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  Random random{1};
  TestClient client;
  MemoryTree serial_tree{0};
  Applier serial_applier{machine, serial_tree.get_opener()};
  const btree::TreeOptions options{.page_size = btree::kMinPageSize, .cache_size = 0};
  const std::unique_ptr<btree::Tree> owned_tree =
      simulation.run_task(btree::Tree::open(machine, machine.get_disk(), options)).value();
  btree::Tree& tree = *owned_tree;
  ExecutionQueue queue{machine, tree, 0};
};

TEST_F(ExecutionQueueTest, ChangesEqualThoseOfSerialApply) {
  for (int count = 0; count < 3000 && !HasFailure(); ++count) {
    commit_entry({draw_command(), draw_command()});
    if (random.draw_bool(0.7)) apply_oldest_entry();
    if (random.draw_bool(0.02)) apply_all_entries();
  }
  apply_all_entries();
  btree::TreeReader reader(tree);
  MemoryTree::Records records;
  const auto read_records = [&] {
    reader.scan_records("", "", [&](const btree::RecordView& record) {
      records[std::string(record.key)] = record.value;
      return true;
    });
    return Status();
  };
  EXPECT_TRUE(simulation.run_task(btree::run_read(reader, read_records)));
  EXPECT_EQ(records, serial_tree.get_records());
}

TEST_F(ExecutionQueueTest, DiscardedEntriesLeaveNoTrace) {
  for (int count = 0; count < 200 && !HasFailure(); ++count) {
    apply_all_entries();
    for (const Txid txid : {tree.get_txid() + 1, tree.get_txid() + 2}) {
      const auto entry = make_entry({2, txid}, {draw_command(), draw_command(), draw_command()});
      execute_entry(entry);
    }
    queue.discard_entries();
    for (int index = 0; index < 4; ++index) commit_entry({draw_command(), draw_command()});
  }
}

TEST_F(ExecutionQueueTest, WaitsUntilTheTreeHoldsASnapshot) {
  commit_entry({client.make_mutation(operation::CreateSnapshot{"snapshot"})});
  queue.add_entry(std::make_shared<consensus::LogEntry>(
      make_entry({1, serial_tree.get_txid() + 1}, {draw_command()})));
  bool is_executed = false;
  const auto wait_for_execution = [&]() -> Task<> {
    is_executed = (co_await queue.wait_for_execution()).has_value();
  };
  TaskScope tasks;
  tasks.spawn(wait_for_execution());
  simulation.run_for(1s);
  EXPECT_FALSE(is_executed);
  apply_all_entries();
  simulation.run_for(1s);
  EXPECT_TRUE(is_executed);
}

TEST_F(ExecutionQueueTest, VolumeFollowsTheTreeAndMembershipTheNewestEntry) {
  apply_all_entries();
  commit_entry({SetCapacity{kGiB}}, consensus::Membership{.epoch = 2});
  EXPECT_EQ(queue.get_volume().capacity_bytes, 0);
  EXPECT_EQ(queue.get_newest_membership().epoch, 2);
  apply_all_entries();
  EXPECT_EQ(queue.get_volume().capacity_bytes, kGiB);
}

}  // namespace
}  // namespace quorumfs::fs
