#include <gtest/gtest.h>

#include "client/routing/acknowledgement_table.h"
#include "client/routing/commit_path_policy.h"

namespace quorumfs::client {
namespace {

class Acknowledgements : public testing::Test {
 protected:
  Acknowledgements() {
    for (uint32_t id = 1; id <= 5; ++id) result.voters.push_back({NodeId{id}, 1});
    table.record_acknowledgement(make_acknowledgement(1));
    table.record_acknowledgement(make_acknowledgement(2));
  }

  DirectAcknowledgement make_acknowledgement(uint32_t id) const {
    return {{NodeId{id}, 1}, DiskState::verified, result.term, result.txid};
  }

  bool proves_commit_with(const DirectAcknowledgement& acknowledgement) {
    table.record_acknowledgement(acknowledgement);
    return table.proves_commit(result);
  }

  TentativeResult result{.term = 7, .txid = 100};
  AcknowledgementTable table;
  DirectAcknowledgement third = make_acknowledgement(3);
};

TEST_F(Acknowledgements, NeedThreeDistinctVoters) {
  EXPECT_FALSE(proves_commit_with(make_acknowledgement(2)));
  EXPECT_FALSE(proves_commit_with(make_acknowledgement(6)));
  EXPECT_TRUE(proves_commit_with(third));
}

TEST_F(Acknowledgements, CoverEarlierEntriesOnly) {
  third.durable_txid = result.txid - 1;
  EXPECT_FALSE(proves_commit_with(third));
  third.durable_txid = result.txid + 1;
  EXPECT_TRUE(proves_commit_with(third));
}

TEST_F(Acknowledgements, OfAnotherTermDoNotCount) {
  for (const Term term : {result.term - 1, result.term + 1}) {
    third.term = term;
    EXPECT_FALSE(proves_commit_with(third));
  }
}

TEST_F(Acknowledgements, OfASupersededProcessDoNotCount) {
  third.sender.incarnation = 0;
  EXPECT_FALSE(proves_commit_with(third));
}

TEST_F(Acknowledgements, OfAnUnverifiedDiskNeedAnotherVoter) {
  third.disk_state = DiskState::unverified;
  EXPECT_FALSE(proves_commit_with(third));
  EXPECT_TRUE(proves_commit_with(make_acknowledgement(4)));
}

// Returns how many of 1,000 mutations took the direct path.
int count_direct_mutations(CommitPathPolicy& policy, Duration ordinary_latency,
                           Duration direct_latency) {
  int direct_count = 0;
  for (int count = 0; count < 1000; ++count) {
    const CommitPath path = policy.select_path();
    policy.record_latency(path, path == CommitPath::direct ? direct_latency : ordinary_latency);
    if (path == CommitPath::direct) ++direct_count;
  }
  return direct_count;
}

TEST(CommitPathPolicyTest, FollowsTheFasterPathWhenLatenciesChange) {
  CommitPathPolicy policy;
  EXPECT_GT(count_direct_mutations(policy, 7ms, 4ms), 950);
  EXPECT_LT(count_direct_mutations(policy, 7ms, 12ms), 300);
  EXPECT_GT(count_direct_mutations(policy, 7ms, 4ms), 600);
}

TEST(CommitPathPolicyTest, KeepsItsPathThroughAChangeThatAffectsBoth) {
  CommitPathPolicy policy;
  count_direct_mutations(policy, 7ms, 4ms);
  EXPECT_GT(count_direct_mutations(policy, 70ms, 40ms), 990);
}

TEST(CommitPathPolicyTest, PrefersTheOrdinaryPathAtEqualLatency) {
  CommitPathPolicy policy;
  EXPECT_LT(count_direct_mutations(policy, 500us, 500us), 50);
}

}  // namespace
}  // namespace quorumfs::client
