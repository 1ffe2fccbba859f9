#include "fs/operations/batch.h"

#include "fs/operations/mutation_checks.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using namespace operation;

constexpr WallTime kStepTime{1'700'000'000s};

class BatchTest : public VolumeTest {
 protected:
  Result<MutationResult> acquire_subtree(TestClient& client, InodeId directory) {
    return run_mutation(client, AcquireSubtree{directory, kMaxSemanticsVersion, true});
  }

  // Returns a step that creates an empty file of root, with the result that it must have.
  BatchStep make_create(const std::string& name) {
    const InodeId inode{next_inode_++};
    const Attributes file{.inode = inode,
                          .mode = S_IFREG | 0644,
                          .link_count = 1,
                          .access_time = kStepTime,
                          .modify_time = kStepTime,
                          .change_time = kStepTime};
    return {Create{{tree_, name}, file.mode}, kStepTime, inode,
            compute_result_checksum({.attributes = file})};
  }

  static BatchStep make_step(StepOperation operation, Attributes expected) {
    expected.change_time = kStepTime;
    return {std::move(operation), kStepTime, {}, compute_result_checksum({.attributes = expected})};
  }

  Result<MutationResult> run_batch(std::vector<BatchStep> steps) {
    return run_mutation(holder_, Batch{{tree_}, std::move(steps)});
  }

  std::vector<InodeId> list_recalls(const TestClient& client) {
    return read_records([&](auto& source) { return read_lease_recalls(source, client.session); })
        ->directories;
  }

  Result<SubtreeRecords> read_subtree(const TestClient& client, InodeId directory) {
    return std::get<SubtreeRecords>(QFS_TRY(read_records([&](btree::RecordSource& source) {
      return run_query(source, client.caller, query::ReadSubtree{directory}, nullptr,
                       {client.session});
    })));
  }

  void start_holding() {
    next_inode_ = acquire_subtree(holder_, tree_).value().subtree_state->reserved_inodes.begin;
  }

  bool has_file(const std::string& path) {
    return answer_query(query::GetAttributes{locate_path(path)}).has_value();
  }

  InodeId parent_ = create_directory("parent", 0777);
  InodeId tree_ = create_directory("parent/tree", 0777);
  TestClient holder_ = open_client();
  uint64_t next_inode_ = 0;
};

TEST_F(BatchTest, StepsHaveTheClientsInodesAndTimes) {
  start_holding();
  const std::vector steps{make_create("a"), make_create("b")};
  EXPECT_EQ(run_batch(steps).value().size, 2);
  EXPECT_EQ(get_attributes("parent/tree/b").inode, steps[1].new_inode);
  EXPECT_EQ(get_attributes("parent/tree").modify_time, kStepTime);
  EXPECT_GT(get_attributes("").modify_time, kStepTime);
  create_file("later");
  EXPECT_GT(get_attributes("later").modify_time, get_attributes("parent").modify_time);
}

TEST_F(BatchTest, FailedStepOrOtherResultUndoesTheWholeBatch) {
  start_holding();
  EXPECT_OUTCOME(already_exists, run_batch({make_create("a"), make_create("a")}));
  std::vector steps{make_create("a"), make_create("b")};
  ++steps[1].result_checksum;
  EXPECT_OUTCOME(stale_inode, run_batch(steps));
  EXPECT_FALSE(has_file("parent/tree/a"));
}

TEST_F(BatchTest, InodeNumberMustBeReservedAndUnused) {
  start_holding();
  ASSERT_TRUE(run_batch({make_create("a")}));
  --next_inode_;
  EXPECT_OUTCOME(invalid_argument, run_batch({make_create("b")}));
  next_inode_ += kMiB;
  EXPECT_OUTCOME(invalid_argument, run_batch({make_create("b")}));
}

TEST_F(BatchTest, EachStepIsCheckedForItsCaller) {
  ASSERT_TRUE(run_mutation(SetAttributes{{tree_}, 0755}));
  start_holding();
  std::vector steps{make_create("a"), make_create("b")};
  steps[1].caller = Caller{.uid = 1000, .gid = 1000};
  EXPECT_OUTCOME(access_denied, run_batch(steps));
}

TEST_F(BatchTest, BatchNeedsTheLease) {
  start_holding();
  EXPECT_OUTCOME(no_locks, run_mutation(Batch{{tree_}}));
  ASSERT_TRUE(apply_command(ExpireLeases{holder_.session, 0}));
  EXPECT_OUTCOME(no_locks, run_batch({make_create("a")}));
  create_file("parent/tree/other");
}

TEST_F(BatchTest, EveryOtherChangeInTheSubtreeRecallsTheLease) {
  std::string deep_path = "parent/tree";
  for (size_t depth = 0; depth < kMaxSubtreeDepth + 2; ++depth) create_directory(deep_path += "/d");
  const InodeId orphan = create_file("parent/tree/orphan");
  ASSERT_TRUE(run_mutation(Unlink{{tree_, "orphan"}}));
  const InodeId linked = create_file("parent/tree/linked");
  ASSERT_TRUE(run_mutation(operation::Link{{linked}, {tree_, "second"}}));
  create_file("outside");
  start_holding();
  create_file("parent/sibling");
  EXPECT_THAT(list_recalls(holder_), testing::IsEmpty());
  const Operation changes[] = {Create{locate_path(deep_path + "/file"), S_IFREG | 0644},
                               SetAttributes{{orphan}, 0600},
                               SetAttributes{{linked}, 0600},
                               SetAttributes{{tree_}, 0700},
                               SetQuota{{tree_}, 1, 1},
                               operation::Link{{linked}, locate_path("third")},
                               Rename{{parent_, "tree"}, {parent_, "new"}},
                               Rename{locate_path("outside"), {tree_, "inside"}},
                               Rename{{tree_, "linked"}, locate_path("moved")}};
  for (const Operation& change : changes) {
    EXPECT_OUTCOME(retry, run_mutation(change)) << change.index();
    EXPECT_OUTCOME(retry, run_mutation(holder_, change)) << change.index();
  }
  EXPECT_THAT(list_recalls(holder_), testing::ElementsAre(to_exclusive_id(tree_)));
  EXPECT_OUTCOME(success, run_batch({make_create("drained")}));
  ASSERT_TRUE(run_mutation(holder_, ReleaseLeases{{to_exclusive_id(tree_)}}));
  EXPECT_OUTCOME(success, run_mutation(changes[0]));
  EXPECT_OUTCOME(would_block, acquire_subtree(holder_, tree_));
}

TEST_F(BatchTest, LeasesDoNotOverlapInWhatTheirHoldersCanRead) {
  const InodeId below = create_directory("parent/tree/below");
  start_holding();
  EXPECT_OUTCOME(would_block, acquire_subtree(root, tree_));
  EXPECT_OUTCOME(would_block, acquire_subtree(root, below));
  EXPECT_OUTCOME(would_block, acquire_subtree(root, kRootInode));
  ASSERT_TRUE(acquire_subtree(root, parent_));
  EXPECT_OUTCOME(not_found, read_subtree(root, below));
  EXPECT_EQ(read_subtree(root, parent_)->records.size(), 2);  // Its attributes and one entry.
  EXPECT_EQ(read_subtree(holder_, below)->root, tree_);
  EXPECT_OUTCOME(retry, run_batch({make_create("a")}));
  EXPECT_THAT(list_recalls(root), testing::ElementsAre(to_exclusive_id(parent_)));
  EXPECT_THAT(list_recalls(holder_), testing::IsEmpty());
}

TEST_F(BatchTest, SquashedHolderReadsNoPrivateDirectory) {
  const InodeId secret = create_directory("parent/tree/secret", 0700);
  create_file("parent/tree/secret/name");
  TestClient user = open_client({.uid = 1000, .gid = 1000, .is_squashed = true});
  EXPECT_OUTCOME(access_denied, acquire_subtree(user, secret));
  ASSERT_TRUE(acquire_subtree(user, tree_));
  EXPECT_EQ(read_subtree(user, tree_)->ranges.size(), 1);
  EXPECT_OUTCOME(access_denied, read_subtree(user, secret));
}

TEST_F(BatchTest, ResultHasTheRoomUnderEachQuota) {
  ASSERT_TRUE(run_mutation(SetQuota{{parent_}, 1000, 2}));
  create_file("parent/sibling", "0123456789");
  start_holding();
  const SubtreeState state = *run_batch({make_create("a")}).value().subtree_state;
  EXPECT_EQ(state.available_bytes, 990);
  EXPECT_EQ(state.available_file_count, 0);
  EXPECT_OUTCOME(quota_exceeded, run_batch({make_create("b")}));
}

TEST_F(BatchTest, BatchStopsAfterADeferredPunch) {
  const InodeId file = create_file("parent/tree/sparse");
  for (uint64_t index = 0; index < 100; ++index)
    write_file("parent/tree/sparse", index * kMiB, "x");
  Attributes truncated = get_attributes("parent/tree/sparse");
  truncated.size = 0;
  truncated.modify_time = kStepTime;
  start_holding();
  const SetAttributes truncation{.location = {file}, .size = 0};
  EXPECT_EQ(run_batch({make_step(truncation, truncated), make_create("a")}).value().size, 1);
  EXPECT_FALSE(has_file("parent/tree/a"));
}

TEST_F(BatchTest, NewFilesOfABatchShareOneClaim) {
  ASSERT_TRUE(apply_command(UpdateWindowNode{UpdateWindowNode::Step::add}));
  start_holding();
  const Batch batch{{tree_}, {make_create("a"), make_create("b"), make_create("c")}};
  ClientMutation mutation = holder_.make_mutation(batch);
  EXPECT_OUTCOME(retry, apply_command(mutation));  // The directory has no claim yet.
  const size_t claim_count = count_records(KeySpace::claim);
  mutation.ready_txid = tree.get_txid();
  EXPECT_OUTCOME(success, apply_command(mutation));
  EXPECT_EQ(count_records(KeySpace::claim), claim_count + 1);
}

TEST_F(BatchTest, MalformedBatchesAreRefused) {
  const auto validate = [&](std::vector<BatchStep> steps) {
    return validate_mutation({}, Batch{{tree_}, std::move(steps)}, /*has_data=*/false);
  };
  EXPECT_OUTCOME(invalid_argument, validate({{Write{}}, {Write{}}}));
  EXPECT_OUTCOME(invalid_argument, validate({{Create{.mode = S_IFREG, .is_unnamed = true}}}));
  EXPECT_OUTCOME(invalid_argument, validate({{Unlink{{tree_, std::string(1, '\0')}}}}));
  EXPECT_OUTCOME(corruption,
                 validate({{.operation = Write{}, .encoded_chunk = Buffer::copy_from("junk")}}));
  const Batch oversized{{tree_}, std::vector<BatchStep>(BatchStep::kMaxSequenceSize + 1)};
  EXPECT_OUTCOME(corruption, decode<Batch>(encode_to_buffer(oversized)));
}

}  // namespace
}  // namespace quorumfs::fs
