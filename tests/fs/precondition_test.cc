#include "fs/operations/mutation_checks.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using namespace operation;
using namespace precondition;

class PreconditionTest : public VolumeTest {
 protected:
  Result<MutationResult> append_byte(TestClient& client, Preconditions preconditions) {
    ClientMutation mutation = client.make_mutation(Write{{output_}, 0, /*appends=*/true}, "x");
    mutation.preconditions = std::move(preconditions);
    return apply_command(mutation);
  }

  InodeId output_ = create_file("output");
};

TEST_F(PreconditionTest, NameMustStillMapToTheInode) {
  const NameMapsTo present{locate_path("a"), create_file("a")};
  const NameMapsTo absent{locate_path("b")};
  EXPECT_OUTCOME(success, append_byte(root, {present, absent}));
  ASSERT_TRUE(run_mutation(Rename{present.location, absent.location}));
  EXPECT_OUTCOME(stale_inode, append_byte(root, {present}));
  EXPECT_OUTCOME(stale_inode, append_byte(root, {NameMapsTo{present.location}, absent}));
  create_file("a");
  EXPECT_OUTCOME(stale_inode, append_byte(root, {present}));
  EXPECT_EQ(read_file({output_}), "x");
}

TEST_F(PreconditionTest, DirectoryMustStillBeBelowTheAncestor) {
  const InodeId ancestor = create_directory("a");
  create_directory("a/b");
  const InodeId directory = create_directory("a/b/c");
  EXPECT_OUTCOME(success, append_byte(root, {IsAtOrBelow{directory, ancestor}}));
  ASSERT_TRUE(run_mutation(Rename{locate_path("a/b"), locate_path("b")}));
  EXPECT_OUTCOME(stale_inode, append_byte(root, {IsAtOrBelow{directory, ancestor}}));
  EXPECT_OUTCOME(success, append_byte(root, {IsAtOrBelow{directory, kRootInode}}));
  ASSERT_TRUE(run_mutation(RemoveDirectory{locate_path("b/c")}));
  EXPECT_OUTCOME(stale_inode, append_byte(root, {IsAtOrBelow{directory, kRootInode}}));
}

TEST_F(PreconditionTest, RenameChangesTheInode) {
  const InodeUnchanged unchanged{create_file("a"), get_attributes("a").change_time};
  EXPECT_OUTCOME(success, append_byte(root, {unchanged}));
  ASSERT_TRUE(run_mutation(Rename{locate_path("a"), locate_path("b")}));
  EXPECT_OUTCOME(stale_inode, append_byte(root, {unchanged}));
}

TEST_F(PreconditionTest, LockMustBeHeldInTheSameSession) {
  const LockHeld held{output_, LockFamily::flock, 7};
  ASSERT_TRUE(run_mutation(SetLock{output_, {held.family, LockType::exclusive, held.owner}}));
  EXPECT_OUTCOME(success, append_byte(root, {held}));
  TestClient other = open_client();
  EXPECT_OUTCOME(no_locks, append_byte(other, {held}));
  ASSERT_TRUE(run_mutation(SetLock{output_, {held.family, LockType::unlocked, held.owner}}));
  EXPECT_OUTCOME(no_locks, append_byte(root, {held}));
}

TEST(PreconditionLimitTest, RefusesOversizedAndInvalidPreconditions) {
  const NameMapsTo longest{locate_path(std::string(kMaxPathSize, 'a'))};
  EXPECT_OUTCOME(success, validate_preconditions({longest}));
  EXPECT_OUTCOME(name_too_long, validate_preconditions({longest, longest}));
  EXPECT_OUTCOME(invalid_argument,
                 validate_preconditions(Preconditions(kMaxPreconditionCount + 1)));
  EXPECT_OUTCOME(invalid_argument, validate_preconditions({LockHeld{.family = LockFamily{255}}}));
}

}  // namespace
}  // namespace quorumfs::fs
