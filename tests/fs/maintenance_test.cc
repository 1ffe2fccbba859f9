#include "fs/maintenance/maintenance.h"

#include "test_volume.h"

namespace quorumfs::fs {
namespace {

class MaintenanceTest : public VolumeTest {
 protected:
  MaintenanceTest() {
    create_directory("directory");
    EXPECT_OUTCOME(success,
                   run_mutation(client, operation::AcquireLease{locate_path("directory")}));
  }

  void start_maintenance() {
    const auto propose = [this](CommandBody command) {
      ++proposal_count;
      proposals.push_back(std::move(command));
    };
    maintenance.emplace(
        machine, tree.get_opener(), propose, [this] { return machine.get_wall_time(); }, renewals);
  }

  AppliedEntry commit_commands(std::vector<CommandBody> commands) {
    AppliedEntry applied = apply_commands(std::move(commands));
    renewals.observe_entry(applied, machine.get_time());
    maintenance->observe_entry(applied);
    return applied;
  }

  Result<MutationResult> commit_mutation(TestClient& sender, Operation operation) {
    return commit_commands({sender.make_mutation(std::move(operation))}).results[0].result;
  }

  // Commits proposals every 5 ms, and renews the sessions of `live_clients` every 250 ms.
  void run_cluster(Duration duration, const std::vector<TestClient*>& live_clients) {
    for (Duration time = 5ms; time <= duration; time += 5ms) {
      simulation.run_for(5ms);
      if (!proposals.empty()) commit_commands(std::exchange(proposals, {}));
      if (time % 250ms != 0ms) continue;
      for (TestClient* live : live_clients) {
        EXPECT_OUTCOME(
            success,
            commit_mutation(*live, operation::RenewSession{.open_watermark = tree.get_txid()}));
      }
    }
  }

  TestClient client = open_client();
  operation::Rename rename{locate_path("directory"), locate_path("renamed")};
  std::vector<CommandBody> proposals;
  size_t proposal_count = 0;
  RenewalTracker renewals;
  std::optional<Maintenance> maintenance;
};

TEST_F(MaintenanceTest, ProposesNothingWhileClientsRenew) {
  start_maintenance();
  run_cluster(3 * kSessionTimeout, {&root, &client});
  EXPECT_EQ(proposal_count, 0U);
}

TEST_F(MaintenanceTest, ExpiresSessionsOnAnIdleLogAfterTheirTimeout) {
  start_maintenance();
  run_cluster(kSessionTimeout - 100ms, {});
  EXPECT_EQ(count_records(KeySpace::session), 2U);
  run_cluster(1s, {});
  EXPECT_EQ(count_records(KeySpace::session) + count_records(KeySpace::session_part), 0U);
  proposal_count = 0;
  run_cluster(kSessionTimeout, {});
  EXPECT_EQ(proposal_count, 0U);
}

TEST_F(MaintenanceTest, OutageExpiresNoSessionEvenIfItsProposalsCommitLater) {
  start_maintenance();
  run_cluster(1s, {&root, &client});
  simulation.run_for(10 * kSessionTimeout);
  run_cluster(kSessionTimeout / 2, {&root});
  EXPECT_EQ(count_records(KeySpace::session), 2U);
}

TEST_F(MaintenanceTest, RecalledLeaseExpiresAFullTermAfterATakeover) {
  EXPECT_OUTCOME(retry, run_mutation(rename));
  start_maintenance();
  run_cluster(kLeaseTerm, {&root});
  EXPECT_OUTCOME(retry, commit_mutation(root, rename));
  run_cluster(100ms, {&root});
  EXPECT_OUTCOME(success, commit_mutation(root, rename));
}

TEST_F(MaintenanceTest, HolderThatIgnoresARecallLosesItsLeasesAfterAFullTerm) {
  start_maintenance();
  EXPECT_OUTCOME(retry, commit_mutation(root, rename));
  for (int count = 0; commit_mutation(client, operation::RenewSession())->lease_epoch == 1;
       ++count) {
    ASSERT_LT(count, 10);
    run_cluster(kLeaseTerm, {&root});
    EXPECT_OUTCOME(retry, commit_mutation(root, rename));
  }
  run_cluster(kLeaseTerm + 100ms, {&root, &client});
  EXPECT_OUTCOME(success, commit_mutation(root, rename));
}

TEST_F(MaintenanceTest, ReclaimsFiftyThousandOrphansASecondOnceAllWatermarksPass) {
  std::vector<CommandBody> commands;
  for (int index = 0; index < 10'000; ++index) {
    commands.emplace_back(root.make_mutation(operation::Create{locate_path("file"), S_IFREG},
                                             make_random_bytes(1100)));
    commands.emplace_back(root.make_mutation(operation::Unlink{locate_path("file")}));
  }
  apply_commands(std::move(commands));
  start_maintenance();
  run_cluster(1s, {&root});
  EXPECT_EQ(proposal_count, 0U);
  run_cluster(250ms + 200ms, {&root, &client});
  EXPECT_EQ(get_usage().inode_count, 2U);
}

TEST_F(MaintenanceTest, RepeatsLostProposals) {
  EXPECT_OUTCOME(success, run_mutation(client, operation::CloseSession()));
  start_maintenance();
  simulation.run_for(100ms);
  proposals.clear();
  run_cluster(1s, {&root});
  EXPECT_EQ(count_records(KeySpace::job), 0U);
}

}  // namespace
}  // namespace quorumfs::fs
