// What a node claims to hold after its files were changed behind its back.
#include "btree/tree.h"
#include "chunk/segment_files.h"
#include "chunk/state_file.h"
#include "io/process_identity.h"
#include "replication/chunk_cluster.h"
#include "support/seeds.h"

namespace quorumfs::replication {
namespace {

using Image = SimulatedDisk::Image;

bool is_segment_path(const std::string& path) { return path.ends_with(".segment"); }

class ChunkInventoryTest : public ChunkCluster {
 protected:
  using ChunkCluster::ChunkCluster;

  // Returns once every node has stamped them.
  void write_chunks(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      write_chunk(nodes[1 + index % 3], 20'000);
      write_embedded_chunk(5000);
    }
    simulation.run_for(5s);
  }

  void restart_with_image(const Image& image) {
    node.machine.crash_process();
    node.disk.restore_image(image);
    start_node(node);
  }

  // While it is cut off, the node must claim to be complete exactly if it is.
  void expect_truthful_start(const Image& image) {
    simulation.isolate_machines({&node.machine});
    restart_with_image(image);
    simulation.run_for(20s);
    EXPECT_EQ(node.replica->is_data_complete(), count_missing_chunks(node) == 0);
    simulation.unblock_all_links();
    wait_for_data(node);
    EXPECT_EQ(count_missing_chunks(node), 0U);
  }

  // Returns the node's files as directory version 2 would have written them.
  Image make_legacy_image() {
    Image image = node.disk.save_image();
    for (const auto& [id, chunk] : chunks) {
      const Buffer encoded =
          image.at(get_path(chunk)).read(get_file_offset(chunk), chunk.stored_size);
      image[get_legacy_path(chunk)].write(id.offset, encoded.view());
    }
    std::erase_if(image, [](const auto& file) { return is_segment_path(file.first); });
    const Buffer watermark = chunk::encode_state_record(encode_to_buffer(node.tree->get_txid()));
    image["chunks/backfill.state"].write(0, watermark.view());
    return image;
  }

  static std::string get_legacy_path(const ChunkReference& chunk) {
    return chunk::get_segment_path("chunks", chunk.id.segment, chunk::SegmentLayout::bare);
  }

  bool secures_data_within(Duration timeout) {
    bool is_secured = false;
    const auto secure_data = [&]() -> Task<> {
      co_await node.master->wait_for_acknowledged_data(nodes[1].tree->get_txid());
      is_secured = true;
    };
    TaskScope tasks;
    tasks.spawn(secure_data());
    return simulation.run_until([&] { return is_secured; }, timeout);
  }

  Node& node = nodes[0];
};

class MixedFiles : public ChunkInventoryTest, public testing::WithParamInterface<uint64_t> {
 protected:
  MixedFiles() : ChunkInventoryTest(GetParam()) {}

  // Copies the bytes from `offset` on out of `source`.
  static void replace_suffix(SparseBytes& file, const SparseBytes& source, uint64_t offset) {
    constexpr uint64_t kDataSize = 2 * kMiB;
    file.truncate(offset);
    file.write(offset, source.read(offset, kDataSize).view());
    const uint64_t last_offset = source.get_size() - kDiskBlockSize;
    file.write(last_offset, source.read(last_offset, kDiskBlockSize).view());
  }

  void change_file(Image& image, const std::string& path, const Image& older) {
    const SparseBytes current = image.at(path);
    const uint64_t offset = kDiskBlockSize * (1 + random.draw_index(40));
    const uint64_t change = older.contains(path) ? random.draw_index(6) : random.draw_index(3);
    if (change == 0) image.erase(path);
    if (change == 1) image.at(path).truncate(offset);
    if (change == 2)
      image.at(path) = std::next(older.begin(), random.draw_index(older.size()))->second;
    if (change == 3 || change == 4) image.at(path) = older.at(path);
    if (change == 4) replace_suffix(image.at(path), current, offset);
    if (change == 5) replace_suffix(image.at(path), older.at(path), offset);
  }
};

TEST_P(MixedFiles, MissingTruncatedForeignOlderAndTornFilesShowAtStart) {
  for (int round = 0; round < 5; ++round) {
    write_chunks(6);
    const Image older = node.disk.save_image();
    write_chunks(6);
    Image image = node.disk.save_image();
    for (const std::string& path : node.disk.list_paths()) {
      if (is_segment_path(path) && random.draw_bool(0.3)) change_file(image, path, older);
    }
    expect_truthful_start(image);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedFiles, testing::ValuesIn(list_seeds(1, 10)));

TEST_F(ChunkInventoryTest, PackedSegmentOfAnotherVolumeIsNotTrusted) {
  ASSERT_TRUE(node.machine.get_network().get_process_identity().bind_volume(VolumeId{1}));
  const ChunkReference chunk = write_embedded_chunk(5000);
  simulation.run_for(5s);
  damage_chunk(node, chunk);
  const auto file = simulation.run_task([&]() -> Task<std::shared_ptr<File>> {
    co_return (co_await node.disk.open_file(get_path(chunk), {})).value();
  }());
  ASSERT_TRUE(simulation.run_task(
      chunk::write_segment_stamp(*file, chunk.id.segment, chunk::SegmentLayout::framed,
                                 {chunk::SegmentStamp::kFinalTxid, VolumeId{2}})));
  expect_truthful_start(node.disk.save_cached_image());
}

TEST_F(ChunkInventoryTest, StartReadsTwoBlocksOfEachSegment) {
  write_chunks(200);
  const size_t segment_count = std::ranges::count_if(node.disk.list_paths(), is_segment_path);
  simulation.isolate_machines({&node.machine});
  const uint64_t read_bytes = node.disk.get_statistics().read_bytes;
  restart_node(node);
  wait_for_data(node);
  // The rest is for the tree and the reclaimer's state.
  EXPECT_LT(node.disk.get_statistics().read_bytes - read_bytes,
            segment_count * 2 * kDiskBlockSize + kMiB + 200 * kKiB);
}

TEST_F(ChunkInventoryTest, RunningNodeRefillsRemovedFilesByItself) {
  write_chunks(6);
  node.disk.restore_files({}, is_segment_path);
  write_chunks(6);
  simulation.run_for(5s);
  EXPECT_EQ(count_missing_chunks(node), 0U);
  expect_truthful_start(node.disk.save_image());
}

TEST_F(ChunkInventoryTest, ScrubReadsTheNamedFiles) {
  write_chunks(6);
  const Image image = node.disk.save_image();
  node.disk.restore_image(image);  // The node keeps its descriptors of the previous files.
  damage_chunk(node, chunks.begin()->second);
  node.disk.unlink_file(get_path(chunks.rbegin()->second));
  const size_t missing_count = count_missing_chunks(node);
  ScrubProgress progress;
  simulation.run_task(node.replica->scrub_chunks(progress));
  EXPECT_EQ(progress.repaired_count, missing_count);
  EXPECT_EQ(count_missing_chunks(node), 0U);
}

TEST_F(ChunkInventoryTest, PagesThatAFailedSyncDroppedAreNotTrusted) {
  write_chunks(1);
  node.disk.set_keeps_pages_after_failed_sync(true);
  const ChunkReference chunk = write_embedded_chunk(5000);
  simulation.run_for(50ms);
  ASSERT_TRUE(has_durable_copy(node.disk.save_cached_image(), chunk));
  node.disk.set_error_probability(1);
  node.machine.spawn_task(node.replica->sync_embedded_chunks());
  simulation.run_for(10ms);
  ASSERT_TRUE(node.machine.take_abort_error());
  node.disk.set_error_probability(0);
  ASSERT_TRUE(has_durable_copy(node.disk.save_cached_image(), chunk));
  ASSERT_EQ(count_missing_chunks(node), 1U);
  start_node(node);
  wait_for_data(node);
  EXPECT_EQ(count_missing_chunks(node), 0U);
}

TEST_F(ChunkInventoryTest, UnreadableSectorsAreRewrittenWithTheirNeighbors) {
  for (int index = 0; index < 20; ++index) write_embedded_chunk(1000);
  write_chunks(3);
  restart_node(node);
  for (const auto& chunk : {std::next(chunks.begin(), 10)->second, chunks.rbegin()->second}) {
    node.disk.fail_sector(get_path(chunk), get_file_offset(chunk));
    EXPECT_TRUE(read_chunk(node, chunk));
  }
  node.disk.fail_sector(get_path(chunks.rbegin()->second), 0);
  simulation.run_for(10s);
  EXPECT_FALSE(node.machine.take_abort_error());
  simulation.isolate_machines({&node.machine});
  restart_node(node);
  for (const auto& [id, chunk] : chunks) EXPECT_TRUE(read_chunk(node, chunk));
}

TEST_F(ChunkInventoryTest, DamageFoundWhileServingABackfillIsRepaired) {
  write_chunks(3);
  restart_node(node);
  damage_chunk(node, chunks.rbegin()->second);
  Node& slave = nodes[kSlaveIndex];
  slave.machine.crash_process();
  slave.disk.restore_image({});
  slave.sources = {node.descriptor};
  start_node(slave);
  simulation.run_for(10s);
  EXPECT_EQ(count_missing_chunks(node), 0U);
  EXPECT_EQ(count_missing_chunks(slave), 0U);
}

TEST_F(ChunkInventoryTest, ReleasedChunkIsNotFoundAndNotDamaged) {
  write_embedded_chunk(1000);
  const ChunkReference chunk = write_embedded_chunk(20'000);
  write_embedded_chunk(1000);
  free_chunk(chunk.id);
  simulation.run_for(10s);
  EXPECT_TRUE(read_chunk(node, chunk).has_error(ErrorCode::not_found));
  EXPECT_EQ(get_metric(node, "chunk_damaged_reads_total"), 0);
}

TEST_F(ChunkInventoryTest, ReadOfADamagedChunkIsCounted) {
  write_chunks(1);
  simulation.run_for(10s);
  restart_node(node);
  damage_chunk(node, chunks.begin()->second);
  EXPECT_TRUE(read_chunk(node, chunks.begin()->second));
  simulation.run_for(1s);
  EXPECT_EQ(get_metric(node, "chunk_damaged_reads_total"), 1);
}

TEST_F(ChunkInventoryTest, LegacySegmentsBlockNoStartAndAreProvenOnce) {
  write_chunks(6);
  Image image = make_legacy_image();
  const ChunkReference damaged = chunks.rbegin()->second;
  image.at(get_legacy_path(damaged)).punch_hole(damaged.id.offset, kDiskBlockSize);
  simulation.isolate_machines({&node.machine});
  node.disk.set_latency({5ms, 5ms});
  restart_with_image(image);
  ASSERT_TRUE(secures_data_within(1s));
  EXPECT_GT(get_metric(node, "unproven_segments"), 0);
  EXPECT_FALSE(node.replica->is_data_complete());

  simulation.unblock_all_links();
  wait_for_data(node);
  EXPECT_EQ(count_missing_chunks(node), 0U);
  write_chunks(1);
  restart_node(node);
  EXPECT_EQ(get_metric(node, "unproven_segments"), 0);
  image = node.disk.save_image();
  image.at(get_legacy_path(damaged)).truncate(damaged.id.offset);
  expect_truthful_start(image);
}

TEST_F(ChunkInventoryTest, CopyOfALegacySegmentThatARepairHasTornIsIncomplete) {
  write_chunks(6);
  const Image original = make_legacy_image();
  for (const ChunkReference& damaged : {chunks.begin()->second, chunks.rbegin()->second}) {
    const auto remove_chunk = [&](Image image) {
      image.at(get_legacy_path(damaged)).punch_hole(damaged.id.offset, kDiskBlockSize);
      return image;
    };
    restart_with_image(remove_chunk(original));
    wait_for_data(node);
    simulation.run_for(5s);
    expect_truthful_start(remove_chunk(node.disk.save_image()));
  }
}

TEST_F(ChunkInventoryTest, DamageInAProvisionalSegmentBlocksNoStartButAnUnwrittenBlockDoes) {
  write_chunks(2);
  restart_with_image(make_legacy_image());
  wait_for_data(node);
  const ChunkReference chunk = write_embedded_chunk(20'000);
  simulation.run_for(5s);
  const Image image = node.disk.save_image();
  const std::string path = get_legacy_path(chunk);
  const uint64_t block_offset = align_up(chunk.id.offset + 1, kDiskBlockSize);
  simulation.isolate_machines({&node.machine});

  for (const bool is_unreadable : {false, true}) {
    node.machine.crash_process();
    node.disk.restore_image(image);
    if (is_unreadable) {
      node.disk.fail_sector(path, block_offset);
    } else {
      node.disk.flip_bit(path, block_offset);
    }
    for (int start_count = 0; start_count < 3; ++start_count) {
      start_node(node);
      EXPECT_TRUE(secures_data_within(20s))
          << "is_unreadable=" << is_unreadable << " start_count=" << start_count;
      simulation.run_for(10s);
      EXPECT_FALSE(node.replica->is_data_complete());
      node.machine.crash_process();
    }
  }

  Image torn_image = image;
  torn_image.at(path).punch_hole(block_offset, kDiskBlockSize);
  restart_with_image(torn_image);
  EXPECT_FALSE(secures_data_within(20s));
  restart_with_image(node.disk.save_image());
  EXPECT_FALSE(secures_data_within(20s));
}

TEST_F(ChunkInventoryTest, MissingLegacySegmentShowsAtOnce) {
  write_chunks(6);
  Image image = make_legacy_image();
  image.erase(get_legacy_path(chunks.rbegin()->second));
  simulation.isolate_machines({&node.machine});
  restart_with_image(image);
  EXPECT_FALSE(secures_data_within(20s));
}

TEST_F(ChunkInventoryTest, MajorityOfPeersSecuresWhatTheMasterLacks) {
  write_chunks(6);
  node.sources = {};
  nodes[3].machine.crash_process();
  nodes[4].machine.crash_process();
  restart_with_image({});
  EXPECT_FALSE(secures_data_within(5s));
  start_node(nodes[3]);
  EXPECT_TRUE(secures_data_within(500ms));
  EXPECT_EQ(count_missing_chunks(node), chunks.size());
}

TEST_F(ChunkInventoryTest, ChunkIsLostOnlyOnceEveryMasterDeniesIt) {
  const ChunkReference chunk = write_embedded_chunk(5000);
  write_chunks(1);
  for (size_t index = 0; index < kMasterCount; ++index) damage_chunk(nodes[index], chunk);
  for (size_t index = 3; index < kMasterCount; ++index) nodes[index].machine.crash_process();
  restart_with_image({});
  EXPECT_FALSE(secures_data_within(10s));
  EXPECT_EQ(get_metric(node, "lost_chunks"), 0);

  for (size_t index = 3; index < kMasterCount; ++index) start_node(nodes[index]);
  wait_for_data(node);
  EXPECT_EQ(get_metric(node, "lost_chunks"), 1);
  EXPECT_FALSE(node.replica->is_data_complete());

  node.fallback_sources = {nodes[kSlaveIndex].descriptor};
  restart_node(node);
  simulation.run_for(20s);
  EXPECT_EQ(count_durable_copies(chunk), kMasterCount);
}

TEST_F(ChunkInventoryTest, ChunksThatAnAbsentNodeMissedGetNoGracePeriod) {
  write_chunks(1);
  Node& slave = nodes[kSlaveIndex];
  slave.machine.get_network().set_receive_rate(100'000);
  slave.machine.set_paused(true);
  write_chunk(node, 200'000);
  simulation.run_for(2s);
  slave.machine.set_paused(false);
  EXPECT_TRUE(simulation.run_until([&] { return slave.replica->is_data_complete(); }));
  EXPECT_EQ(count_missing_chunks(slave), 0U);
}

// The parameter is the link's rate in Mbit/s.
class SlowLink : public ChunkInventoryTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kDataSize = 48 * kMiB;

  SlowLink() {
    nodes[kSlaveIndex].machine.crash_process();
    for (uint64_t index = 0; index < kDataSize / kMiB; ++index)
      write_chunk(nodes[1 + index % 2], kMiB);
    simulation.run_for(5s);
    simulation.set_network_latency({20ms, 21ms});
    network.set_receive_rate(rate);
    initial_received_bytes = network.get_received_bytes();
    restart_with_image({});
  }

  double get_received_ratio() const {
    return static_cast<double>(network.get_received_bytes() - initial_received_bytes) / kDataSize;
  }

  void run_until_complete() {
    ASSERT_TRUE(simulation.run_until([&] { return node.replica->is_data_complete(); }, 600s));
    EXPECT_EQ(count_missing_chunks(node), 0U);
  }

  SimulatedNetwork& network = node.machine.get_network();
  const uint64_t rate = GetParam() * 1'000'000 / 8;
  const double ideal_seconds = static_cast<double>(kDataSize) / rate;
  // Far below the rate that a node first assumes, its first two fetches are hedged.
  const double initial_waste_ratio = GetParam() < 10 ? 6.0 * kMiB / kDataSize : 0;
  uint64_t initial_received_bytes = 0;
};

TEST_P(SlowLink, RefillUsesTheLinkAndDiscardsNothing) {
  const MonotonicTime start_time = simulation.get_time();
  simulation.run_for(std::chrono::duration_cast<Duration>(ideal_seconds / 2 * 1s));
  EXPECT_NEAR(get_metric(node, "missing_bytes") / kDataSize, 0.55, 0.1);
  EXPECT_NEAR(get_metric(node, "backfill_remaining_seconds") / ideal_seconds, 0.65, 0.25);
  run_until_complete();
  const double utilization = ideal_seconds / to_seconds(simulation.get_time() - start_time);
  RecordProperty("utilization", std::to_string(utilization));
  RecordProperty("received_ratio", std::to_string(get_received_ratio()));
  EXPECT_GT(utilization, 0.8);
  EXPECT_LT(get_received_ratio(), 1.01 + initial_waste_ratio);
}

TEST_P(SlowLink, RestartResumesTheRefill) {
  ASSERT_TRUE(simulation.run_until([&] { return get_received_ratio() > 0.87; }, 600s));
  simulation.isolate_machines({&node.machine});
  simulation.run_for(3s);
  simulation.unblock_all_links();
  const uint64_t read_bytes = node.disk.get_statistics().read_bytes;
  restart_node(node);
  run_until_complete();
  EXPECT_LT(node.disk.get_statistics().read_bytes - read_bytes, kDataSize / 2);
  EXPECT_LT(get_received_ratio(), 1.25 + initial_waste_ratio);
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowLink, testing::Values(2, 20, 100));

}  // namespace
}  // namespace quorumfs::replication
