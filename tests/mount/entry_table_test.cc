#include "mount/coherence/entry_table.h"

#include <gmock/gmock.h>

namespace quorumfs::mount {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class EntryTableTest : public testing::Test {
 protected:
  static EntryTable::Entry make_entry(std::string name) { return {kRootInode, std::move(name)}; }

  void add_entry(const std::string& name, const Node& node) {
    table.assign_node(root, name, node);
    table.add_reference(node);
  }

  EntryTable table;
  const Node root{kRootInode};
  const Node first{InodeId{7}};
  const Node second{InodeId{8}};
};

TEST_F(EntryTableTest, AReplacedNodeKeepsItsName) {
  add_entry("source", first);
  add_entry("source", second);
  EXPECT_THAT(table.list_other_entries(first, make_entry("destination")),
              ElementsAre(make_entry("source")));
}

TEST_F(EntryTableTest, NodesFollowLocalRenames) {
  add_entry("left", first);
  add_entry("right", second);
  table.record_rename(root, "left", root, "right", /*exchanges=*/true);
  EXPECT_EQ(table.find_node(make_entry("left"), second.inode), second);
  EXPECT_THAT(table.list_other_entries(first, make_entry("right")), IsEmpty());
  table.record_rename(root, "left", root, "right", /*exchanges=*/false);
  EXPECT_EQ(table.find_node(make_entry("right"), second.inode), second);
  EXPECT_THAT(table.list_other_entries(first, make_entry("link")), IsEmpty());
}

TEST_F(EntryTableTest, ErasesOnlyUnreferencedNodes) {
  add_entry("forgotten", first);
  table.remove_references(first, 1);
  add_entry("reused", second);
  table.remove_references(second, 5);
  add_entry("reused", second);
  EXPECT_EQ(table.find_any_node(first.inode), first);
  for (uint64_t inode = 100; inode < 10'000; ++inode) {
    add_entry(std::to_string(inode), {InodeId{inode}});
    table.remove_references({InodeId{inode}}, 1);
  }
  EXPECT_EQ(table.find_any_node(first.inode), std::nullopt);
  EXPECT_EQ(table.find_node(make_entry("forgotten"), first.inode), std::nullopt);
  EXPECT_EQ(table.find_node(make_entry("reused"), second.inode), second);
}

}  // namespace
}  // namespace quorumfs::mount
