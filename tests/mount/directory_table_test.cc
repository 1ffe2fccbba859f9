#include "mount/coherence/directory_table.h"

#include <gtest/gtest.h>

namespace quorumfs::mount {
namespace {

TEST(DirectoryTableTest, LookupFromBeforeARenameConfirmsNoMove) {
  constexpr pid_t kThreadId = 100;
  const Node first_parent{InodeId{2}};
  const Node second_parent{InodeId{3}};
  const Node directory{InodeId{4}};
  DirectoryTable table;
  table.add_reference(directory.inode, first_parent);
  table.record_lookup(directory.inode, second_parent)->thread_id = kThreadId;

  table.record_rename(directory.inode, first_parent);
  table.confirm_move(directory, kThreadId);
  ASSERT_TRUE(table.has_move(directory.inode));

  table.record_lookup(directory.inode, first_parent)->thread_id = kThreadId;
  table.confirm_move(directory, kThreadId);
  EXPECT_FALSE(table.has_move(directory.inode));
}

}  // namespace
}  // namespace quorumfs::mount
