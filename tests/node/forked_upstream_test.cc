// Read nodes follow a master with one wrong record, and then lose it for a correct master. No later
// transaction changes that record, so no stamp reveals the difference.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "scripted_cluster.h"

namespace quorumfs::node {
namespace {

constexpr std::string_view kCorrectData = "correct";
constexpr std::string_view kForkedData = "changed";

class ForkedUpstreamTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    create_files("first", 300);
    ASSERT_TRUE(run_mutation(operation::Create{read.location, S_IFREG | 0644}, kCorrectData));
    const size_t entry_index = entries.size() - 1;
    create_files("between", 500);
    create_files("second", 1000);
    forked_master.forked_entries = entries;
    replace_data(forked_master.forked_entries[entry_index].changes);
    for (Member* member : {&forked_master, &slave, &cache, &child}) start_member(*member);
    simulation.run_for(3s);
    for (Member* member : {&slave, &cache, &child}) ASSERT_EQ(read_file(*member), kForkedData);
    simulation.run_for(2s);
    cut_power(forked_master);
  }

  void TearDown() override {
    start_member(master);
    ASSERT_TRUE(wait_for_convergence());
    for (Member* member : {&child, &cache, &slave}) {
      EXPECT_EQ(read_file(*member), kCorrectData) << member->options.self.name;
    }
  }

  static void replace_data(btree::OwnedChangeSet& changes) {
    for (btree::RecordChange& change : changes.change_set.changes) {
      std::string value(change.value.value_or(""));
      const size_t offset = value.find(kCorrectData);
      if (offset == std::string::npos) continue;
      value.replace(offset, kCorrectData.size(), kForkedData);
      change.value = changes.storage.emplace_back(Buffer::copy_from(value)).view();
    }
  }

  std::string read_file(Member& member) {
    const auto response =
        simulation.run_task(member.channel->call(QueryRequest{.query = read}, 5s));
    const auto& contents = std::get<FileContents>(response.value().answer.value());
    return std::string(contents.extents.at(0).inline_data.view());
  }

  const query::ReadFile read{{.path = "first/file"}, 0, kMiB};
  Member& forked_master = add_member(NodeRole::master, "forked");
  Member& master = add_member(NodeRole::master, "master");
  Member& slave = add_member(NodeRole::slave, "slave");
  Member& cache = add_member(NodeRole::cache, "cache", {"forked", "master"});
  Member& child = add_member(NodeRole::cache, "child", {"cache"});
};

TEST_F(ForkedUpstreamTest, DropsWrongRecordsWhenFeedContinues) {
  ASSERT_TRUE(run_mutation(operation::SetAttributes{{.path = "second/500"}, 0600}));
}

TEST_F(ForkedUpstreamTest, DropsWrongRecordsAfterGapInFeed) { create_files("second/later", 1000); }

TEST_F(ForkedUpstreamTest, DropsWrongRecordsAfterRestart) {
  for (Member* member : {&slave, &cache, &child}) {
    cut_power(*member);
    start_member(*member);
  }
}

}  // namespace
}  // namespace quorumfs::node
