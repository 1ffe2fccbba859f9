#include "fs/test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::Rename;
using operation::RenameMode;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

class CaseInsensitiveTest : public VolumeTest {
 protected:
  CaseInsensitiveTest() {
    const operation::Create create{
        .location = locate_path("top"), .mode = S_IFDIR | 0777, .is_case_insensitive = true};
    EXPECT_OUTCOME(success, run_mutation(create));
  }

  std::vector<std::string> list_names(const std::string& path) {
    std::vector<std::string> names;
    const DirectoryPage page = answer_query(query::ListDirectory{locate_path(path)}).value();
    names.reserve(page.entries.size());
    for (const DirectoryEntry& entry : page.entries) names.push_back(entry.name);
    return names;
  }

  Result<Attributes> find_file(const std::string& path, const Caller& caller = {}) {
    return answer_query(query::GetAttributes{locate_path(path)}, caller);
  }

  Result<MutationResult> rename_file(const std::string& source, const std::string& destination,
                                     RenameMode mode = RenameMode::replace) {
    return run_mutation(Rename{locate_path(source), locate_path(destination), mode});
  }

  static operation::SetAttributes make_change(const std::string& path, bool is_case_insensitive) {
    return {.location = locate_path(path), .is_case_insensitive = is_case_insensitive};
  }
};

TEST_F(CaseInsensitiveTest, AllSpellingsNameOneEntry) {
  const std::pair<std::string, std::string> spellings[] = {
      {"Rock.png", "rOCK.PNG"},   {"Décor-Стена", "dÉCOR-сТЕНА"},
      {"ΟΔΟΣ", "οδος"},           {"ɐ", "Ɐ"},
      {"a\xff\xc3", "A\xff\xc3"}, {"😀x", "😀X"}};
  for (const auto& [stored, other] : spellings) {
    const InodeId file = create_file("top/" + stored);
    EXPECT_EQ(get_attributes("top/" + other).inode, file);
    EXPECT_EQ(answer_query(query::FindRealName{locate_path("top"), other}).value(), stored);
    EXPECT_OUTCOME(already_exists,
                   run_mutation(operation::Create{locate_path("top/" + other), S_IFREG}));
    EXPECT_THAT(list_names("top"), ElementsAre(stored));
    EXPECT_OUTCOME(success, run_mutation(operation::Unlink{locate_path("top/" + other)}));
  }
  EXPECT_OUTCOME(not_found, find_file("TOP"));
  EXPECT_OUTCOME(already_exists,
                 run_mutation(operation::Create{locate_path("top/.Snapshots"), S_IFREG}));
}

// The last three are the overlong form of "a", a byte, and its surrogate in UTF-8.
TEST_F(CaseInsensitiveTest, NamesThatWindowsDistinguishesStayDistinct) {
  for (const char* name :
       {"Maße", "Masse", "é", "e\u0301", "ı", "i", "a", "\xe0\x81\xa1", "\x80", "\xed\xb2\x80"}) {
    create_file(std::string("top/") + name);
  }
  EXPECT_EQ(list_names("top").size(), 10);
}

TEST_F(CaseInsensitiveTest, OnlyNewSubdirectoriesInheritIt) {
  create_directory("top/New");
  create_directory("moved");
  EXPECT_OUTCOME(success, rename_file("moved", "top/moved"));
  EXPECT_OUTCOME(success, rename_file("top/new", "outside"));
  EXPECT_TRUE(get_attributes("outside").is_case_insensitive());
  EXPECT_FALSE(get_attributes("top/MOVED").is_case_insensitive());
  create_file("top/moved/a");
  create_file("top/moved/A");
}

TEST_F(CaseInsensitiveTest, ARenameStoresTheNewSpelling) {
  const InodeId file = create_file("top/file");
  EXPECT_OUTCOME(success, run_mutation(operation::Link{{file}, locate_path("top/link")}));
  create_directory("top/directory");
  create_file("top/directory/inner");
  EXPECT_OUTCOME(success, rename_file("top/FILE", "top/File"));
  EXPECT_OUTCOME(success, rename_file("top/link", "top/LINK", RenameMode::no_replace));
  EXPECT_OUTCOME(success, rename_file("top/directory", "top/Directory"));
  EXPECT_OUTCOME(success, rename_file("top/file", "top/file"));
  EXPECT_OUTCOME(success, rename_file("top/file", "top/link"));  // Two links to one file.
  EXPECT_OUTCOME(not_found, rename_file("top/absent", "top/ABSENT"));
  EXPECT_THAT(list_names("top"), UnorderedElementsAre("File", "LINK", "Directory"));
  EXPECT_EQ(get_attributes("top/file").link_count, 2);
  EXPECT_OUTCOME(success, find_file("top/DIRECTORY/INNER"));
}

TEST_F(CaseInsensitiveTest, AReplacementStoresItsSpellingAndAnExchangeKeepsBoth) {
  const InodeId first = create_file("top/First");
  create_file("top/Second");
  EXPECT_OUTCOME(already_exists, rename_file("top/first", "top/SECOND", RenameMode::no_replace));
  EXPECT_OUTCOME(success, rename_file("top/first", "top/SECOND", RenameMode::exchange));
  EXPECT_OUTCOME(success, rename_file("top/first", "top/FIRST", RenameMode::exchange));
  EXPECT_THAT(list_names("top"), UnorderedElementsAre("First", "Second"));
  EXPECT_OUTCOME(success, rename_file("top/second", "top/FIRST"));
  EXPECT_THAT(list_names("top"), ElementsAre("FIRST"));
  EXPECT_EQ(get_attributes("top/first").inode, first);
}

TEST_F(CaseInsensitiveTest, ThePathCacheForgetsEverySpelling) {
  create_directory("top/Old");
  for (const char* path : {"top/Old/.", "top/old/.", "top/OLD/."}) get_attributes(path);
  EXPECT_OUTCOME(success, rename_file("top/oLD", "top/new"));
  for (const char* path : {"top/Old/.", "top/old/.", "top/OLD/."}) {
    EXPECT_OUTCOME(not_found, find_file(path));
  }
}

TEST_F(CaseInsensitiveTest, OnlyTheOwnerOfAnEmptyDirectoryChangesIt) {
  create_directory("plain", 0777);
  create_file("plain/file");
  EXPECT_OUTCOME(not_empty, run_mutation(make_change("plain", true)));
  EXPECT_OUTCOME(success, run_mutation(make_change("plain", false)));
  EXPECT_OUTCOME(not_directory, run_mutation(make_change("plain/file", true)));
  EXPECT_OUTCOME(not_supported, run_mutation(make_change("", true)));
  EXPECT_OUTCOME(success, run_mutation(operation::Unlink{locate_path("plain/file")}));
  TestClient user = open_client({.uid = 1000, .gid = 1000});
  EXPECT_OUTCOME(not_permitted, run_mutation(user, make_change("plain", true)));

  EXPECT_OUTCOME(success, run_mutation(make_change("plain", true)));
  EXPECT_OUTCOME(success, run_mutation(make_change("top", false)));
  create_file("plain/file");
  create_file("top/file");
  EXPECT_OUTCOME(success, find_file("plain/FILE"));
  EXPECT_OUTCOME(not_found, find_file("top/FILE"));
}

TEST_F(CaseInsensitiveTest, AnOldClientSeesTheDirectoryButNoneOfItsEntries) {
  create_file("top/file");
  const Caller caller{.is_old_release = true};
  const InodeId top = find_file("top", caller).value().inode;
  EXPECT_OUTCOME(access_denied, find_file("top/file", caller));
  for (const bool is_open : {false, true}) {
    const query::ListDirectory listing{.location = {top}, .is_open = is_open};
    EXPECT_OUTCOME(access_denied, answer_query(listing, caller));
  }
  const query::FetchInodes fetch{
      .directories = {{kRootInode}}, .is_recursive = true, .checks_caller = false};
  const std::vector<FetchedInode> inodes = answer_query(fetch, caller).value();
  ASSERT_EQ(inodes.size(), 2);
  EXPECT_FALSE(inodes.back().entries);
  TestClient client = open_client(caller);
  EXPECT_OUTCOME(access_denied, run_mutation(client, operation::Create{{top, "new"}, S_IFREG}));
}

}  // namespace
}  // namespace quorumfs::fs
