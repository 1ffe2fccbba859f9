#include "replication/chunk_cluster.h"

namespace quorumfs::replication {
namespace {

class ChunkDamage : public ChunkCluster {};

TEST_F(ChunkDamage, CopiesWithDistinctDamageAreMerged) {
  const ChunkReference chunk = write_chunk(nodes[0], kMiB);
  simulation.run_for(6s);
  for (size_t index = 0; index <= kSlaveIndex; ++index) {
    const uint64_t offset = get_file_offset(chunk) + index * chunk.stored_size / 8;
    if (index % 2 == 0) {
      nodes[index].disk.flip_bit(get_path(chunk), offset);
    } else {
      nodes[index].disk.fail_sector(get_path(chunk), offset);
    }
    restart_node(nodes[index]);
  }
  EXPECT_TRUE(read_chunk(nodes[0], chunk));
  simulation.run_for(15s);
  EXPECT_EQ(count_durable_copies(chunk), kMasterCount);
}

TEST_F(ChunkDamage, BriefReadErrorsMakeNoChunkLost) {
  const ChunkReference chunk = write_chunk(nodes[0]);
  simulation.run_for(6s);
  for (size_t index = 0; index < kMasterCount; ++index) {
    nodes[index].disk.fail_sector(get_path(chunk), get_file_offset(chunk));
    restart_node(nodes[index]);
  }
  EXPECT_FALSE(read_chunk(nodes[0], chunk));
  simulation.run_for(5s);
  EXPECT_EQ(get_metric(nodes[0], "lost_chunks"), 0);
  simulation.run_for(15s);
  EXPECT_EQ(get_metric(nodes[0], "lost_chunks"), 1);
}

TEST_F(ChunkDamage, CopyOfAnEndedProcessDoesNotCount) {
  for (const size_t index : {3, 4}) nodes[index].machine.crash_process();
  nodes[2].disk.set_stalled(true);
  simulation.schedule_event(100ms, [&] {
    nodes[1].machine.crash_process();
    nodes[1].disk.restore_image({});
  });
  simulation.schedule_event(200ms, [&] { nodes[2].disk.set_stalled(false); });
  EXPECT_TRUE(store_chunk(nodes[0]).has_error(ErrorCode::no_quorum));
}

}  // namespace
}  // namespace quorumfs::replication
