#include "mount/metadata/directory_table.h"

#include <gtest/gtest.h>

namespace quorumfs::mount {
namespace {

TEST(DirectoryTableTest, LookupFromBeforeARenameConfirmsNoMove) {
  constexpr pid_t kThreadId = 100;
  const Node first_parent{InodeId{2}};
  const Node second_parent{InodeId{3}};
  const Node directory{InodeId{4}};
  const auto saved = std::make_unique<SavedSlots<SavedDirectory>>();
  DirectoryTable table(*saved);
  table.add_reference(directory.inode, first_parent, "name");
  table.record_lookup(directory.inode, second_parent)->thread_id = kThreadId;

  table.record_rename(directory.inode, first_parent, "name");
  table.confirm_move(directory, kThreadId);
  ASSERT_TRUE(table.has_move(directory.inode));

  table.record_lookup(directory.inode, first_parent)->thread_id = kThreadId;
  table.confirm_move(directory, kThreadId);
  EXPECT_FALSE(table.has_move(directory.inode));
}

TEST(DirectoryTableTest, NextDaemonKnowsWhichLookupsMoveAnEntry) {
  const Node parent{InodeId{2}};
  const auto saved = std::make_unique<SavedSlots<SavedDirectory>>();
  DirectoryTable first_table(*saved);
  first_table.add_reference(InodeId{3}, parent, "forgotten");
  first_table.add_reference(InodeId{4}, parent, "old");
  first_table.remove_references(InodeId{3}, 1);

  DirectoryTable table(*saved);
  EXPECT_FALSE(table.may_move_entry(InodeId{3}, parent, "new"));
  EXPECT_FALSE(table.may_move_entry(InodeId{4}, parent, "old"));
  EXPECT_TRUE(table.may_move_entry(InodeId{4}, parent, "new"));
  EXPECT_TRUE(table.may_move_entry(InodeId{4}, {kRootInode}, "old"));
}

TEST(DirectoryTableTest, GrantedEntryIsKnownAcrossARestartUntilItMoves) {
  const Node parent{InodeId{2}};
  const InodeId directory{3};
  const auto saved = std::make_unique<SavedSlots<SavedDirectory>>();
  DirectoryTable first_table(*saved);
  first_table.add_reference(directory, parent, "old");
  EXPECT_FALSE(first_table.find_granted_entry(parent.inode, "old"));
  first_table.record_entry_grant(directory, MonotonicTime(1s));

  DirectoryTable table(*saved);
  table.add_reference(directory, parent, "old");
  EXPECT_EQ(table.find_granted_entry(parent.inode, "old").value().directory, directory);
  EXPECT_TRUE(table.has_had_entry_grant(directory));
  table.add_reference(directory, parent, "new");
  EXPECT_FALSE(table.find_granted_entry(parent.inode, "old"));
  EXPECT_FALSE(table.has_had_entry_grant(directory));
}

}  // namespace
}  // namespace quorumfs::mount
