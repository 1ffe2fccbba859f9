#include "consensus/log_store.h"

#include <gtest/gtest.h>

#include "consensus/test_master.h"

namespace quorumfs::consensus {
namespace {

class LogStoreTest : public testing::Test {
 protected:
  LogStoreTest() { open_store(true); }

  DiskState open_store(bool bootstraps = false) {
    store.emplace(machine, machine.get_runtime_counter());
    Result<RecoveredLog> recovered =
        simulation.run_task(store->recover_log(disk, log_size, bootstraps, checkpoint));
    QFS_ASSERT(recovered, "{}", recovered.error());
    log = std::move(recovered->log);
    hard_state = recovered->hard_state;
    return hard_state.disk_state;
  }

  DiskState restart_process() {
    machine.crash_process();
    return open_store();
  }

  DiskState reboot_machine() {
    machine.lose_power();
    return open_store();
  }

  EntryBatch make_batch(const LogPosition& previous, Term term, size_t size = 100) {
    const Buffer command = Buffer::copy_from(std::string(size, 'x'));
    return {previous,
            {encode_entry(previous, term, machine.get_wall_time(), {}, {command})->bytes},
            previous.txid};
  }

  // Writes each entry as a batch of its own.
  void append_entries(size_t count, size_t size = 100) {
    for (size_t index = 0; index < count; ++index) {
      const EntryBatch batch = make_batch(log.get_last(), 1, size);
      ASSERT_TRUE(log.merge_batch(batch));
      simulation.run_task(store->write_batch(batch));
    }
  }

  void release_space() {
    simulation.run_task(store->write_superblock(hard_state, {}, log.get_last().txid));
  }

  void damage_ring_block(size_t index) {
    disk.flip_bit(kLogPath, (LogFile::kSlotCount + index) * kDiskBlockSize + 80);
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  SimulatedDisk& disk = machine.get_disk();
  std::optional<LogStore> store;
  MemoryLog log;
  HardState hard_state;
  uint64_t log_size = kMinLogSize;
  LogPosition checkpoint;
};

TEST_F(LogStoreTest, KeepsEntriesAndHardStateAcrossRingPasses) {
  for (Term term = 1; term <= 20; ++term) {
    hard_state.term = term;
    release_space();
    append_entries(7, 100 * kKiB);
    const LogPosition last = log.get_last();
    ASSERT_EQ(restart_process(), DiskState::verified);
    EXPECT_EQ(log.get_last(), last);
    EXPECT_EQ(hard_state.term, term);
  }
}

TEST_F(LogStoreTest, FullRingIsRecoveredAndReleasedByACheckpoint) {
  while (store->has_space()) append_entries(1, 10 * kKiB);
  const LogPosition last = log.get_last();
  ASSERT_EQ(restart_process(), DiskState::verified);
  EXPECT_EQ(log.get_last(), last);
  EXPECT_FALSE(store->has_space());
  release_space();
  EXPECT_TRUE(store->has_space());
}

TEST_F(LogStoreTest, LaterBatchReplacesASuffixOrTheWholeLog) {
  append_entries(3);
  simulation.run_task(store->write_batch(make_batch(log.get_position(2), 2)));
  ASSERT_EQ(restart_process(), DiskState::verified);
  EXPECT_EQ(log.get_base().txid, 0);
  EXPECT_EQ(log.get_position(3).term, 2);

  const LogPosition base{.term = 5, .txid = 900, .hash = 7};
  simulation.run_task(store->write_batch({.previous = base}));
  ASSERT_EQ(restart_process(), DiskState::verified);
  EXPECT_EQ(log.get_base(), base);
}

TEST_F(LogStoreTest, TornTailIsNotDamage) {
  size_t lost_count = 0;
  for (int round = 0; round < 100; ++round) {
    release_space();
    append_entries(2);
    const LogPosition acknowledged = log.get_last();
    const EntryBatch batch = make_batch(acknowledged, 1, 20 * kKiB);
    machine.spawn_task(store->write_batch(batch));
    simulation.run_for(10us);
    ASSERT_EQ(reboot_machine(), DiskState::unverified);
    ASSERT_TRUE(log.contains(acknowledged));
    if (log.get_last() == acknowledged) ++lost_count;
  }
  EXPECT_GT(lost_count, 0);
}

TEST_F(LogStoreTest, RepeatedCrashesDuringRecoveryLeaveTheDiskVerified) {
  const auto recover_log = [this]() -> Task<> {
    EXPECT_TRUE(co_await store->recover_log(disk, kMinLogSize, false));
  };
  for (int round = 0; round < 200; ++round) {
    machine.crash_process();
    store.emplace(machine, machine.get_runtime_counter());
    machine.spawn_task(recover_log());
    simulation.run_for(simulation.get_random().draw_duration(1ms, 2500us));
  }
  EXPECT_EQ(restart_process(), DiskState::verified);
}

TEST_F(LogStoreTest, DamageInTheMiddleIsStaleEvenAfterAReboot) {
  append_entries(5);
  damage_ring_block(2);
  EXPECT_EQ(reboot_machine(), DiskState::stale);
  EXPECT_EQ(log.get_last().txid, 2);

  // The batches behind the damage neither return nor make the repaired log stale again.
  append_entries(1);
  simulation.run_task(store->write_superblock({.disk_state = DiskState::verified}, {}, 0));
  EXPECT_EQ(reboot_machine(), DiskState::unverified);
  EXPECT_EQ(log.get_last().txid, 3);
}

TEST_F(LogStoreTest, DamageToTheLastAcknowledgedBatchIsStale) {
  append_entries(5);
  damage_ring_block(4);
  damage_ring_block(5);  // Its parity.
  EXPECT_EQ(restart_process(), DiskState::stale);
}

TEST_F(LogStoreTest, AnyOneBlockOfTheLastBatchIsRepairedAfterAReboot) {
  // The batches pass the end of the ring several times.
  uint64_t end_offset = 0;
  for (size_t round = 0; round < 600; ++round) {
    release_space();
    const size_t block_count = 1 + round % 7;
    append_entries(1, block_count * kDiskBlockSize - 1000);
    const LogPosition last = log.get_last();
    const uint64_t block_index = simulation.get_random().draw_index(block_count);
    const uint64_t offset = LogFile::kSlotCount * kDiskBlockSize +
                            (end_offset + block_index * kDiskBlockSize) % log_size;
    end_offset += block_count * kDiskBlockSize;
    if (round % 3 == 0) {
      disk.fail_sector(kLogPath, offset);
    } else {
      disk.flip_bit(kLogPath, offset + (round % 3 == 1 ? 8 : 80));
    }
    // The second start follows a superblock, and so relies on the rewritten block.
    for (int start_count = 0; start_count < 2; ++start_count) {
      ASSERT_EQ(reboot_machine(), DiskState::unverified) << "round=" << round;
      ASSERT_EQ(log.get_last(), last) << "round=" << round;
    }
  }
}

TEST_F(LogStoreTest, RepairedLastBatchMatchesTheRuntimeCounter) {
  append_entries(5);
  damage_ring_block(4);
  EXPECT_EQ(restart_process(), DiskState::verified);
  EXPECT_EQ(log.get_last().txid, 5);
}

TEST_F(LogStoreTest, DamageToTheLastBatchBeforeASuperblockIsStale) {
  append_entries(5);
  simulation.run_task(store->write_superblock(hard_state, {}, 0));
  damage_ring_block(4);
  EXPECT_EQ(restart_process(), DiskState::stale);
}

TEST_F(LogStoreTest, DamageToTheNewestSuperblockIsStale) {
  simulation.run_task(
      store->write_superblock({.term = 7, .disk_state = DiskState::verified}, {}, 0));
  append_entries(1);
  disk.flip_bit(kLogPath, 30);
  EXPECT_EQ(restart_process(), DiskState::stale);
  EXPECT_EQ(hard_state.term, 0);
}

TEST_F(LogStoreTest, OlderCopyIsStaleAndASecondRestartDoesNotPromoteIt) {
  append_entries(1);
  const SimulatedDisk::Image image = disk.save_image();
  append_entries(1);
  machine.crash_process();
  disk.restore_image(image);
  EXPECT_EQ(open_store(), DiskState::stale);
  EXPECT_EQ(restart_process(), DiskState::stale);
  EXPECT_EQ(reboot_machine(), DiskState::stale);
}

TEST_F(LogStoreTest, CopyThatIsAheadOfTheCounterIsStale) {
  const SimulatedDisk::Image first_image = disk.save_image();
  append_entries(2);
  const SimulatedDisk::Image second_image = disk.save_image();
  machine.lose_power();
  disk.restore_image(first_image);
  ASSERT_EQ(open_store(), DiskState::unverified);
  machine.crash_process();
  disk.restore_image(second_image);
  EXPECT_EQ(open_store(), DiskState::stale);
}

TEST_F(LogStoreTest, WaitsForSpaceAndStopsAtAnyOtherWriteError) {
  machine.crash_process();
  disk.restore_image({});
  disk.set_capacity(64 * kKiB);
  open_store(true);
  const MonotonicTime start_time = simulation.get_time();
  simulation.schedule_event(3s, [this] { disk.set_capacity(kGiB); });
  append_entries(1);
  EXPECT_GE(simulation.get_time() - start_time, 3s);

  simulation.run_for(1s);
  disk.set_error_probability(1);
  machine.spawn_task(store->write_superblock(hard_state, {}, 0));
  simulation.run_for(10ms);
  EXPECT_TRUE(machine.take_abort_error());
}

TEST_F(LogStoreTest, SkipsOnlyDamageThatTheCheckpointCovers) {
  append_entries(6);
  const LogPosition last = log.get_last();
  checkpoint = log.get_position(3);
  for (const size_t index : {0, 2, 1}) {
    damage_ring_block(index);
    ASSERT_EQ(restart_process(), DiskState::verified);
    EXPECT_TRUE(log.contains(checkpoint));
    EXPECT_EQ(log.get_last(), last);
  }
  damage_ring_block(3);
  EXPECT_EQ(restart_process(), DiskState::stale);
}

TEST_F(LogStoreTest, SkipsACheckpointedLastBatchEvenIfItBecomesReadableAgain) {
  append_entries(5);
  checkpoint = log.get_last();
  release_space();
  for (int round = 0; round < 3; ++round) {
    const LogPosition last = log.get_last();
    damage_ring_block(4);
    ASSERT_EQ(restart_process(), DiskState::verified);
    EXPECT_EQ(log.get_last(), last);
    append_entries(1);
  }
}

TEST_F(LogStoreTest, DiscardedBatchesDoNotReturnAfterACheckpoint) {
  append_entries(5);
  const LogPosition position = log.get_position(3);
  damage_ring_block(2);
  ASSERT_EQ(restart_process(), DiskState::stale);
  checkpoint = position;
  restart_process();
  EXPECT_EQ(log.get_last().txid, 2);
}

TEST_F(LogStoreTest, InterruptedResizeKeepsTheEntriesAndTheDiskState) {
  const auto recover_log = [this]() -> Task<> {
    EXPECT_TRUE(co_await store->recover_log(disk, log_size, false, checkpoint));
  };
  for (int round = 0; round < 60; ++round) {
    checkpoint = log.get_last();
    append_entries(4, 100 * kKiB);
    const LogPosition last = log.get_last();
    log_size = (1 + (round + 1) % 2) * kMinLogSize;
    machine.crash_process();
    store.emplace(machine, machine.get_runtime_counter());
    machine.spawn_task(recover_log());
    simulation.run_for(simulation.get_random().draw_duration(1ms, 8ms));
    ASSERT_EQ(restart_process(), DiskState::verified);
    EXPECT_TRUE(log.contains(checkpoint));
    ASSERT_EQ(log.get_last(), last);
  }
}

}  // namespace
}  // namespace quorumfs::consensus
