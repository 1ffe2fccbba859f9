#include "replication/matching/anchor_index.h"

#include <gtest/gtest.h>

#include "replication/matching/anchors.h"
#include "support/simulation.h"

namespace quorumfs::replication {
namespace {

constexpr uint64_t kCapacity = 192 * kKiB;  // 8,192 entries.

class AnchorIndexTest : public testing::Test {
 protected:
  void restart_index() {
    index.reset();
    machine.crash_process();
    index.emplace(machine, machine.get_disk(), kCapacity);
    simulation.run_for(1s);
  }

  std::vector<fs::Anchor> add_file(uint64_t inode) {
    std::vector<fs::Anchor> anchors(1000);
    for (uint32_t offset = 0; offset < anchors.size(); ++offset) {
      anchors[offset] = {offset, simulation.get_random()() >> (64 - kFingerprintBitCount)};
    }
    index->add_anchors({InodeId{inode}, 5, anchors});
    simulation.run_for(200ms);
    return anchors;
  }

  size_t count_found(const std::vector<fs::Anchor>& anchors, uint64_t inode) {
    return std::ranges::count_if(anchors, [&](const fs::Anchor& anchor) {
      const AnchorIndex::Positions positions = index->find_positions(anchor.fingerprint);
      return positions.size() == 1 && positions[0].file == InodeId{inode} &&
             positions[0].offset == anchor.offset + 5;
    });
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  std::optional<AnchorIndex> index{std::in_place, machine, machine.get_disk(), kCapacity};
};

TEST_F(AnchorIndexTest, IsBoundedAndKeepsAFewAnchorsOfOldFilesAcrossRestarts) {
  const std::vector<fs::Anchor> oldest = add_file(1);
  std::vector<fs::Anchor> newest;
  for (uint64_t inode = 2; inode <= 60; ++inode) {
    if (inode % 7 == 0) restart_index();
    newest = add_file(inode);
  }
  const uint64_t entry_count = index->get_entry_count();
  restart_index();
  EXPECT_EQ(index->get_entry_count(), entry_count);
  EXPECT_LE(entry_count, 8192);
  EXPECT_LE(machine.get_disk().get_allocated_size(), kCapacity);
  EXPECT_EQ(count_found(newest, 60), newest.size());
  EXPECT_GT(count_found(oldest, 1), 5);
  EXPECT_LT(count_found(oldest, 1), 50);
}

TEST_F(AnchorIndexTest, NamesEachOfTheNewestFilesOnce) {
  simulation.run_for(1s);
  for (uint64_t inode = 1; inode <= 9; ++inode) {
    index->add_anchors({InodeId{inode}, 0, {{0, 77}, {1000, 77}}});
  }
  const AnchorIndex::Positions positions = index->find_positions(77);
  ASSERT_EQ(positions.size(), 4);
  EXPECT_EQ(positions.front().file, InodeId{9});
  EXPECT_EQ(positions.back().file, InodeId{6});
}

TEST_F(AnchorIndexTest, WorksWithDamagedFilesAndAFailingDisk) {
  add_file(1);
  SimulatedDisk& disk = machine.get_disk();
  const std::vector<std::string> paths = disk.list_paths();
  disk.flip_bit(paths.at(0), 15);
  disk.fail_sector(paths.at(1), 0);
  restart_index();
  disk.set_error_probability(1);
  const std::vector<fs::Anchor> anchors = add_file(2);
  EXPECT_EQ(count_found(anchors, 2), anchors.size());
}

}  // namespace
}  // namespace quorumfs::replication
