#include "client/view/recent_changes.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "client/view/recent_lookups.h"

namespace quorumfs::client {
namespace {

constexpr InodeId kFile{100};
constexpr InodeId kOtherFile{101};

TEST(RecentChangesTest, JoinsOverlappingSummaries) {
  RecentChanges changes;
  changes.add_summary({10, 15, {kOtherFile}});
  changes.add_summary({12, 20, {}});
  EXPECT_EQ(changes.get_last_unchanged_txid(kFile, 9), 9);
  EXPECT_EQ(changes.get_last_unchanged_txid(kFile, 10), 20);
  EXPECT_EQ(changes.get_last_unchanged_txid(kFile, 21), 21);
  EXPECT_EQ(changes.get_last_unchanged_txid(kOtherFile, 14), 14);
  EXPECT_EQ(changes.get_last_unchanged_txid(kOtherFile, 15), 20);
}

TEST(RecentChangesTest, ProvesNothingAcrossAGap) {
  RecentChanges changes;
  changes.add_summary({10, 15, {}});
  changes.add_summary({16, 20, {}});
  EXPECT_EQ(changes.get_last_unchanged_txid(kFile, 15), 15);
  EXPECT_EQ(changes.get_last_unchanged_txid(kFile, 16), 20);
}

TEST(RecentChangesTest, NeverHidesAChangeAfterReorderingLossOrEviction) {
  constexpr size_t kInodeCount = 3 * RecentChanges::kMaxInodeCount;
  Random random(1);
  std::vector<InodeId> inodes_by_txid(100'000);
  for (InodeId& inode : inodes_by_txid) inode = InodeId{random.draw_index(kInodeCount)};
  const auto list_inodes = [&](Txid after_txid, Txid last_txid) {
    return std::vector(&inodes_by_txid[after_txid + 1], &inodes_by_txid[last_txid + 1]);
  };

  RecentChanges changes;
  size_t proof_count = 0;
  for (Txid newest_txid = 5000; newest_txid + 1 < inodes_by_txid.size(); newest_txid += 10) {
    const Txid last_txid = newest_txid - random.draw_index(30);
    const Txid after_txid = last_txid - (random.draw_bool(0.002) ? 1 : 50);
    changes.add_summary({after_txid, last_txid, list_inodes(after_txid, last_txid)});

    const InodeId inode{random.draw_index(kInodeCount)};
    const Txid txid = newest_txid - random.draw_index(2000);
    const Txid unchanged_txid = changes.get_last_unchanged_txid(inode, txid);
    ASSERT_EQ(std::ranges::count(list_inodes(txid, unchanged_txid), inode), 0) << "txid=" << txid;
    if (unchanged_txid > txid) ++proof_count;
  }
  EXPECT_GT(proof_count, 1000);
}

TEST(RecentLookupsTest, AnswersAtALaterTxidOnlyForAnUnchangedFile) {
  RecentChanges changes;
  RecentLookups lookups(changes);
  const MonotonicTime now;
  for (const InodeId inode : {kFile, kOtherFile}) lookups.add_file({.inode = inode}, 10, now);
  EXPECT_TRUE(lookups.find_file(kOtherFile, 10, now));
  EXPECT_FALSE(lookups.find_file(kFile, 15, now));
  changes.add_summary({10, 15, {kOtherFile}});
  EXPECT_TRUE(lookups.find_file(kFile, 15, now));
  EXPECT_FALSE(lookups.find_file(kOtherFile, 15, now));
  EXPECT_FALSE(lookups.find_file(kFile, 16, now));
}

TEST(RecentLookupsTest, ExpiresUnlessAnyLookupIsRecent) {
  const RecentChanges changes;
  RecentLookups lookups(changes);
  const MonotonicTime now;
  EXPECT_FALSE(lookups.find_file(kFile, 10, now));
  lookups.add_file({.inode = kFile}, 10, now);
  EXPECT_FALSE(lookups.find_file(kFile, 10, now + 2ms));
  lookups.add_file({.inode = kOtherFile}, 10, now + 2ms);
  EXPECT_TRUE(lookups.find_file(kFile, 10, now + 3ms));
  EXPECT_FALSE(lookups.find_file(kFile, 10, now + 4ms));
}

}  // namespace
}  // namespace quorumfs::client
