#include "chunk/chunk_codec.h"
#include "protocol/client_messages.h"
#include "protocol/rpc_channel.h"
#include "protocol/small_chunk_messages.h"
#include "replication/chunk_cluster.h"

namespace quorumfs::replication {
namespace {

using ChunkWrites = ChunkCluster;
using ChunkReads = ChunkCluster;

TEST_F(ChunkWrites, HealthyMastersNeedNoBackfill) {
  for (size_t index = 0; index < 100; ++index) {
    ASSERT_GE(count_durable_copies(write_chunk(nodes[index % kMasterCount], 20'000)), 3U);
    simulation.run_for(10ms);
    ASSERT_TRUE(nodes[0].replica->is_data_complete());
    ASSERT_TRUE(nodes[kSlaveIndex].replica->is_data_complete());
  }
  for (size_t index = 0; index <= kSlaveIndex; ++index) {
    wait_for_data(nodes[index]);
    EXPECT_EQ(count_missing_chunks(nodes[index]), 0U);
  }
  EXPECT_LT(nodes[0].disk.get_statistics().read_bytes, 20'000U);
}

TEST_F(ChunkWrites, StalledOwnDiskAndFrozenPeerCostNothing) {
  nodes[kSlaveIndex].machine.crash_process();
  write_chunk(nodes[0]);
  nodes[0].disk.set_stalled(true);
  nodes[1].machine.set_paused(true);
  // More than the queue of a peer holds.
  for (int index = 0; index < 80; ++index) {
    const MonotonicTime start_time = simulation.get_time();
    write_chunk(nodes[0], kMiB);
    ASSERT_LT(simulation.get_time() - start_time, 10ms);
  }
  nodes[0].disk.set_stalled(false);
  nodes[1].machine.set_paused(false);
  wait_for_data(nodes[1]);
  EXPECT_EQ(count_missing_chunks(nodes[1]), 0U);
}

TEST_F(ChunkWrites, MinorityFailsWithNoQuorumAndRecovers) {
  write_chunk(nodes[0]);
  simulation.isolate_machines({&nodes[0].machine, &nodes[1].machine});
  EXPECT_TRUE(store_chunk(nodes[0]).has_error(ErrorCode::no_quorum));
  simulation.unblock_all_links();
  EXPECT_TRUE(store_chunk(nodes[0]));
}

TEST_F(ChunkWrites, StaleMastersAndNonVotersDoNotCount) {
  nodes[3].machine.crash_process();
  nodes[4].machine.crash_process();
  EXPECT_TRUE(store_chunk(nodes[0]));
  nodes[2].is_stale = true;
  EXPECT_TRUE(store_chunk(nodes[0]).has_error(ErrorCode::no_quorum));
  nodes[2].is_stale = false;
  membership.members[2].is_voter = false;
  EXPECT_TRUE(store_chunk(nodes[0]).has_error(ErrorCode::no_quorum));
}

TEST_F(ChunkWrites, AcknowledgementOfWipedMasterDoesNotCount) {
  nodes[2].disk.set_stalled(true);
  nodes[3].machine.crash_process();
  nodes[4].machine.crash_process();
  simulation.schedule_event(200ms, [&] {
    nodes[1].machine.crash_process();
    nodes[1].disk.restore_image({});
    ++membership.members[1].incarnation;
    ++membership.epoch;
    nodes[2].disk.set_stalled(false);
  });
  EXPECT_TRUE(store_chunk(nodes[0]).has_error(ErrorCode::no_quorum));
}

TEST_F(ChunkWrites, StoreAfterSealUsesNewSegment) {
  const fs::StoredChunk stored = store_chunk(nodes[0]).value();
  seal_segment(stored.chunk.id.segment);
  EXPECT_TRUE(commit_chunk(stored).has_error(ErrorCode::retry));
  wait_for_data(nodes[0]);
  EXPECT_TRUE(commit_chunk(store_chunk(nodes[0]).value()));
}

TEST_F(ChunkWrites, FullDiskDelaysOnlyItsNode) {
  nodes[0].disk.set_capacity(nodes[0].disk.get_allocated_size() + kMiB);
  nodes[0].writes_checkpoints = false;
  for (int index = 0; index < 30; ++index) write_chunk(nodes[0]);
  simulation.run_for(10s);
  EXPECT_FALSE(nodes[0].replica->is_data_complete());
  nodes[0].disk.set_capacity(kGiB);
  wait_for_data(nodes[0]);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 0U);
}

TEST_F(ChunkWrites, MajorityOfFullDisksRefusesChunkAtOnce) {
  write_chunk(nodes[0]);
  for (size_t index = 0; index < 3; ++index) {
    nodes[index].replica->set_reserved_sizes({.for_new_chunks = UINT64_MAX / 2});
  }
  const MonotonicTime start_time = simulation.get_time();
  EXPECT_TRUE(store_chunk(nodes[4]).has_error(ErrorCode::no_space));
  EXPECT_LT(simulation.get_time() - start_time, 100ms);
  nodes[0].replica->set_reserved_sizes({});
  EXPECT_TRUE(store_chunk(nodes[4]));
}

TEST_F(ChunkReads, DamagedCopyIsReadFromPeerAndRepaired) {
  const ChunkReference chunk = write_chunk(nodes[0]);
  simulation.run_for(10s);
  restart_node(nodes[0]);
  damage_chunk(nodes[0], chunk);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 1U);
  EXPECT_TRUE(read_chunk(nodes[0], chunk));
  simulation.run_for(2s);
  EXPECT_EQ(count_missing_chunks(nodes[0]), 0U);
}

TEST_F(ChunkReads, HedgesAroundStalledDiskAndFrozenPeer) {
  for (int index = 0; index < 50; ++index) write_chunk(nodes[0]);
  simulation.run_for(10s);
  restart_node(nodes[0]);
  nodes[0].disk.set_stalled(true);
  nodes[1].machine.set_paused(true);
  const MonotonicTime start_time = simulation.get_time();
  for (const auto& [id, chunk] : chunks) ASSERT_TRUE(read_chunk(nodes[0], chunk));
  EXPECT_LT(simulation.get_time() - start_time, 100ms);
}

TEST_F(ChunkReads, HedgesFewReadsToPeersWhoseDisksAreAsSlow) {
  for (int index = 0; index < 32; ++index) write_chunk(nodes[0], kMiB);
  simulation.run_for(10s);
  for (size_t index = 0; index < kMasterCount; ++index) restart_node(nodes[index]);
  simulation.run_for(10s);
  for (Node& node : nodes) node.disk.set_stalled(true);
  const double previous_count = get_metric(nodes[1], "chunk_reads_total");
  const auto read_whole_chunk = [this](ChunkReference chunk) -> Task<> {
    EXPECT_TRUE(co_await nodes[0].service->read_slice({chunk, 0, chunk.logical_size}));
  };
  TaskScope reads;
  for (const auto& [id, chunk] : chunks) reads.spawn(read_whole_chunk(chunk));
  simulation.run_for(1s);
  EXPECT_LE(get_metric(nodes[1], "chunk_reads_total") - previous_count, 2);
  for (Node& node : nodes) node.disk.set_stalled(false);
  simulation.run_task(reads.join_all());
}

TEST_F(ChunkReads, BatchReadsAdjacentChunksAtOnceAndOmitsWhatIsUnavailable) {
  ReadSmallChunksRequest request;
  for (int index = 0; index < 20; ++index) request.chunks.push_back(write_embedded_chunk(4096));
  simulation.run_for(10s);
  restart_node(nodes[0]);
  simulation.run_for(10s);
  SimulatedMachine& client = simulation.add_machine({.name = "client"});
  RpcChannel channel(client, client.get_network(), nodes[0].descriptor, TrafficClass::bulk);
  const auto count_intact_copies = [&] {
    const std::vector<Buffer> copies = simulation.run_task(channel.call(request, 1s)).value();
    size_t count = 0;
    for (size_t index = 0; index < request.chunks.size(); ++index) {
      if (copies.at(index).empty()) continue;
      EXPECT_TRUE(chunk::verify_chunk(copies[index].view(), request.chunks[index]));
      ++count;
    }
    return count;
  };
  const double previous_count = get_metric(nodes[0], "chunk_reads_total");
  EXPECT_EQ(count_intact_copies(), 20U);
  EXPECT_EQ(get_metric(nodes[0], "chunk_reads_total") - previous_count, 1);

  damage_chunk(nodes[0], request.chunks[3]);
  EXPECT_EQ(count_intact_copies(), 20U) << "a peer has the damaged one";
  ++request.chunks[7].checksum;
  nodes[1].machine.set_paused(true);
  EXPECT_EQ(count_intact_copies(), 19U);

  request.chunks.resize(ReadSmallChunksRequest::kMaxChunkCount + 1, request.chunks.front());
  EXPECT_TRUE(
      simulation.run_task(channel.call(request, 1s)).has_error(ErrorCode::invalid_argument));
}

TEST_F(ChunkReads, InvalidReferenceFailsAndChangesNothing) {
  const ChunkReference chunk = write_chunk(nodes[0]);
  simulation.run_for(1s);
  SimulatedMachine& client = simulation.add_machine({.name = "client"});
  RpcChannel channel(client, client.get_network(), nodes[0].descriptor, TrafficClass::bulk);
  const auto read_range = [&](ChunkRange range) {
    return simulation.run_task(channel.call(ReadChunkRequest{range}, 10s));
  };
  ChunkReference invalid_chunk = chunk;
  ++invalid_chunk.checksum;
  EXPECT_TRUE(read_range({invalid_chunk, 0, 1}).has_error(ErrorCode::corruption));
  invalid_chunk.id.offset += kGiB;
  EXPECT_TRUE(read_range({invalid_chunk, 0, 1}).has_error(ErrorCode::not_found));
  invalid_chunk.stored_size = UINT32_MAX;
  EXPECT_TRUE(read_range({invalid_chunk, 0, 1}).has_error(ErrorCode::invalid_argument));
  simulation.run_for(2s);
  EXPECT_TRUE(read_range({chunk, 0, 1}));
  EXPECT_EQ(count_durable_copies(chunk), kMasterCount);
}

TEST_F(ChunkReads, CacheFetchesChunkOnceAndKeepsItAcrossRestart) {
  const ChunkReference chunk = write_chunk(nodes[0], kMiB);
  simulation.run_for(1s);
  Node& cache = nodes[kCacheIndex];
  const auto read_range = [&](ChunkRange range) -> Task<Status> {
    co_return chunk::verify_slice(QFS_CO_TRY(co_await cache.service->read_slice(range)), range);
  };
  std::vector<Task<Status>> reads;
  for (uint32_t offset = 0; offset < kMiB; offset += 4096) {
    reads.push_back(read_range({chunk, offset, 4096}));
  }
  ASSERT_TRUE(simulation.run_task(run_concurrently(std::move(reads))));
  // The first three reads fetch one block each, with its header.
  const ChunkSlice slice =
      simulation.run_task(nodes[0].service->read_slice({chunk, 0, 4096})).value();
  EXPECT_EQ(get_metric(cache, "chunk_fetched_bytes_total"),
            chunk.stored_size + 3 * (slice.header.size() + slice.blocks.size()));
  simulation.run_for(2s);
  restart_node(cache);
  simulation.isolate_machines({&cache.machine});
  EXPECT_TRUE(read_chunk(cache, chunk));
}

TEST_F(ChunkReads, CacheFetchesOnlyTheSliceOfAScatteredRead) {
  const ChunkRange range{write_chunk(nodes[0], kMiB), 300'000, 4096};
  simulation.run_for(1s);
  Node& cache = nodes[kCacheIndex];
  const ChunkSlice slice = simulation.run_task(cache.service->read_slice(range)).value();
  EXPECT_TRUE(chunk::verify_slice(slice, range));
  EXPECT_LT(get_metric(cache, "chunk_fetched_bytes_total"), 3 * chunk::kBlockSize);
}

TEST_F(ChunkReads, SliceReachesCachesThatPreferEachOther) {
  const ChunkRange range{write_chunk(nodes[0], kMiB), 0, 4096};
  nodes[kCacheIndex].sources = {nodes[kCacheIndex + 1].descriptor, nodes[0].descriptor};
  nodes[kCacheIndex + 1].sources = {nodes[kCacheIndex].descriptor};
  const auto slice = simulation.run_task(nodes[kCacheIndex + 1].service->read_slice(range));
  EXPECT_TRUE(chunk::verify_slice(slice.value(), range));
}

TEST_F(ChunkReads, CacheHitPassesQueuedMisses) {
  Node& cache = nodes[kCacheIndex];
  const ChunkReference cached_chunk = write_chunk(nodes[0]);
  ASSERT_TRUE(read_chunk(cache, cached_chunk));
  std::vector<ChunkReference> missed_chunks(64);
  std::ranges::generate(missed_chunks, [&] { return write_chunk(nodes[0], kMiB); });
  simulation.run_for(2s);
  restart_node(cache);  // This empties its memory.
  simulation.isolate_machines({&cache.machine});
  size_t finished_count = 0;
  const auto read_missed_chunk = [&](ChunkReference chunk) -> Task<> {
    std::ignore = co_await cache.service->read_slice({chunk, 0, chunk.logical_size});
    ++finished_count;
  };
  TaskScope misses;
  for (const ChunkReference& chunk : missed_chunks) misses.spawn(read_missed_chunk(chunk));
  simulation.run_for(10ms);
  EXPECT_TRUE(read_chunk(cache, cached_chunk));
  EXPECT_EQ(finished_count, 0);
}

TEST_F(ChunkReads, CachesThatPreferEachOtherReachMaster) {
  const ChunkReference chunk = write_chunk(nodes[0]);
  nodes[kCacheIndex].sources = {nodes[kCacheIndex + 1].descriptor, nodes[0].descriptor};
  nodes[kCacheIndex + 1].sources = {nodes[kCacheIndex].descriptor};
  const MonotonicTime start_time = simulation.get_time();
  EXPECT_TRUE(read_chunk(nodes[kCacheIndex + 1], chunk));
  EXPECT_LT(simulation.get_time() - start_time, 150ms);
}

}  // namespace
}  // namespace quorumfs::replication
