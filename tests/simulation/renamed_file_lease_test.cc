// LeaseScope::renamed_files, against real nodes.
#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

class RenamedFileLeaseTest : public ClientFixture {
 protected:
  // The writer keeps changing the directory, so no lease on its names survives.
  RenamedFileLeaseTest() : ClientFixture({.slave_count = 0, .cache_count = 0}) {
    start_reader({.preferred_node = "master-2"});
    for (int count = 0; count < 20; ++count) {
      publish_entry("old");
      file = open_entry();
      EXPECT_EQ(read_text(*file), "old");
    }
    EXPECT_TRUE(reader->find_only_permissions(file->get_inode()));
  }

  void publish_entry(std::string_view text) {
    create_file({directory, "temporary"}, text);
    mutate(operation::Rename{{directory, "temporary"}, entry});
  }

  InodeId look_up_entry() { return run_task(reader->lookup({}, directory, entry.path))->inode; }
  std::unique_ptr<client::FileHandle> open_entry() { return open_file(look_up_entry()); }

  void expect_visible_append() {
    append_text(file->get_inode(), "+new");
    EXPECT_EQ(cache->get_version(file->get_inode()).attributes.size, 7);
    EXPECT_EQ(read_text(*file), "old+new");
  }

  const InodeId directory = create_file({.path = "cache"}, {}, S_IFDIR | 0755);
  const Location entry{directory, "entry"};
  const Location outside{.path = "outside"};
  std::unique_ptr<client::FileHandle> file;
};

TEST_F(RenamedFileLeaseTest, OnlyTheLookupWaitsForANode) {
  publish_entry("next");
  const InodeId inode = look_up_entry();
  const MonotonicTime start_time = simulation.get_time();
  EXPECT_EQ(read_text(*open_file(inode)), "next");
  EXPECT_EQ(read_text(*file), "old");
  EXPECT_EQ(simulation.get_time(), start_time);
}

TEST_F(RenamedFileLeaseTest, AChmodIsSeenByTheNextOpen) {
  mutate(operation::SetAttributes{.location = entry, .mode = 0600});
  EXPECT_TRUE(run_task(reader->open_file({.uid = 1000, .gid = 1000}, {file->get_inode()}, R_OK))
                  .has_error(ErrorCode::access_denied));
}

TEST_F(RenamedFileLeaseTest, AnOwnTruncationByNameIsSeen) {
  const operation::Create create{
      .location = entry, .mode = S_IFREG | 0644, .is_exclusive = false, .truncates = true};
  ASSERT_TRUE(run_task(reader->mutate({}, create)));
  EXPECT_EQ(read_text(*file), "");
}

TEST_F(RenamedFileLeaseTest, AReclaimedFileCannotBeOpened) {
  publish_entry("next");
  const InodeId inode = look_up_entry();
  mutate(operation::Unlink{entry});
  simulation.run_for(15s);
  EXPECT_EQ(read_text(*file), "old");
  EXPECT_TRUE(run_task(cache->open_file(inode)).has_error(ErrorCode::stale_inode));
}

TEST_F(RenamedFileLeaseTest, ChangesAreSeenAfterTheSessionHasExpired) {
  pause_reader(20s);
  simulation.run_for(1s);
  expect_visible_append();
}

TEST_F(RenamedFileLeaseTest, AnIsolatedHolderStopsAnswering) {
  simulation.isolate_machines({&reader_machine});
  append_text(file->get_inode(), "+new");
  EXPECT_FALSE(cache->may_answer());
  EXPECT_EQ(read_text(*file), to_string(ErrorCode::timeout));
}

// The parameter tells whether the holder itself changes the names.
class RenamedFileNameChangeTest : public RenamedFileLeaseTest,
                                  public testing::WithParamInterface<bool> {
 protected:
  void change_names(Operation change) {
    ASSERT_TRUE(run_task((GetParam() ? *reader : *writer).mutate({}, std::move(change))));
  }
};

INSTANTIATE_TEST_SUITE_P(Authors, RenamedFileNameChangeTest, testing::Bool());

TEST_P(RenamedFileNameChangeTest, AWriteAfterAnUnlinkIsSeen) {
  change_names(operation::Unlink{entry});
  expect_visible_append();
}

TEST_P(RenamedFileNameChangeTest, AWriteAfterTheRemovalOfTheDirectoryIsSeen) {
  change_names(operation::Unlink{entry});
  change_names(operation::RemoveDirectory{{.path = "cache"}});
  expect_visible_append();
}

TEST_P(RenamedFileNameChangeTest, AWriteAfterTheReplacementOfTheDirectoryIsSeen) {
  change_names(operation::Unlink{entry});
  create_file(outside, {}, S_IFDIR | 0755);
  change_names(operation::Rename{outside, {.path = "cache"}});
  expect_visible_append();
}

TEST_P(RenamedFileNameChangeTest, AWriteAfterARecursiveDeleteIsSeen) {
  const Location root{.path = "cache"};
  change_names(operation::RemoveTree{.root = root, .root_inode = directory, .location = root});
  expect_visible_append();
}

TEST_P(RenamedFileNameChangeTest, AWriteAfterAnInstallationIsSeen) {
  change_names(operation::InstallFile{.location = entry, .mode = S_IFREG, .replaces = true});
  expect_visible_append();
}

TEST_P(RenamedFileNameChangeTest, AWriteAfterAMoveIsSeen) {
  change_names(operation::Rename{entry, outside});
  expect_visible_append();
}

TEST_P(RenamedFileNameChangeTest, AWriteAfterAnExchangeIsSeen) {
  create_file(outside);
  change_names(operation::Rename{outside, entry, operation::RenameMode::exchange});
  expect_visible_append();
}

TEST_P(RenamedFileNameChangeTest, AWriteAfterASecondLinkIsSeen) {
  change_names(operation::Link{entry, outside});
  expect_visible_append();
}

}  // namespace
}  // namespace quorumfs
