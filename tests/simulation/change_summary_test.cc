#include "node/change_summary.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "client/view/watched_files.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

// The parameter is the read node of the lagging client.
class ChangeSummaryTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    file = create_file(*writer, "file");
    other_file = create_file(*reader, "other");
    ASSERT_TRUE(simulation.run_task(reader->lookup({}, kRootInode, "file")));
    watched_files.add_reference(file, reader->get_observed_txid());
  }

  InodeId create_file(client::Client& client, const std::string& name) {
    const operation::Create create{{.path = name}, S_IFREG | 0644};
    return simulation.run_task(client.mutate({}, create)).value().attributes->inode;
  }

  void change_mode(client::Client& client, InodeId inode) {
    const operation::SetAttributes change{.location = {inode}, .mode = 0600};
    ASSERT_TRUE(simulation.run_task(client.mutate({}, change)));
  }

  bool are_all_checked() { return watched_files.are_all_checked(reader->get_observed_txid()); }

  void expect_reported_change() {
    ASSERT_TRUE(simulation.run_task(reader->check_watched_files()));
    EXPECT_TRUE(watched_files.get_changed_inodes().contains(file));
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation};
  const std::unique_ptr<client::Client> writer =
      cluster.create_client(cluster.add_client_machine(), {});
  const std::unique_ptr<client::Client> reader = cluster.create_client(
      cluster.add_client_machine(), {.preferred_node = GetParam(), .is_writable = true});
  client::WatchedFiles& watched_files = reader->get_watched_files();
  InodeId file{};
  InodeId other_file{};
};

TEST_P(ChangeSummaryTest, OwnMutationChecksTheWatchedFiles) {
  change_mode(*reader, other_file);
  EXPECT_TRUE(are_all_checked());
}

TEST_P(ChangeSummaryTest, FileThatIsAddedLateNeedsACheckOnlyIfItChanged) {
  const Txid txid = reader->get_observed_txid();
  watched_files.remove_reference(file);
  change_mode(*writer, other_file);
  simulation.run_for(50ms);
  ASSERT_TRUE(simulation.run_task(reader->query({}, query::GetAttributes{})));
  ASSERT_GT(reader->get_observed_txid(), txid);
  watched_files.add_reference(file, txid);
  EXPECT_TRUE(are_all_checked());
  watched_files.add_reference(other_file, txid);
  EXPECT_FALSE(are_all_checked());
}

TEST_P(ChangeSummaryTest, ChangeBeforeAnOwnMutationIsReported) {
  change_mode(*writer, file);
  change_mode(*reader, other_file);
  expect_reported_change();
}

TEST_P(ChangeSummaryTest, ChangeInARangeWithoutASummaryIsReported) {
  change_mode(*writer, file);
  for (size_t index = 0; index < node::kMaxSummaryCost; ++index) change_mode(*writer, other_file);
  const operation::SetAttributes change{.location = {other_file}, .mode = 0600};
  EXPECT_FALSE(simulation.run_task(reader->mutate({}, change)).value().change_summary);
  EXPECT_TRUE(simulation.run_task(reader->mutate({}, change)).value().change_summary);
  expect_reported_change();
}

INSTANTIATE_TEST_SUITE_P(, ChangeSummaryTest, testing::Values("slave-1", "cache-1"));

}  // namespace
}  // namespace quorumfs
