#include "btree/verify.h"

#include "btree/modeled_tree.h"
#include "btree/page_cache.h"

namespace quorumfs::btree {
namespace {

constexpr const char* kPagePath = "tree/pages";

class VerifyTest : public testing::Test {
 protected:
  VerifyTest() {
    for (int round = 0; round < 3; ++round) {
      node.apply_changes(make_changes(0, 200, std::string(100 + round, 'v')),
                         {.creates_snapshot = round == 1});
      node.run_checked(node.tree->write_checkpoint());
    }
  }

  void flip_bit_in_root(const PinnedRoot& root) {
    disk.flip_bit(kPagePath, kFirstPageOffset + root->pointer.page_number * kMinPageSize + 100);
  }

  Status restart_tree() {
    node.lose_power();
    return node.open_tree();
  }

  VerifyReport run_verify() { return node.run_checked(verify_tree(*node.tree)); }

  Simulation simulation;
  ModeledTree node{simulation, {.page_size = kMinPageSize, .cache_size = kMiB}};
  SimulatedDisk& disk = node.machine.get_disk();
};

TEST_F(VerifyTest, ReadsEachPageOnce) {
  node.apply_changes({{make_key(1), "not checkpointed"}});
  const VerifyReport report = run_verify();
  EXPECT_EQ(report.byte_count, node.tree->get_statistics().used_bytes);
  EXPECT_EQ(report.repaired_page_count + report.damaged_page_count, 0);
}

TEST_F(VerifyTest, RewritesDamagedPagesAndMetadataFromMemory) {
  flip_bit_in_root(node.tree->pin_root());
  flip_bit_in_root(node.tree->pin_snapshot(2));
  disk.flip_bit(kPagePath, 20);
  disk.flip_bit(kPagePath, kFirstPageOffset / 2 + 20);
  disk.flip_bit("tree/manifest.1", 5);
  const VerifyReport report = run_verify();
  EXPECT_EQ(report.repaired_page_count, 5);
  EXPECT_EQ(report.damaged_page_count, 0);
  ASSERT_TRUE(restart_tree());
  node.expect_model();
}

TEST_F(VerifyTest, DamagedTreeIsReplacedWithoutReads) {
  ModeledTree peer(simulation);
  peer.resync_from(node);
  flip_bit_in_root(node.tree->pin_root());
  ASSERT_TRUE(restart_tree());
  EXPECT_TRUE(node.read_records().has_error(ErrorCode::corruption));
  const ChangeSet change_set{4, {{"a", "1"}}};
  EXPECT_TRUE(simulation.run_task(node.tree->apply(change_set)).has_error(ErrorCode::corruption));
  EXPECT_GE(run_verify().damaged_page_count, 1);

  const PinnedRoot snapshot = node.tree->pin_snapshot(2);
  const uint64_t read_count = disk.get_statistics().read_count;
  node.resync_from(peer, DiffBase::damaged_tree);
  EXPECT_EQ(disk.get_statistics().read_count, read_count);
  EXPECT_TRUE(node.read_records(snapshot).has_error(ErrorCode::txid_not_covered));
  EXPECT_EQ(run_verify().damaged_page_count, 0);
  node.expect_model();
  node.expect_valid_structure();
}

TEST_F(VerifyTest, OneDamagedSuperblockLosesNothing) {
  for (const uint64_t offset : {uint64_t{0}, kFirstPageOffset / 2}) {
    disk.flip_bit(kPagePath, offset + 17);
    ASSERT_TRUE(restart_tree());
    node.expect_model();
  }
}

TEST_F(VerifyTest, TreeWithoutValidSuperblockIsRefusedAndCanBeRecreated) {
  disk.flip_bit(kPagePath, 0);
  disk.flip_bit(kPagePath, kFirstPageOffset / 2);
  EXPECT_TRUE(restart_tree().has_error(ErrorCode::corruption));
  node.tree = node.run_checked(Tree::create(node.machine, disk, {}));
  node.model = {};
  ASSERT_TRUE(restart_tree());
  node.expect_model();
}

TEST_F(VerifyTest, DamagedTreeStaysUntilItsReplacementIsCheckpointed) {
  ModeledTree peer(simulation);
  peer.resync_from(node);
  const Digest digest = node.tree->get_digest();
  const std::vector<std::string> paths = disk.list_paths();
  node.lose_power();
  node.tree = node.run_checked(Tree::create(node.machine, disk, {}));
  node.lose_power();
  node.tree = node.run_checked(Tree::create(node.machine, disk, {}));  // Damaged again.
  node.run_checked(node.tree->write_checkpoint());
  node.lose_power();

  const SimulatedDisk::Image image = disk.save_image();
  for (const std::string& path : paths) {
    node.run_checked(
        [&]() -> Task<Status> { co_return co_await disk.rename_file(path + ".damaged", path); }());
  }
  ASSERT_TRUE(restart_tree());
  EXPECT_EQ(node.tree->get_digest(), digest);
  node.expect_model();

  node.lose_power();
  disk.restore_image(image);
  ASSERT_TRUE(node.open_tree());
  node.resync_from(peer);
  node.run_checked(node.tree->write_checkpoint());
  EXPECT_EQ(disk.list_paths(), paths);
}

TEST_F(VerifyTest, BitFlipNeverYieldsWrongRecords) {
  node.lose_power();
  const SimulatedDisk::Image image = disk.save_image();
  const std::vector<std::string> paths = disk.list_paths();
  Random& random = simulation.get_random();
  int detected_count = 0;
  for (int round = 0; round < 500; ++round) {
    disk.restore_image(image);
    const std::string& path = paths[random.draw_index(paths.size())];
    disk.flip_bit(path, *disk.get_contents(path).draw_data_offset(random));
    const Status status = node.open_tree();
    const Result<Records> records = status ? node.read_records() : status.error();
    if (records.has_error(ErrorCode::corruption)) {
      ++detected_count;
    } else {
      ASSERT_EQ(records.value(), node.model.records);
    }
    node.lose_power();
  }
  EXPECT_GT(detected_count, 0);
}

}  // namespace
}  // namespace quorumfs::btree
