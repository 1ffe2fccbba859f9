#include "mount/coherence/node_table.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace quorumfs::mount
