#include "btree/modeled_tree.h"

namespace quorumfs::btree {
namespace {

struct CheckpointHistory {
  std::map<Txid, Model> models;
  Txid completed_txid = 0;
  Txid started_txid = 0;
};

Task<> run_checkpoints(ModeledTree& node, CheckpointHistory& history, Random& random) {
  Txid requested_txid = 0;
  const auto before_commit = [&](Txid txid) -> Task<Status> {
    EXPECT_GE(txid, requested_txid);
    history.started_txid = txid;
    co_return random.draw_bool(0.1) ? Status(ErrorCode::io_error) : Status();
  };
  while (true) {
    co_await node.machine.sleep_for(random.draw_duration(0ms, 10ms));
    requested_txid = node.tree->get_txid();
    if (co_await node.tree->write_checkpoint({before_commit})) {
      history.completed_txid = history.started_txid;
    }
    EXPECT_EQ(node.tree->get_checkpoint_txid(), history.completed_txid);
  }
}

class PowerLossTest : public SeededTest {
 protected:
  void restart_and_check() {
    if (random.draw_bool(0.3)) {
      node.machine.crash_process();
      node.tree.reset();
    } else {
      node.lose_power();
    }
    ASSERT_TRUE(node.open_tree());
    if (node.tree->get_txid() == history.started_txid) {
      history.completed_txid = history.started_txid;
    }
    history.started_txid = history.completed_txid;
    node.model = history.models[history.completed_txid];
    ASSERT_EQ(node.tree->get_txid(), history.completed_txid);
    // Otherwise the next changes overlap with the reclamation of the checkpoint's released roots.
    if (random.draw_bool(0.5)) return;
    node.expect_model();
    node.expect_valid_structure();
    if (random.draw_bool(0.5)) simulation.run_for(10s);
  }

  ModeledTree node{simulation};
  CheckpointHistory history;
};
INSTANTIATE_TEST_SUITE_P(Seeds, PowerLossTest, testing::ValuesIn(list_seeds(0, 10)));

TEST_P(PowerLossTest, RestartDuringChangesRecoversLastCheckpoint) {
  for (int round = 0; round < 15; ++round) {
    node.machine.spawn_task(run_checkpoints(node, history, random));
    PinnedRoot pin;
    for (size_t count = random.draw_index(30); count > 0; --count) {
      node.apply_random_changes();
      history.models[node.model.txid] = node.model;
      if (random.draw_bool(0.2)) pin = node.tree->pin_root();
    }
    simulation.run_for(random.draw_duration(0ms, 2ms));
    ASSERT_NO_FATAL_FAILURE(restart_and_check());
  }
}

TEST_P(PowerLossTest, RestartDuringResyncRecoversVisibleRoot) {
  ModeledTree source(simulation);
  for (int round = 0; round < 10; ++round) {
    node.machine.spawn_task(run_checkpoints(node, history, random));
    for (size_t count = 1 + random.draw_index(3); count > 0; --count) {
      source.apply_random_changes(random.draw_index(15));
      DiffReceiver receiver(*node.tree,
                            random.draw_bool(0.2) ? DiffBase::empty_tree : DiffBase::current_root);
      node.receive_all_stages(receiver, source);
      simulation.run_for(random.draw_duration(0ms, 5ms));
      if (random.draw_bool(0.5)) continue;
      receiver.commit();
      node.model = history.models[source.model.txid] = source.model;
    }
    ASSERT_NO_FATAL_FAILURE(restart_and_check());
  }
}

class CheckpointTest : public testing::Test {
 protected:
  void expect_model_after_power_loss() {
    node.lose_power();
    ASSERT_TRUE(node.open_tree());
    node.expect_model();
    node.expect_valid_structure();
  }

  Task<> write_checkpoint() { EXPECT_TRUE(co_await node.tree->write_checkpoint()); }

  Simulation simulation;
  ModeledTree node{simulation};
  SimulatedDisk& disk = node.machine.get_disk();
};

TEST_F(CheckpointTest, DiskUseReturnsToReserveAfterDeletion) {
  node.apply_changes(make_changes(0, 10'000, std::string(500, 'v')));
  simulation.run_task(write_checkpoint());
  EXPECT_GT(disk.get_allocated_size(), 5'000'000);
  for (uint64_t begin = 0; begin < 10'000; begin += 100) {
    node.apply_changes(make_changes(begin, begin + 100, std::nullopt));
  }
  simulation.run_task(write_checkpoint());
  simulation.run_task(node.tree->wait_until_checkpoint_needed());
  simulation.run_task(write_checkpoint());
  simulation.run_for(20s);
  EXPECT_FALSE(node.tree->is_checkpoint_needed());
  EXPECT_LE(disk.get_allocated_size(), make_small_options().reserve_size + 32 * kKiB);
  expect_model_after_power_loss();
}

TEST_F(CheckpointTest, NewPagesMakeCheckpointNeeded) {
  ModeledTree other(simulation, {.checkpoint_threshold = kMiB});
  other.apply_changes(make_changes(0, 500, std::string(1000, 'v')));
  EXPECT_FALSE(other.tree->is_checkpoint_needed());
  other.apply_changes(make_changes(500, 1100, std::string(1000, 'v')));
  EXPECT_TRUE(other.tree->is_checkpoint_needed());
  other.run_checked(other.tree->write_checkpoint());
  EXPECT_FALSE(other.tree->is_checkpoint_needed());
}

TEST_F(CheckpointTest, ApplyContinuesWhileCheckpointIsStalled) {
  node.apply_changes({{"a", "1"}});
  const Model checkpointed = node.model;
  disk.set_stalled(true);
  node.machine.spawn_task(write_checkpoint());
  simulation.run_for(1s);
  node.apply_changes({{"a", "2"}});
  disk.set_stalled(false);
  simulation.run_for(1s);
  node.expect_records(node.tree->pin_checkpoint_root(), checkpointed.records);
  node.model = checkpointed;
  expect_model_after_power_loss();
}

TEST_F(CheckpointTest, CancelledCheckpointLeavesTreeUsable) {
  for (Duration delay = 0us; delay < 4ms; delay += 100us) {
    node.apply_random_changes();
    TaskScope scope;
    scope.spawn(write_checkpoint());
    simulation.run_for(delay);
  }
  simulation.run_task(write_checkpoint());
  expect_model_after_power_loss();
}

TEST_F(CheckpointTest, FullDiskStallsCheckpointUntilSpaceReturns) {
  disk.set_capacity(disk.get_allocated_size());
  node.apply_changes({{"a", "1"}});
  node.machine.spawn_task(write_checkpoint());
  simulation.run_for(5s);
  EXPECT_EQ(node.tree->get_checkpoint_txid(), 0);
  disk.set_capacity(kGiB);
  simulation.run_for(1s);
  expect_model_after_power_loss();
}

TEST_F(CheckpointTest, ReserveAllowsDeletionOnFullDisk) {
  for (int round = 0; round < 3; ++round) {
    node.apply_changes(make_changes(0, 1000, std::string(500, 'v')));
    simulation.run_task(write_checkpoint());
    simulation.run_for(20s);
  }
  disk.set_capacity(disk.get_allocated_size());
  for (uint64_t begin = 0; begin < 1000; begin += 20) {
    node.apply_changes(make_changes(begin, begin + 20, std::nullopt));
    simulation.run_task(write_checkpoint());
  }
  expect_model_after_power_loss();
}

TEST_F(CheckpointTest, WriteErrorAbortsProcess) {
  node.apply_changes({{"a", "1"}});
  disk.set_error_probability(1);
  node.machine.spawn_task(write_checkpoint());
  simulation.run_for(1s);
  EXPECT_TRUE(node.machine.take_abort_error());
  EXPECT_EQ(node.tree->get_checkpoint_txid(), 0);
}

}  // namespace
}  // namespace quorumfs::btree
