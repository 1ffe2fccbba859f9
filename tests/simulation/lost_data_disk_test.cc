#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

// Its chunks are gone, although its log could rebuild the tree.
TEST(LostDataDisk, MasterWithIntactLogCountsForNothingUntilItHasCaughtUp) {
  Simulation simulation;
  SimulatedCluster cluster(simulation);
  ASSERT_TRUE(cluster.wait_for_convergence());
  const std::vector<SimulatedNode*> masters = cluster.get_masters();
  for (size_t index = 0; index < 3; ++index) masters[index]->get_machine().crash_process();

  SimulatedDisk& disk = masters[0]->get_machine().get_disk();
  SimulatedDisk::Image image = disk.save_image();
  std::erase_if(image, [](const auto& file) { return !file.first.starts_with("log/"); });
  disk.restore_image(image);
  masters[0]->start_process();
  simulation.run_for(5s);
  for (const SimulatedNode* master : masters) {
    EXPECT_NE(master->get_status().state, NodeState::serving);
  }

  EXPECT_TRUE(cluster.wait_for_convergence());
}

}  // namespace
}  // namespace quorumfs
