#include "replication/chunk_cluster.h"

namespace quorumfs::replication {
namespace {

class PipelinedWrites : public ChunkCluster {
 protected:
  PipelinedWrites() {
    nodes[kSlaveIndex].machine.crash_process();
    write_chunk(nodes[0]);  // Opens the connections and the segment.
    simulation.run_for(100ms);
  }

  // Gives the first part of a new chunk to the first master.
  void start_store() {
    encoded = chunk::make_random_chunk(random, {}, kMiB).encoded;
    data = std::make_shared<chunk::ArrivingChunk>(nodes[0].machine,
                                                  encoded.slice(0, chunk::kPartSize));
    stored.reset();
    nodes[0].machine.spawn_task(run_store());
  }

  void send_next_part() {
    const size_t offset = data->get_prefix().size();
    data->append_part(offset, encoded.slice(offset, chunk::get_part_size(encoded.size(), offset)));
  }

  Result<fs::StoredChunk> finish_store(Duration part_interval = 1ms) {
    while (data->is_awaiting_parts()) {
      simulation.run_for(part_interval);
      send_next_part();
    }
    EXPECT_TRUE(simulation.run_until([&] { return stored.has_value(); }));
    return stored.value_or(ErrorCode::timeout);
  }

  std::vector<uint64_t> get_segment_sizes() const {
    std::vector<uint64_t> sizes(kMasterCount);
    for (size_t index = 0; index < kMasterCount; ++index) {
      sizes[index] = get_segment_disk_usage(nodes[index]);
    }
    return sizes;
  }

  Buffer encoded;
  std::shared_ptr<chunk::ArrivingChunk> data;
  std::optional<Result<fs::StoredChunk>> stored;

 private:
  Task<> run_store() { stored = co_await nodes[0].master->store_chunk(data, 3s); }
};

TEST_F(PipelinedWrites, MajorityWritesTheFirstPartsBeforeTheLastArrives) {
  const std::vector<uint64_t> initial_sizes = get_segment_sizes();
  start_store();
  send_next_part();
  simulation.run_for(50ms);
  size_t writing_count = 0;
  for (size_t index = 0; const uint64_t size : get_segment_sizes()) {
    writing_count += size == initial_sizes[index++] + 2 * chunk::kPartSize ? 1 : 0;
  }
  EXPECT_EQ(writing_count, 3U);
  EXPECT_FALSE(stored);

  const ChunkReference chunk = finish_store().value().chunk;
  EXPECT_GE(count_durable_copies(chunk), 3U);
  simulation.run_for(50ms);
  EXPECT_EQ(count_durable_copies(chunk), kMasterCount);
}

TEST_F(PipelinedWrites, AnyTwoMastersMayStall) {
  for (size_t index = 0; index < kMasterCount; ++index) {
    SimulatedMachine& frozen = nodes[1 + index % (kMasterCount - 1)].machine;
    frozen.set_paused(true);
    nodes[index].disk.set_stalled(true);
    start_store();
    const MonotonicTime start_time = simulation.get_time();
    EXPECT_GE(count_durable_copies(finish_store().value().chunk), 3U);
    EXPECT_LT(simulation.get_time() - start_time, 50ms);
    frozen.set_paused(false);
    nodes[index].disk.set_stalled(false);
    simulation.run_for(100ms);
  }
}

TEST_F(PipelinedWrites, SlowClientOutlastsTheTimeout) {
  start_store();
  const ChunkReference chunk = finish_store(2s).value().chunk;
  EXPECT_GE(count_durable_copies(chunk), 3U);
}

TEST_F(PipelinedWrites, LostClientFailsAndDelaysNobody) {
  start_store();
  simulation.run_for(1ms);
  const MonotonicTime start_time = simulation.get_time();
  write_chunk(nodes[0], kMiB);
  EXPECT_LT(simulation.get_time() - start_time, 20ms);
  simulation.run_for(6s);
  EXPECT_TRUE(stored.value_or(ErrorCode::timeout).has_error(ErrorCode::unavailable));
}

TEST_F(PipelinedWrites, MissingPartFailsAtOnce) {
  start_store();
  data->append_part(2 * chunk::kPartSize, encoded.slice(2 * chunk::kPartSize, chunk::kPartSize));
  simulation.run_for(1ms);
  EXPECT_TRUE(stored.value_or(ErrorCode::timeout).has_error(ErrorCode::unavailable));
}

TEST_F(PipelinedWrites, MasterWithoutMembershipRefuses) {
  membership.members.clear();
  start_store();
  EXPECT_TRUE(finish_store().has_error(ErrorCode::no_quorum));
}

TEST_F(PipelinedWrites, DamagedPartIsNeverAcknowledged) {
  start_store();
  encoded.mutable_data()[600'000] ^= 1;
  EXPECT_TRUE(finish_store().has_error(ErrorCode::no_quorum));
}

}  // namespace
}  // namespace quorumfs::replication
