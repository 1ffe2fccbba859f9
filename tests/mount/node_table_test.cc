#include "mount/coherence/node_table.h"

#include <gtest/gtest.h>

#include <memory>
#include <set>

namespace quorumfs::mount {
namespace {

TEST(NodeTableTest, GivesEachViewOfAFileItsOwnIdAndInodeNumber) {
  NodeTable table({kRootInode});
  std::set<uint64_t> node_ids;
  std::set<uint64_t> inode_numbers;
  for (const InodeId inode : {kRootInode, InodeId{7}, InodeId{(uint64_t{1} << 50) + 7}}) {
    for (const Node& node : {Node{inode}, Node{inode, 0, inode}, Node{inode, 5, InodeId{2}},
                             Node{inode, 6, InodeId{2}}, Node{inode, 5, InodeId{3}, true}}) {
      const uint64_t node_id = table.acquire_id(node);
      EXPECT_EQ(table.get_node(node_id), node);
      EXPECT_EQ(table.acquire_id(node), node_id);
      EXPECT_TRUE(node_ids.insert(node_id).second);
      EXPECT_TRUE(inode_numbers.insert(node.get_inode_number()).second);
    }
  }
}

TEST(NodeTableTest, KeepsASlotUntilItsLastNodeIsForgotten) {
  NodeTable table({kRootInode});
  const Node first{InodeId{7}, 5, kRootInode};
  const Node second = first.with_inode(InodeId{8});
  const uint64_t first_id = table.acquire_id(first);
  const uint64_t second_id = table.acquire_id(second);
  table.release_id(first_id, 1);
  EXPECT_EQ(table.get_node(second_id), second);
  table.release_id(second_id, 1);
  EXPECT_NE(table.acquire_id(first), first_id);
}

TEST(NodeTableTest, ResolvesTheIdsOfADeadDaemon) {
  const auto saved = std::make_unique<SavedNodeSlots>();
  const Node in_snapshot{InodeId{7}, 5, kRootInode};
  const Node alias{.inode = InodeId{8}, .alias_number = 1};
  NodeTable old_table({kRootInode}, saved.get());
  const uint64_t forgotten_id = old_table.acquire_id({InodeId{9}, 6, kRootInode});
  const uint64_t snapshot_id = old_table.acquire_id(in_snapshot);
  const uint64_t alias_id = old_table.acquire_id(alias);
  old_table.release_id(forgotten_id, 1);

  NodeTable table({kRootInode}, saved.get());
  EXPECT_EQ(table.get_node(snapshot_id), in_snapshot);
  EXPECT_EQ(table.get_node(alias_id), alias);
  EXPECT_EQ(table.acquire_id(in_snapshot), snapshot_id);
  const uint64_t new_alias_id = table.acquire_id(alias);
  EXPECT_NE(new_alias_id, alias_id);
  EXPECT_NE(new_alias_id >> 32, forgotten_id >> 32);
  table.release_id(alias_id, 1);
  EXPECT_EQ(table.acquire_id(alias), new_alias_id);
}

}  // namespace
}  // namespace quorumfs::mount
