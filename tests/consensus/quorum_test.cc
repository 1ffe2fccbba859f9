#include "consensus/quorum.h"

#include <gtest/gtest.h>

namespace quorumfs::consensus {
namespace {

// One character per member: a voter that is 'v'erified, 'u'nverified, 's'tale or silent ('-'), or a
// verified 'n'on-voter.
bool is_quorum(std::string_view members) {
  Membership membership;
  for (size_t index = 0; index < members.size(); ++index) {
    membership.members.push_back(
        {.node = {.id = static_cast<NodeId>(index)}, .is_voter = members[index] != 'n'});
  }
  return has_quorum(membership, [&](NodeId id) -> Answer {
    const char member = members[to_underlying(id)];
    if (member == '-') return kNoAnswer;
    if (member == 's') return DiskState::stale;
    return member == 'u' ? DiskState::unverified : DiskState::verified;
  });
}

TEST(QuorumTest, NeedsAMajorityOfTheVoters) {
  for (const char* members : {"v", "vv-", "vvv-", "vvv--", "vv-nn"}) {
    EXPECT_TRUE(is_quorum(members)) << members;
  }
  for (const char* members : {"", "v-", "vv--", "vv---", "v--nn"}) {
    EXPECT_FALSE(is_quorum(members)) << members;
  }
}

TEST(QuorumTest, DiscountsAsManyUnverifiedDisksAsCouldBeRestored) {
  for (const char* members : {"u", "uu", "uuu", "vuu", "uuuuu", "vvuuu", "vvvu-"}) {
    EXPECT_TRUE(is_quorum(members)) << members;
  }
  for (const char* members : {"vu-", "uu-", "uuuu-", "vvuu-", "vuuu-"}) {
    EXPECT_FALSE(is_quorum(members)) << members;
  }
}

TEST(QuorumTest, StaleDiskAddsNothingButIsOneOfThePossibleLosses) {
  for (const char* members : {"uus", "uuuus", "uuuss", "vvvs-"}) {
    EXPECT_TRUE(is_quorum(members)) << members;
  }
  for (const char* members : {"s", "vs", "vs-", "vvss-", "vvsss", "vvus-", "uuus-"}) {
    EXPECT_FALSE(is_quorum(members)) << members;
  }
}

}  // namespace
}  // namespace quorumfs::consensus
