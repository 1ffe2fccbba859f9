#include "replication/cache/range_cache.h"

#include <gtest/gtest.h>

#include "replication/cache/range_file.h"
#include "support/simulation.h"

namespace quorumfs::replication {
namespace {

using State = RangeCache::State;

// Returns a range with a record for each letter in [begin, end).
RecordRange make_range(char begin, char end, Txid txid = 0, size_t value_size = 100) {
  RecordRange range{{{begin}, {end}}, txid, txid};
  for (char key = begin; key < end; ++key) {
    range.records.push_back({{key}, std::string(value_size, key), txid});
  }
  return range;
}

TEST(RangeCacheTest, ClipsRangeToGap) {
  RangeCache cache(kMiB);
  cache.insert_range(make_range('a', 'c'), "a");
  cache.insert_range(make_range('f', 'h'), "f");
  cache.insert_range(make_range('b', 'z'), "d");
  const RecordRange range = cache.copy_range("d");
  EXPECT_EQ(range.keys, (btree::KeyRange{"c", "f"}));
  EXPECT_EQ(range.records.size(), 3);
  EXPECT_EQ(cache.find_range("h").state, State::absent);
}

TEST(RangeCacheTest, PendingRangeIgnoresOlderTransactions) {
  RangeCache cache(kMiB);
  cache.insert_range(make_range('a', 'c', 2), "a");
  cache.apply_changes({1, {{"a", std::nullopt}}});
  EXPECT_EQ(cache.find_range("a").state, State::pending);
  cache.apply_changes({2});
  EXPECT_EQ(cache.find_range("a").state, State::readable);
  EXPECT_EQ(cache.copy_range("a").records.size(), 2);
}

TEST(RangeCacheTest, StaleRangeKeepsItsTxidAcrossGaps) {
  RangeCache cache(kMiB);
  cache.insert_range(make_range('a', 'c'), "a");
  cache.apply_changes({1});
  cache.skip_to_txid(10);
  cache.apply_changes({11, {{"a", "new"}}});
  cache.skip_to_txid(20);
  EXPECT_EQ(cache.find_range("a").state, State::stale);
  EXPECT_EQ(cache.copy_range("a").txid, 1);
}

TEST(RangeCacheTest, EvictsLeastRecentlyUsedRangeUnlessPinned) {
  RangeCache cache(2 * estimate_memory_size(make_range('a', 'b')));
  cache.insert_range(make_range('a', 'b'), "a");
  cache.insert_range(make_range('b', 'c'), "b");
  {
    RangeCache::Pin pin;
    cache.add_pin(pin);
    cache.find_range("a");
    cache.insert_range(make_range('c', 'd'), "c");
    cache.insert_range(make_range('d', 'e'), "d");
    EXPECT_EQ(cache.find_range("b").state, State::absent);
    EXPECT_EQ(cache.get_range_count(), 3);
  }
  cache.apply_changes({1});
  EXPECT_EQ(cache.find_range("a").state, State::absent);
}

TEST(RangeCacheTest, InsertsIntoCachedRangeStayWithinCapacity) {
  RangeCache cache(kMiB);
  cache.insert_range(make_range('a', 'c'), "a");
  const std::string value(1000, 'v');
  for (Txid txid = 1; txid <= 5000; ++txid) {
    const std::string key = fmt::format("b{:05}", txid);
    cache.apply_changes({txid, {{key, value}}});
    ASSERT_EQ(cache.find_range("a").state, State::readable);
    ASSERT_LE(cache.get_size(), kMiB);
  }
}

TEST(RangeFileTest, RestoresRangesBeforeDamageAsStale) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  SimulatedDisk& disk = machine.get_disk();
  RangeCache cache(kGiB);
  for (char key = 'a'; key < 'k'; ++key) {
    RecordRange range = make_range(key, key + 1, 7);
    for (int index = 0; index < 100; ++index) {
      range.records.push_back({fmt::format("{}{:02}", key, index), std::string(1000, key), 7});
    }
    cache.insert_range(std::move(range), {&key, 1});
  }
  ASSERT_TRUE(simulation.run_task(save_ranges(machine, disk, cache)));

  RangeCache restored_cache(kGiB);
  ASSERT_TRUE(simulation.run_task(load_saved_ranges(disk, restored_cache)));
  EXPECT_EQ(restored_cache.get_size(), cache.get_size());
  EXPECT_EQ(restored_cache.find_range("j").state, State::stale);
  EXPECT_EQ(restored_cache.copy_range("j").txid, 7);

  disk.flip_bit("ranges", 450'000);
  RangeCache damaged_cache(kGiB);
  EXPECT_TRUE(
      simulation.run_task(load_saved_ranges(disk, damaged_cache)).has_error(ErrorCode::corruption));
  EXPECT_EQ(damaged_cache.get_range_count(), 3);
}

}  // namespace
}  // namespace quorumfs::replication
