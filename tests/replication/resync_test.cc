#include "replication/resync/resync.h"

#include <gmock/gmock.h>

#include "btree/page_repair.h"
#include "replication/resync/tree_service.h"
#include "support/simulation.h"

namespace quorumfs::replication {
namespace {

using testing::ElementsAre;

// A tree that serves diffs and can resync.
struct Replica {
  Replica(Simulation& simulation, const std::string& name)
      : Replica(simulation, name, simulation.add_machine({name, CredentialRole::master})) {}
  Replica(Simulation& simulation, const std::string& name, SimulatedMachine& existing_machine)
      : node{.name = name, .address = name + ":1"},
        machine(existing_machine),
        tree(simulation.run_task(btree::Tree::open(machine, machine.get_disk(), {})).take_value()) {
    EXPECT_TRUE(server.listen(node.address));
  }
  ~Replica() {
    server.stop();
    if (!has_damaged_leaves) EXPECT_EQ(btree::count_page_failures(*tree), 0);
  }

  Task<> apply_changes(btree::ChangeSet change_set) {
    change_set.txid = tree->get_txid() + 1;
    const Status status = co_await tree->apply(change_set);
    EXPECT_TRUE(status);
    feed.publish_entry({{{change_set.txid}}, tree->get_digest()});
  }

  // Returns zero for an absent metric.
  double get_metric(std::string_view name) const {
    std::vector<Metric> metrics;
    service.append_metrics(metrics);
    resync.append_metrics(metrics);
    const auto metric = std::ranges::find(metrics, name, &Metric::name);
    return metric == metrics.end() ? 0 : metric->value;
  }

  bool has_damaged_leaves = false;
  NodeDescriptor node;
  SimulatedMachine& machine;
  std::unique_ptr<btree::Tree> tree;
  RpcServer server{machine, machine.get_network()};
  ChangeFeed feed{machine, server, kKiB, [] { return FeedRoute{.is_live = true}; }};
  PinService pins{machine, *tree, feed, [](Txid) {}};
  TreeService service{machine, server, *tree, feed, pins};
  Resync resync{machine, machine.get_network(), *tree,
                [this] { feed.reset_position(tree->get_txid(), tree->get_digest()); }};
};

struct KeySequence {
  size_t first = 0;
  size_t count = 1;
  size_t stride = 1;
};

constexpr size_t kKeySize = 12;
constexpr size_t kValueSize = 100;
constexpr char kDeleted = '\0';

// Fills the values of `sequence` with `letter` in one transaction.
Task<> write_records(std::vector<Replica*> replicas, KeySequence sequence, char letter) {
  const std::string value(kValueSize, letter);
  std::deque<std::string> keys;
  btree::ChangeSet change_set;
  for (size_t index = 0; index < sequence.count; ++index) {
    keys.push_back(fmt::format("{:0{}}", sequence.first + index * sequence.stride, kKeySize));
    change_set.changes.push_back({keys.back()});
    if (letter != kDeleted) change_set.changes.back().value = value;
  }
  for (Replica* replica : replicas) co_await replica->apply_changes(change_set);
}

class ResyncTest : public testing::Test {
 protected:
  void create_records(const std::vector<Replica*>& replicas, size_t count) {
    for (size_t index = 0; index < count; index += 1000) {
      simulation.run_task(write_records(replicas, {index, 1000}, 'a'));
    }
  }

  void change_sources(KeySequence sequence, char letter) {
    simulation.run_task(write_records(sources, sequence, letter));
  }

  Txid apply_changes(const std::vector<Replica*>& replicas, const btree::ChangeSet& change_set) {
    for (Replica* replica : replicas) simulation.run_task(replica->apply_changes(change_set));
    return replicas.front()->tree->get_txid();
  }

  Task<> run_resync() { status = co_await receiver.resync.run({first.node, second.node}, 0); }

  void run_half_of_resync() {
    tasks.spawn(run_resync());
    ASSERT_TRUE(
        simulation.run_until([&] { return receiver.get_metric("resync_progress_ratio") > 0.5; }));
    EXPECT_GT(receiver.get_metric("resync_remaining_seconds"), 0);
  }

  void finish_resync(const Replica& expected) {
    simulation.run_task(tasks.join_all());
    ASSERT_TRUE(status.value()) << to_string(status->error());
    EXPECT_EQ(receiver.tree->get_txid(), expected.tree->get_txid());
    EXPECT_EQ(receiver.tree->get_digest(), expected.tree->get_digest());
    ASSERT_EQ(receiver.tree->list_snapshots(), expected.tree->list_snapshots());
    for (const Txid txid : expected.tree->list_snapshots()) {
      EXPECT_EQ(receiver.tree->pin_snapshot(txid)->get_digest(),
                expected.tree->pin_snapshot(txid)->get_digest());
    }
  }

  // Returns the number of bytes that the sources sent.
  uint64_t resync_receiver() {
    const auto get_sent_bytes = [this] {
      return first.machine.get_network().get_sent_bytes() +
             second.machine.get_network().get_sent_bytes();
    };
    const uint64_t sent_bytes = get_sent_bytes();
    tasks.spawn(run_resync());
    finish_resync(first);
    RecordProperty("sent_bytes", std::to_string(get_sent_bytes() - sent_bytes));
    RecordProperty("page_count", static_cast<int>(receiver.get_metric("resync_pages_total")));
    return get_sent_bytes() - sent_bytes;
  }

  Simulation simulation;
  Replica first{simulation, "first"};
  Replica second{simulation, "second"};
  Replica receiver{simulation, "receiver"};
  const std::vector<Replica*> sources{&first, &second};
  const std::vector<Replica*> all_replicas{&first, &second, &receiver};
  std::optional<Status> status;
  TaskScope tasks;
};

TEST_F(ResyncTest, NodeThatMissedNothingComparesOneRoot) {
  create_records(all_replicas, 10'000);
  EXPECT_LT(resync_receiver(), 100);
}

TEST_F(ResyncTest, FailsIfNoSourceHasReachedMinimumTxid) {
  create_records(sources, 1000);
  EXPECT_TRUE(
      simulation.run_task(receiver.resync.run({first.node}, 2)).has_error(ErrorCode::unavailable));
  EXPECT_EQ(receiver.tree->get_txid(), 0);
}

TEST_F(ResyncTest, TrafficIsProportionalToClusteredChanges) {
  create_records(all_replicas, 250'000);
  for (size_t index = 0; index < 40; ++index) change_sources({100'000 + index * 1000, 1000}, 'b');
  EXPECT_LT(resync_receiver(), 1.2 * 40'000 * (kKeySize + kValueSize));
  for (const Replica* source : sources) {
    EXPECT_GT(source->get_metric("served_diff_bytes_total"), kMiB);
  }
}

TEST_F(ResyncTest, TrafficIsProportionalToEvenlySpreadChanges) {
  create_records(all_replicas, 250'000);
  for (size_t index = 0; index < 40; ++index) change_sources({index * 6000, 1000, 6}, 'b');
  EXPECT_LT(resync_receiver(), 1.2 * 40'000 * (kKeySize + kValueSize));
}

TEST_F(ResyncTest, PassesThroughNewSnapshotsAndDropsDeletedOnes) {
  create_records(all_replicas, 10'000);
  const Txid deleted = apply_changes(all_replicas, {.creates_snapshot = true});
  const Txid kept = apply_changes(all_replicas, {.creates_snapshot = true});
  change_sources({0, 1000, 3}, kDeleted);
  const Txid missed = apply_changes(sources, {.creates_snapshot = true});
  change_sources({0, 1000, 7}, 'b');
  const Txid newest =
      apply_changes(sources, {.creates_snapshot = true, .deleted_snapshots = {deleted}});
  resync_receiver();
  EXPECT_THAT(receiver.tree->list_snapshots(), ElementsAre(kept, missed, newest));
  EXPECT_EQ(receiver.get_metric("resync_records_total"), 1000);
}

TEST_F(ResyncTest, KeepsTheTargetPinnedDuringALongSnapshotStage) {
  create_records(sources, 500'000);
  apply_changes(sources, {.creates_snapshot = true});
  change_sources({}, 'b');
  run_half_of_resync();
  simulation.set_network_latency({400ms, 400ms});
  simulation.run_for(kResyncPinTerm + 5s);
  ASSERT_LT(receiver.get_metric("resync_records_total"), 500'000);

  RpcChannel channel(receiver.machine, receiver.machine.get_network(), first.node,
                     TrafficClass::bulk);
  EXPECT_TRUE(simulation.run_task(channel.call(SplitRangeRequest{first.tree->get_txid()}, 5s)));
  finish_resync(first);
}

TEST_F(ResyncTest, PinEndsBeforeItsPagesFillTheDisk) {
  create_records({&first}, 10'000);
  const Txid txid = first.tree->get_txid();
  ASSERT_TRUE(first.pins.pin_resync_roots());
  simulation.run_task(write_records({&first}, {0, 10'000}, 'b'));
  ASSERT_TRUE(simulation.run_task(first.tree->write_checkpoint({})));

  first.pins.record_available_bytes(16 * kMiB);
  EXPECT_TRUE(first.pins.find_resync_root(txid));
  first.pins.record_available_bytes(kMiB);
  EXPECT_TRUE(first.pins.find_resync_root(txid).has_error(ErrorCode::txid_not_covered));
}

TEST_F(ResyncTest, SendsNoRecordTwiceWhileSnapshotsRotate) {
  create_records(sources, 100'000);
  simulation.set_network_latency({1ms, 2ms});
  std::deque<Txid> snapshots;
  for (int index = 0; index < 64; ++index) {
    snapshots.push_back(apply_changes(sources, {.creates_snapshot = true}));
  }
  tasks.spawn(run_resync());
  while (!status.has_value()) {
    snapshots.push_back(
        apply_changes(sources, {.creates_snapshot = true, .deleted_snapshots = {snapshots[0]}}));
    snapshots.pop_front();
    simulation.run_for(2ms);
  }
  ASSERT_TRUE(*status) << to_string(status->error());
  EXPECT_EQ(receiver.tree->list_snapshots().size(), 64);
  EXPECT_EQ(receiver.get_metric("resync_records_total"), 100'000);
}

TEST_F(ResyncTest, ResumesAStageAfterAllSourcesWereUnreachable) {
  create_records(sources, 500'000);
  run_half_of_resync();
  simulation.set_network_latency({1s, 1s});
  simulation.run_for(10s);
  ASSERT_LT(receiver.get_metric("resync_records_total"), 500'000);
  simulation.isolate_machines({&receiver.machine});
  simulation.run_for(6s);
  simulation.unblock_all_links();
  simulation.set_network_latency({1ms, 1ms});
  finish_resync(first);
  EXPECT_EQ(receiver.get_metric("resync_records_total"), 500'000);
}

TEST_F(ResyncTest, ContinuesWithoutRepeatingWorkWhenOneSourceFreezes) {
  create_records(sources, 100'000);
  run_half_of_resync();
  EXPECT_EQ(receiver.tree->get_txid(), 0);
  first.machine.set_paused(true);
  finish_resync(second);
  EXPECT_EQ(receiver.get_metric("resync_records_total"), 100'000);
}

TEST_F(ResyncTest, MovesToLaterTargetWhenItsOnlySourceDies) {
  create_records(sources, 100'000);
  simulation.isolate_machines({&second.machine});
  run_half_of_resync();
  simulation.run_task(write_records({&second}, {0, 1000, 100}, kDeleted));
  simulation.unblock_all_links();
  first.server.stop();
  finish_resync(second);
}

TEST_F(ResyncTest, UsesAllSourcesAndEndsNearNewestTxidUnderLoad) {
  create_records(sources, 200'000);
  simulation.set_network_latency({5ms, 10ms});
  const auto write_continuously = [this]() -> Task<> {
    while (!status.has_value()) {
      co_await write_records(sources, {simulation.get_random().draw_index(200'000), 10}, 'b');
      co_await first.machine.sleep_for(250us);
    }
  };
  const Txid start_txid = first.tree->get_txid();
  tasks.spawn(run_resync());
  simulation.run_task(write_continuously());
  ASSERT_TRUE(*status);
  const Txid txid = receiver.tree->get_txid();
  EXPECT_LT(first.tree->get_txid() - txid, (txid - start_txid) / 2);
  for (const Replica* source : sources) {
    EXPECT_GT(source->get_metric("served_diff_bytes_total"), 5 * kMiB);
  }
}

TEST_F(ResyncTest, RepairsForkByRangeDigests) {
  create_records(all_replicas, 100'000);
  change_sources({10}, 'b');
  simulation.run_task(write_records({&receiver}, {50'000, 2, 70'000}, 'c'));
  resync_receiver();
  EXPECT_LT(receiver.get_metric("resync_records_total"), 1000);
}

TEST_F(ResyncTest, CopiesEverythingIfSnapshotHasForked) {
  create_records(all_replicas, 10'000);
  change_sources({10}, 'b');
  simulation.run_task(write_records({&receiver}, {20}, 'c'));
  apply_changes(all_replicas, {.creates_snapshot = true});
  resync_receiver();
}

// `older` is behind `newer`, and each has a damaged leaf that is intact on the other.
class DamagedResyncTest : public ResyncTest {
 protected:
  void SetUp() override {
    const std::vector<Replica*> replicas{&*older, &*newer};
    create_records(replicas, 20'000);
    simulation.run_task(write_records(replicas, {5000}, 'x'));
    simulation.run_task(write_records(replicas, {15'000}, 'y'));
    apply_changes(replicas, {.creates_snapshot = true});
    // One batch of `older` includes these records besides the leaf that `newer` lacks.
    simulation.run_task(write_records({&*newer}, {5500, 10, 50}, 'b'));
    apply_changes({&*newer}, {.creates_snapshot = true});
    simulation.run_task(write_records({&*newer}, {5500, 10, 50}, kDeleted));
  }

  // Reopens `replica` with a flipped bit in each leaf that has a value of `letter`.
  void damage_leaves(std::optional<Replica>& replica, char letter) {
    ASSERT_TRUE(simulation.run_task(replica->tree->write_checkpoint({})));
    SimulatedMachine& machine = replica->machine;
    const std::string name = replica->node.name;
    replica.reset();
    simulation.run_for(1s);
    const SparseBytes& file = machine.get_disk().get_contents("tree/pages");
    const Buffer pages = file.read(0, file.get_size());
    const std::string value(kValueSize, letter);
    for (size_t offset = 0;
         (offset = pages.view().find(value, offset + 1)) != std::string_view::npos;) {
      machine.get_disk().flip_bit("tree/pages", offset);
    }
    replica.emplace(simulation, name, machine);
    replica->has_damaged_leaves = true;
    replica->feed.reset_position(replica->tree->get_txid(), replica->tree->get_digest());
  }

  Status damage_and_resync() {
    damage_leaves(newer, 'x');
    damage_leaves(older, 'y');
    return simulation.run_task(older->resync.run({newer->node}, 0, &older->node));
  }

  std::optional<Replica> older{std::in_place, simulation, "older"};
  std::optional<Replica> newer{std::in_place, simulation, "newer"};
};

TEST_F(DamagedResyncTest, TakesUnchangedRangeFromItsOwnOlderTree) {
  status = damage_and_resync();
  ASSERT_TRUE(*status) << to_string(status->error());
  status = simulation.run_task(receiver.resync.run({older->node}, 0));
  finish_resync(*newer);
}

TEST_F(DamagedResyncTest, TurnsToAnOlderSourceIfTheNewestCannotReadItsTree) {
  damage_leaves(newer, 'x');
  const std::vector<NodeDescriptor> nodes{older->node, newer->node};
  ASSERT_FALSE(simulation.run_task(receiver.resync.run(nodes, 0)));
  status = simulation.run_task(receiver.resync.run(nodes, 0));
  finish_resync(*older);
}

TEST_F(DamagedResyncTest, KeepsItsTreeIfTheDamagedRangeHasChanged) {
  simulation.run_task(write_records({&*newer}, {5000}, 'z'));
  const Digest digest = older->tree->get_digest();
  damage_leaves(newer, 'z');
  EXPECT_FALSE(damage_and_resync());
  EXPECT_EQ(older->tree->get_digest(), digest);
}

}  // namespace
}  // namespace quorumfs::replication
