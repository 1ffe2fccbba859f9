#include <set>

#include "fs/operations/directory_entries.h"
#include "fs/queries/inode_paths.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::Create;
using operation::RemoveDirectory;
using operation::RenameMode;
using operation::Unlink;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

class NamespaceTest : public VolumeTest {
 protected:
  Result<MutationResult> rename_path(const std::string& source, const std::string& destination,
                                     RenameMode mode = RenameMode::replace) {
    return run_mutation(operation::Rename{locate_path(source), locate_path(destination), mode});
  }

  std::vector<std::string> get_paths(InodeId inode) {
    return *read_records([&](auto& source) -> Result<std::vector<std::string>> {
      Reader reader(source);
      std::vector<std::string> paths;
      const Inode file = QFS_TRY(reader.get_inode(inode));
      std::vector<Link> links = list_secondary_links(reader, file, file.link_count);
      if (!file.is_orphan()) links.push_back(file.primary_link);
      paths.reserve(links.size());
      for (const Link& link : links) {
        paths.push_back(QFS_TRY(read_link_path(reader, link)).path);
      }
      return paths;
    });
  }
};

// Returns two spellings of one name whose hashes are equal.
std::pair<std::string, std::string> find_colliding_names() {
  std::map<uint64_t, std::string> names;
  for (uint32_t case_bits = 0;; ++case_bits) {
    std::string name;
    for (int index = 0; index < 25; ++index) name += (case_bits >> index & 1) != 0 ? 'A' : 'a';
    const auto [existing, is_new] = names.emplace(hash_name(name), name);
    if (!is_new) return {existing->second, name};
  }
}

TEST_F(NamespaceTest, CreateChecksItsPath) {
  create_file("file");
  const auto create_path = [&](std::string path) {
    return run_mutation(Create{locate_path(std::move(path)), S_IFREG | 0644});
  };
  EXPECT_OUTCOME(already_exists, create_path("file"));
  EXPECT_OUTCOME(already_exists, create_path(".."));
  EXPECT_OUTCOME(already_exists, create_path(".snapshots"));
  EXPECT_OUTCOME(not_found, create_path("absent/file"));
  EXPECT_OUTCOME(not_directory, create_path("file/file"));
  EXPECT_OUTCOME(success, create_path(std::string(255, '\xff')));
  EXPECT_OUTCOME(name_too_long, create_path(std::string(256, 'x')));
  EXPECT_OUTCOME(invalid_argument, create_path(std::string("a\0b", 3)));
}

TEST_F(NamespaceTest, NonExclusiveCreateOpensOrReplaces) {
  const InodeId inode = create_file("file", "old contents");
  Create create{locate_path("file"), S_IFREG | 0600, /*is_exclusive=*/false};
  EXPECT_FALSE(run_mutation(create, "ignored")->was_created);
  EXPECT_EQ(read_file({inode}), "old contents");
  create.truncates = true;
  EXPECT_EQ(run_mutation(create, "new")->attributes->inode, inode);
  EXPECT_EQ(read_file({inode}), "new");
  create.location = {create_directory("directory")};
  EXPECT_OUTCOME(is_directory, run_mutation(create));
}

TEST_F(NamespaceTest, SymlinkHoldsTheLongestTarget) {
  const std::string target(kMaxPathSize, 't');
  EXPECT_OUTCOME(success,
                 run_mutation(Create{
                     .location = locate_path("link"), .mode = S_IFLNK, .symlink_target = target}));
  EXPECT_EQ(answer_query(query::ReadSymlink{locate_path("link")}).value(), target);
  EXPECT_EQ(get_attributes("link").mode, S_IFLNK | 0777U);
  EXPECT_EQ(get_attributes("link").size, target.size());
}

TEST_F(NamespaceTest, LinksUpdateCountsTimesAndPaths) {
  create_directory("directory");
  const InodeId inode = create_file("first", "data");
  const Attributes before = get_attributes("first");
  EXPECT_OUTCOME(success, run_mutation(operation::Link{{inode}, locate_path("directory/second")}));
  EXPECT_EQ(get_attributes("first").link_count, 2U);
  EXPECT_EQ(get_attributes("first").modify_time, before.modify_time);
  EXPECT_EQ(get_attributes("first").change_time, timestamp);
  EXPECT_EQ(get_attributes("directory").modify_time, timestamp);
  EXPECT_THAT(get_paths(inode), UnorderedElementsAre("/first", "/directory/second"));

  EXPECT_EQ(run_mutation(Unlink{locate_path("first")})->attributes->link_count, 1U);
  EXPECT_THAT(get_paths(inode), ElementsAre("/directory/second"));
  EXPECT_OUTCOME(success, run_mutation(Unlink{locate_path("directory/second")}));
  EXPECT_OUTCOME(not_found, run_mutation(operation::Link{{inode}, locate_path("third")}));
  EXPECT_OUTCOME(not_permitted,
                 run_mutation(operation::Link{locate_path("directory"), locate_path("third")}));
}

TEST_F(NamespaceTest, RemovalChecksTypeAndEmptiness) {
  const InodeId directory = create_directory("directory");
  create_file("directory/file");
  EXPECT_EQ(get_attributes("").link_count, 3U);
  EXPECT_OUTCOME(is_directory, run_mutation(Unlink{locate_path("directory")}));
  EXPECT_OUTCOME(not_directory, run_mutation(RemoveDirectory{locate_path("directory/file")}));
  EXPECT_OUTCOME(not_empty, run_mutation(RemoveDirectory{locate_path("directory")}));
  EXPECT_OUTCOME(invalid_argument, run_mutation(RemoveDirectory{locate_path("directory/.")}));
  EXPECT_OUTCOME(busy, run_mutation(RemoveDirectory{}));
  EXPECT_OUTCOME(success, run_mutation(Unlink{locate_path("directory/file")}));
  EXPECT_OUTCOME(success, run_mutation(RemoveDirectory{locate_path("directory")}));
  EXPECT_EQ(get_attributes("").link_count, 2U);

  const Create create{{directory, "file"}, S_IFREG};
  EXPECT_OUTCOME(not_found, run_mutation(create));
  finish_follow_ups();
  EXPECT_OUTCOME(stale_inode, run_mutation(create));
}

TEST_F(NamespaceTest, RenameReportsTheErrorsOfLinux) {
  for (const char* path : {"a", "a/b", "a/b/c", "empty"}) create_directory(path);
  create_file("file");
  EXPECT_OUTCOME(not_found, rename_path("absent", "file"));
  EXPECT_OUTCOME(invalid_argument, rename_path("a", "a/b/c/d"));
  EXPECT_OUTCOME(not_empty, rename_path("a/b/c", "a"));
  EXPECT_OUTCOME(invalid_argument, rename_path("a/b/c", "a", RenameMode::exchange));
  EXPECT_OUTCOME(not_empty, rename_path("empty", "a"));
  EXPECT_OUTCOME(is_directory, rename_path("file", "empty"));
  EXPECT_OUTCOME(not_directory, rename_path("empty", "file"));
  EXPECT_OUTCOME(already_exists, rename_path("a", "empty", RenameMode::no_replace));
  EXPECT_OUTCOME(not_found, rename_path("a", "absent", RenameMode::exchange));
  EXPECT_OUTCOME(busy, rename_path("a/b/..", "other"));
}

TEST_F(NamespaceTest, RenameReplacesAndExchanges) {
  create_directory("parent");
  const InodeId directory = create_directory("parent/directory");
  const InodeId replaced = create_file("old");
  const InodeId file = create_file("new");
  EXPECT_EQ(rename_path("new", "old")->replaced_inode, replaced);
  EXPECT_OUTCOME(success, rename_path("old", "parent/directory", RenameMode::exchange));
  EXPECT_THAT(get_paths(file), ElementsAre("/parent/directory"));
  EXPECT_THAT(get_paths(directory), ElementsAre("/old"));
  EXPECT_EQ(get_attributes("parent").link_count, 2U);
  EXPECT_EQ(get_attributes("old/..").inode, kRootInode);
}

TEST_F(NamespaceTest, CrossingRenamesInOneEntryFormNoCycle) {
  const InodeId first = create_directory("first");
  const InodeId second = create_directory("second");
  const AppliedEntry applied = apply_commands(
      {root.make_mutation(operation::Rename{locate_path("first"), {second, "moved"}}),
       root.make_mutation(operation::Rename{locate_path("second"), {first, "moved"}})});
  EXPECT_OUTCOME(success, applied.results[0].result);
  EXPECT_OUTCOME(invalid_argument, applied.results[1].result);
}

TEST_F(NamespaceTest, ListingReturnsEachEntryOnceWhileEntriesAreRemoved) {
  const auto [first, second] = find_colliding_names();
  std::set<std::string> names = {first, second};
  for (int index = 0; index < 100; ++index) names.insert(std::to_string(index));
  for (const std::string& name : names) create_file(name, name);
  EXPECT_EQ(read_file(locate_path(first)), first);
  EXPECT_EQ(read_file(locate_path(second)), second);

  query::ListDirectory list{.max_entry_count = 1, .includes_attributes = true};
  while (!names.empty()) {
    const DirectoryPage page = answer_query(list).value();
    const DirectoryEntry& entry = page.entries.at(0);
    ASSERT_EQ(names.erase(entry.name), 1U);
    EXPECT_EQ(entry.attributes, get_attributes(entry.name));
    EXPECT_EQ(page.is_last, names.empty());
    EXPECT_OUTCOME(success, run_mutation(Unlink{locate_path(entry.name)}));
    list.after_offset = entry.offset;
  }
}

TEST_F(NamespaceTest, FindsNamesInAnotherCase) {
  for (const char* name : {"Texture.DDS", "texture.dds", "Ärger-Привет"}) create_file(name);
  const auto find_name = [&](std::string name) {
    return answer_query(query::FindRealName{{}, std::move(name)});
  };
  EXPECT_EQ(find_name("texture.dds").value(), "texture.dds");
  EXPECT_EQ(find_name("Texture.DDS").value(), "Texture.DDS");
  EXPECT_EQ(find_name("äRGER-пРИВЕТ").value(), "Ärger-Привет");
  EXPECT_OUTCOME(not_found, find_name("texture.dd"));
}

TEST_F(NamespaceTest, SiblingsGetConsecutiveInodeNumbers) {
  create_directory("a");
  create_directory("b");
  const InodeId first = create_file("a/1");
  create_file("b/1");
  EXPECT_EQ(to_underlying(create_file("a/2")), to_underlying(first) + 1);
}

}  // namespace
}  // namespace quorumfs::fs
