#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::PinTree;
using operation::RenewPins;
using testing::ElementsAre;
using testing::IsEmpty;

class PinsTest : public VolumeTest {
 protected:
  Txid pin_tree(PinTree pin) { return run_mutation(pin).value().pinned_txid; }

  std::vector<Txid> list_pinned_txids() {
    std::vector<Txid> txids;
    for (const SnapshotInfo& snapshot : answer_query(query::ListSnapshots{true}).take_value()) {
      txids.push_back(snapshot.txid);
    }
    return txids;
  }

  void expire_holders_after(Duration duration) {
    timestamp += duration;
    EXPECT_OUTCOME(success, apply_command(RunSnapshotAction{}));
  }
};

TEST_F(PinsTest, KeepsDeletedDataUntilTheLastHolderReleasesIt) {
  const std::string data(10'000, 'a');
  create_file("file", data);
  const Txid txid = pin_tree({1, 1min});
  EXPECT_OUTCOME(success, run_mutation(operation::Unlink{locate_path("file")}));
  EXPECT_EQ(pin_tree({2, 1min, txid}), txid);
  EXPECT_THAT(answer_query(query::ListSnapshots{}).value(), IsEmpty());

  EXPECT_OUTCOME(success, run_mutation(RenewPins{1, 1min, 0}));
  finish_follow_ups();
  EXPECT_EQ(read_file(locate_path("file"), txid), data);
  EXPECT_OUTCOME(success, run_mutation(RenewPins{2, 1min, 0}));
  finish_follow_ups();
  EXPECT_THAT(list_pinned_txids(), IsEmpty());
  EXPECT_EQ(count_records(KeySpace::chunk), 0);
}

TEST_F(PinsTest, HolderExpiresUnlessItIsRenewed) {
  const Txid renewed_txid = pin_tree({1, 1min});
  pin_tree({2, 1min});
  expire_holders_after(50s);
  EXPECT_OUTCOME(success, run_mutation(RenewPins{1, 1min, 1}));
  expire_holders_after(50s);
  EXPECT_THAT(list_pinned_txids(), ElementsAre(renewed_txid));
  EXPECT_OUTCOME(not_found, run_mutation(RenewPins{2, 1min, 1}));
}

TEST_F(PinsTest, RenewalsEndAfterAWeek) {
  pin_tree({1, 24h});
  for (int day_count = 1; day_count <= 8; ++day_count) {
    expire_holders_after(23h);
    EXPECT_OUTCOME(success, run_mutation(RenewPins{1, 24h, 1}));
  }
  expire_holders_after(23h);
  EXPECT_THAT(list_pinned_txids(), IsEmpty());
}

TEST_F(PinsTest, AnotherCredentialCannotReleaseAPin) {
  pin_tree({1, 1min});
  ClientMutation open = root.make_mutation(operation::OpenSession{});
  open.owner = 7;
  TestClient other{apply_command(open).value().session->session};
  ClientMutation release = other.make_mutation(RenewPins{1, 1min, 0});
  release.owner = 7;
  EXPECT_OUTCOME(not_found, apply_command(release));
  EXPECT_EQ(list_pinned_txids().size(), 1);
}

TEST_F(PinsTest, ResumedHolderTakesOverOnlyAnUnambiguousSeries) {
  const Txid first = pin_tree({.holder = 1, .lifetime = 1h, .label = 9});
  const Txid second = pin_tree({.holder = 2, .lifetime = 1h, .label = 9, .resumed_txid = first});
  EXPECT_OUTCOME(not_found, run_mutation(RenewPins{1, 1h, 1}));

  pin_tree({.holder = 3, .lifetime = 1h, .minimum_txid = second, .label = 9});
  const Txid third = pin_tree({.holder = 4, .lifetime = 1h, .label = 9, .resumed_txid = second});
  EXPECT_OUTCOME(success, run_mutation(RenewPins{4, 1h, 1}));
  EXPECT_THAT(list_pinned_txids(), ElementsAre(first, second, third));
}

TEST_F(PinsTest, HoldersSurviveTheDeletionOfTheirSnapshot) {
  const Txid txid = pin_tree({1, 1min});
  EXPECT_OUTCOME(success, run_mutation(operation::DeleteSnapshot{fmt::format(".pin-{}", txid)}));
  const Txid later_txid = pin_tree({2, 1h, txid});
  EXPECT_GT(later_txid, txid);
  expire_holders_after(2min);
  EXPECT_THAT(list_pinned_txids(), ElementsAre(later_txid));
}

// Each round is the way in which PinHolder handles the throttle.
TEST(PinLimitsTest, ThousandsOfHoldersShareFewSnapshotsAndOnlyTheExcessFails) {
  constexpr uint64_t kHolderCount = 4096;
  TestVolume volume(/*miss_probability=*/0);
  for (int round = 0; round < 3; ++round) {
    std::vector<PinTree> throttled_pins;
    for (uint64_t holder = 0; holder < kHolderCount; ++holder) {
      const MutationResult result = volume.run_mutation(PinTree{holder, 1h}).value();
      if (result.pinned_txid == 0) throttled_pins.push_back({holder, 1h, result.txid});
    }
    volume.timestamp += 1s;
    for (const PinTree& pin : throttled_pins) {
      ASSERT_GE(volume.run_mutation(pin).value().pinned_txid, pin.minimum_txid);
    }
    EXPECT_OUTCOME(busy, volume.run_mutation(PinTree{kHolderCount, 1h}));
  }
  EXPECT_LT(volume.count_records(KeySpace::snapshot), 300);

  volume.timestamp += 2h;
  for (int count = 0; count < 128; ++count) std::ignore = volume.apply_command(RunSnapshotAction{});
  EXPECT_EQ(volume.count_records(KeySpace::snapshot), 0);
  EXPECT_EQ(volume.count_records(KeySpace::pin), 1);
}

TEST(PinVersionTest, VersionOneRefusesPinsAndStillExpiresTemporarySnapshots) {
  TestVolume volume(/*miss_probability=*/0.05, /*semantics_version=*/1);
  EXPECT_OUTCOME(version_mismatch, volume.run_mutation(PinTree{1, 1min}));
  EXPECT_OUTCOME(success, volume.run_mutation(operation::CreateSnapshot{".watch-1", 1min}));
  volume.timestamp += 2min;
  EXPECT_OUTCOME(success, volume.apply_command(RunSnapshotAction{}));
  EXPECT_EQ(volume.count_records(KeySpace::snapshot), 0);
}

}  // namespace
}  // namespace quorumfs::fs
