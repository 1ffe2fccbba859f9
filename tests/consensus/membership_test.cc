#include "consensus/cluster_fixture.h"
#include "consensus/quorum.h"

namespace quorumfs::consensus {
namespace {

class MembershipTest : public ClusterFixture {
 protected:
  Status add_member(TestMaster& caller, const NodeDescriptor& node) {
    return simulation.run_task(caller.get_log()->add_member(node, simulation.get_time() + 3s));
  }

  Status remove_member(TestMaster& caller, const TestMaster& removed) {
    return simulation.run_task(
        caller.get_log()->remove_member(removed.node.name, simulation.get_time() + 3s));
  }
};

TEST_F(MembershipTest, NewMasterVotesOnlyOnceItHoldsTheData) {
  ASSERT_LT(commit_commands(*sequencer, 300, 10 * kKiB), kCommitDuration);
  TestMaster& added = start_new_master();
  added.process->set_data_missing(true);
  EXPECT_TRUE(add_member(*followers[0], added.node).has_error(ErrorCode::timeout));
  EXPECT_EQ(get_applied_membership().members.size(), 6);
  EXPECT_EQ(count_voters(get_applied_membership()), 5);

  sequencer->kill_process();
  added.process->set_data_missing(false);
  EXPECT_TRUE(add_member(*followers[1], added.node));
  EXPECT_EQ(count_voters(get_applied_membership()), 6);
  EXPECT_LT(commit_command(added), kCommitDuration);
}

TEST_F(MembershipTest, RefusesAConflictingOrIncompleteDescriptor) {
  NodeDescriptor node = followers[1]->node;
  EXPECT_TRUE(add_member(*followers[0], node));
  node.id = NodeId{9};
  EXPECT_TRUE(add_member(*followers[0], node).has_error(ErrorCode::already_exists));
  EXPECT_TRUE(add_member(*followers[0], {}).has_error(ErrorCode::invalid_argument));
}

TEST_F(MembershipTest, RemovalWaitsUntilTheRemainingMajorityHoldsTheData) {
  followers[1]->process->set_data_missing(true);
  followers[2]->process->set_data_missing(true);
  EXPECT_TRUE(remove_member(*followers[3], *followers[0]).has_error(ErrorCode::timeout));
  EXPECT_EQ(get_applied_membership().members.size(), 5);
  followers[1]->process->set_data_missing(false);
  EXPECT_TRUE(remove_member(*followers[3], *followers[0]));
  EXPECT_EQ(get_applied_membership().members.size(), 4);
}

TEST_F(MembershipTest, SequencersRemoveThemselvesDownToTheLast) {
  for (size_t member_count = 4; member_count >= 1; --member_count) {
    TestMaster& removed = *find_sequencer();
    ASSERT_TRUE(remove_member(removed, removed));
    EXPECT_EQ(get_applied_membership().members.size(), member_count);
    EXPECT_FALSE(removed.is_serving());
  }
  TestMaster& last = *find_sequencer();
  EXPECT_TRUE(remove_member(last, last).has_error(ErrorCode::invalid_argument));
  EXPECT_LT(commit_commands(last, 5000), kCommitDuration);
}

TEST_F(MembershipTest, ReplacedMasterNeitherServesNorDisruptsWhenItReturns) {
  TestMaster& replaced = *followers[0];
  replaced.kill_process();
  ASSERT_TRUE(remove_member(*followers[1], replaced));
  ASSERT_TRUE(add_member(*followers[1], start_new_master().node));
  simulation.run_for(20s);
  replaced.start_process();
  EXPECT_LT(commit_commands(masters.back(), 2000), kCommitDuration);
  EXPECT_EQ(get_status(replaced).reason, "it is not a member of the cluster");
}

TEST_F(MembershipTest, DoesNotRemoveAMasterThatTheQuorumNeeds) {
  followers[0]->kill_process();
  followers[1]->kill_process();
  simulation.run_for(1s);
  EXPECT_TRUE(remove_member(*sequencer, *followers[2]).has_error(ErrorCode::timeout));
  EXPECT_LT(commit_command(*followers[2]), kCommitDuration);
}

}  // namespace
}  // namespace quorumfs::consensus
