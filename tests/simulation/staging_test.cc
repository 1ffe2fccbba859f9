// What a StagingClient saves, and how it ends its leases, against real nodes.
#include <gmock/gmock.h>
#include <unistd.h>

#include "client/staging/staging_client.h"
#include "simulation/client_fixture.h"
#include "simulation/staging_run.h"
#include "simulation/workload.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

using namespace operation;

class StagingUnderFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(StagingUnderFaults, KeepsItsContract) {
  EXPECT_THAT(run_staging_simulation(GetParam()).violations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, StagingUnderFaults, testing::ValuesIn(list_seeds(1000, 12)));

class StagingTest : public ClientFixture {
 protected:
  explicit StagingTest(ClusterShape shape = {.master_count = 3, .slave_count = 0, .cache_count = 0})
      : ClientFixture(std::move(shape)) {
    start_builder();
  }

  void start_builder() {
    cache.reset();
    reader.reset();
    auto client = client::StagingClient::create(reader_machine, reader_machine.get_network(),
                                                cluster.add_nodes({}), has_unsaved_changes);
    builder = client->get();
    reader = std::move(*client);
    cache.emplace(*reader);
  }

  Result<MutationResult> run_change(Operation operation, Buffer data = {}) {
    return run_task(builder->mutate({}, std::move(operation), std::move(data)));
  }

  InodeId create_own(Location location, uint32_t mode = S_IFREG | 0644) {
    return run_change(Create{std::move(location), mode}).value().attributes->inode;
  }

  // Returns a directory whose lease the builder holds, with nothing left to commit.
  InodeId start_tree(std::string name = "tree") {
    const InodeId root = create_own({builds, std::move(name)}, S_IFDIR | 0755);
    create_own({root, "first"});
    EXPECT_TRUE(builder->is_staged(root));
    EXPECT_TRUE(run_task(builder->wait_for_changes()));
    return root;
  }

  bool is_committed(Location location) {
    return run_task(writer->query({}, query::GetAttributes{std::move(location)})).has_value();
  }

  void set_masters_paused(bool is_paused) {
    for (SimulatedNode* master : cluster.get_masters()) master->get_machine().set_paused(is_paused);
  }

  // Returns the error of the first write that fails, and checks that all earlier ones were kept.
  ErrorCode write_until_failure() {
    const InodeId file = create_own({start_tree(), "file"});
    for (uint64_t size = 0;; size += 100 * kKiB) {
      const auto result = run_change(Write{{file}, size}, generate_content(size, 100 * kKiB));
      if (result) continue;
      EXPECT_TRUE(run_task(builder->wait_for_changes()));
      EXPECT_EQ(run_task(writer->get_attributes({}, file))->size, size);
      return result.error().code;
    }
  }

  double count_mutations() const { return sum_metric("mutations_total"); }

  std::atomic<bool> has_unsaved_changes = false;
  client::StagingClient* builder = nullptr;
  const InodeId builds = create_file({.path = "builds"}, {}, S_IFDIR | 0755);
};

TEST_F(StagingTest, TreeIsCreatedAndDeletedInFewCommits) {
  std::vector<Location> locations;
  double mutation_count = count_mutations();
  const InodeId root = create_own({builds, "tree"}, S_IFDIR | 0755);
  for (int index = 0; index < 100; ++index) {
    const InodeId directory = create_own({root, std::to_string(index)}, S_IFDIR | 0755);
    for (int number = 0; number < 30; ++number) {
      const InodeId file = create_own(locations.emplace_back(directory, std::to_string(number)));
      ASSERT_TRUE(run_change(Write{{file}}, generate_content(number, 100)));
    }
    locations.emplace_back(root, std::to_string(index));
  }
  ASSERT_TRUE(run_change(Rename{{builds, "tree"}, {builds, "published"}}));
  EXPECT_EQ(run_task(writer->query({}, query::GetDirectoryTotals{{root}}))->byte_count, 300'000);
  EXPECT_LT(count_mutations() - mutation_count, 100);

  start_builder();
  mutation_count = count_mutations();
  for (const Location& location : locations) {
    ASSERT_TRUE(location.base == root ? run_change(RemoveDirectory{location})
                                      : run_change(Unlink{location}));
  }
  ASSERT_TRUE(run_change(RemoveDirectory{{builds, "published"}}));
  EXPECT_FALSE(is_committed({builds, "published"}));
  EXPECT_FALSE(builder->is_staged(builds));
  EXPECT_LT(count_mutations() - mutation_count, 100);
}

TEST_F(StagingTest, LargeDirectoryIsListedAndDeletedInPages) {
  constexpr size_t kFileCount = 2500;
  const InodeId root = start_tree();
  for (size_t index = 1; index < kFileCount; ++index) create_own({root, std::to_string(index)});
  run_task(builder->close_session());
  start_builder();
  for (size_t index = 1; index < 10; ++index) {
    ASSERT_TRUE(run_change(Unlink{{root, std::to_string(index)}}));
  }
  ASSERT_TRUE(builder->is_staged(root));
  client::ListingView view;
  size_t removed_count = 9;
  for (query::ListDirectory list{.location = {root}, .max_entry_count = 700};;) {
    const DirectoryPage page = run_task(builder->read_directory({}, list, view)).value();
    for (const DirectoryEntry& entry : page.entries) {
      ASSERT_TRUE(run_change(Unlink{{root, entry.name}}));
      ++removed_count;
    }
    if (page.is_last) break;
    list.after_offset = page.entries.back().offset;
  }
  EXPECT_EQ(removed_count, kFileCount);
  EXPECT_TRUE(run_change(RemoveDirectory{{builds, "tree"}}));
}

TEST_F(StagingTest, OnlyRemovalsAreStagedInADirectoryOfOthers) {
  for (int index = 0; index < 10; ++index) create_file({builds, std::to_string(index)});
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(run_change(Unlink{{builds, std::to_string(index)}}));
  }
  ASSERT_TRUE(has_unsaved_changes);
  create_own({builds, "new"});
  EXPECT_FALSE(has_unsaved_changes);
}

TEST_F(StagingTest, EachBarrierWaitsForAllEarlierChanges) {
  const InodeId outside = create_file({builds, "outside"});
  const auto handle = run_task(builder->open_file({}, {outside}, R_OK | W_OK)).value();
  ASSERT_TRUE(run_task(builder->set_lock(*handle, {.type = LockType::exclusive}, false)));
  const InodeId root = start_tree();
  const InodeId directory = create_own({root, "directory"}, S_IFDIR | 0755);
  const std::function<bool()> barriers[] = {
      [&] { return run_task(builder->wait_for_changes()).has_value(); },
      [&] { return run_task(builder->set_lock(*handle, {}, false)).has_value(); },
      [&] { return run_task(builder->write_file(*handle, 0, generate_content(1, 1))).has_value(); },
      [&] { return run_change(Rename{{root, "directory"}, {root, "renamed"}}).has_value(); },
      [&] { return run_change(Rename{{root, "first"}, {directory, "first"}}).has_value(); },
      [&] { return run_change(Rename{{directory, "first"}, {builds, "first"}}).has_value(); }};
  int count = 0;
  for (const auto& pass_barrier : barriers) {
    create_own({root, std::to_string(++count)});
    ASSERT_TRUE(has_unsaved_changes) << count;
    EXPECT_TRUE(pass_barrier()) << count;
    EXPECT_FALSE(has_unsaved_changes) << count;
  }
}

TEST_F(StagingTest, ClientDrainsBeforeItCloses) {
  const InodeId root = start_tree();
  create_own({root, "last"});
  run_task(builder->close_session());
  EXPECT_TRUE(is_committed({root, "last"}));
}

TEST_F(StagingTest, OtherClientsChangeFollowsTheDrainAndReachesAnOpenFile) {
  const InodeId root = start_tree();
  const Create create{
      .location = {root, "open"}, .mode = S_IFREG | 0644, .access_mask = R_OK | W_OK};
  const auto file = run_task(builder->create_file({}, create)).value();
  ASSERT_TRUE(run_task(builder->write_file(*file, 0, Buffer::copy_from("own"))));
  EXPECT_EQ(read_text(*file), "own");
  ASSERT_TRUE(run_task(builder->write_file(*file, 3, Buffer::copy_from(", more"))));
  const MonotonicTime start_time = simulation.get_time();
  append_text(file->get_inode(), ", other");
  EXPECT_LT(simulation.get_time() - start_time, kLeaseTerm / 2);
  EXPECT_EQ(cache->get_version(file->get_inode()).attributes.size, 16);
  EXPECT_EQ(read_text(*file), "own, more, other");
}

TEST_F(StagingTest, BarrierWaitsForTheCacheOfAnotherReader) {
  const InodeId file = create_own({start_tree(), "log"});
  ASSERT_TRUE(run_change(Write{{file}}, generate_content(1, 1)));
  ASSERT_TRUE(run_task(builder->wait_for_changes()));
  const auto other = cluster.create_client(cluster.add_client_machine(), {});
  RecordingCache other_cache(*other);
  other_cache.delay = 30ms;
  const auto handle = run_task(other_cache.open_file(file)).value();
  ASSERT_TRUE(run_change(Write{{file}}, generate_content(1, 10)));
  ASSERT_TRUE(run_task(builder->wait_for_changes()));
  EXPECT_TRUE(!other_cache.may_answer() || other_cache.get_version(file).attributes.size == 10);
}

TEST_F(StagingTest, WithoutAQuorumChangesStopWithinTheTermAndNoneIsLost) {
  const InodeId root = start_tree();
  const auto handle = open_file(create_own({root, "open"}));
  set_masters_paused(true);
  const MonotonicTime deadline = simulation.get_time() + kLeaseTerm;
  int count = 0;
  Result<MutationResult> result;
  while ((result = run_change(Create{{root, std::to_string(count)}, S_IFREG}))) {
    ASSERT_LT(simulation.get_time(), deadline);
    simulation.run_for(50ms);
    ++count;
  }
  EXPECT_TRUE(result.has_error(ErrorCode::no_quorum));
  EXPECT_FALSE(cache->may_answer());
  EXPECT_TRUE(run_task(builder->get_attributes({}, root)).has_error(ErrorCode::timeout));
  set_masters_paused(false);
  EXPECT_TRUE(run_task(builder->wait_for_changes()));
  EXPECT_TRUE(is_committed({root, std::to_string(count - 1)}));
  EXPECT_FALSE(is_committed({root, std::to_string(count)}));
}

TEST_F(StagingTest, ExpiredLeaseFailsEachChangeAndBarrierUntilItIsCleared) {
  const InodeId root = start_tree();
  const auto handle = open_file(create_own({root, "lost"}));
  reader_machine.set_paused(true);
  create_file({root, "other"});
  reader_machine.set_paused(false);
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(run_task(builder->wait_for_changes()).has_error(ErrorCode::io_error));
    EXPECT_FALSE(run_change(Unlink{{root, "first"}}));
    EXPECT_FALSE(run_change(Rename{{builds, "tree"}, {builds, "published"}}));
  }
  EXPECT_TRUE(run_task(builder->lookup({}, root, "lost")).has_error(ErrorCode::not_found));
  EXPECT_TRUE(run_task(builder->lookup({}, root, "other")));
  EXPECT_TRUE(has_unsaved_changes);
  ASSERT_TRUE(run_task(builder->clear_failure()));
  EXPECT_FALSE(run_task(builder->read_file(*handle, 0, 1)));
  EXPECT_TRUE(run_change(Unlink{{root, "first"}}));
  EXPECT_FALSE(is_committed({root, "lost"}));
}

TEST_F(StagingTest, SuccessorOfAClientWithABacklogReportsTheLoss) {
  start_tree("complete");
  start_builder();
  create_own({start_tree(), "lost"});
  start_builder();
  EXPECT_FALSE(run_task(builder->wait_for_changes()));
}

TEST_F(StagingTest, QuotaFailsTheWriteThatExceedsIt) {
  mutate(SetQuota{{builds}, 2 * kMiB});
  EXPECT_EQ(write_until_failure(), ErrorCode::quota_exceeded);
}

TEST_F(StagingTest, QuotaThatAnotherClientFillsFailsTheBarrier) {
  mutate(SetQuota{{builds}, 2 * kMiB});
  const InodeId filler = create_file({builds, "filler"});
  const InodeId file = create_own({start_tree(), "file"});
  mutate(SetAttributes{.location = {filler}, .size = 2 * kMiB});
  ASSERT_TRUE(run_change(Write{{file}}, generate_content(1, 100)));
  EXPECT_TRUE(run_task(builder->wait_for_changes()).has_error(ErrorCode::quota_exceeded));
}

class SmallVolumeStagingTest : public StagingTest {
 protected:
  SmallVolumeStagingTest() : StagingTest(make_shape()) { simulation.run_for(3s); }

  static ClusterShape make_shape() {
    ClusterShape shape{.master_count = 3, .slave_count = 0, .cache_count = 0};
    shape.node_options.capacity = 4 * kMiB;
    return shape;
  }
};

TEST_F(SmallVolumeStagingTest, FullVolumeFailsTheWriteThatExceedsIt) {
  EXPECT_EQ(write_until_failure(), ErrorCode::no_space);
}

TEST_F(StagingTest, BacklogOnASlowLinkDrainsBeforeTheLeaseExpires) {
  reader_machine.get_network().set_access_link(2 * kMiB, 10ms);
  const InodeId root = start_tree();
  for (int index = 0; index < 100; ++index) {
    const InodeId file = create_own({root, std::to_string(index)});
    ASSERT_TRUE(
        run_change(Write{{file}}, generate_content(index, index % 5 == 0 ? 300'000 : 30'000)));
  }
  const MonotonicTime start_time = simulation.get_time();
  create_file({root, "other"});
  EXPECT_LT(simulation.get_time() - start_time, kLeaseTerm);
  EXPECT_TRUE(is_committed({root, "99"}));
}

TEST_F(StagingTest, OverwritesOfAFragmentedFileCommit) {
  const InodeId file = create_own({start_tree(), "file"});
  for (uint64_t index = 0; index < 2000; ++index) {
    ASSERT_TRUE(run_change(Write{{file}, 2 * index}, generate_content(index, 1)));
  }
  for (uint64_t seed = 0; seed < 3; ++seed) {
    ASSERT_TRUE(run_change(Write{{file}}, generate_content(seed, 4000)));
  }
  ASSERT_TRUE(run_task(builder->wait_for_changes()));
  EXPECT_EQ(flatten_chain(run_task(builder->read_file({}, {file}, 0, kMiB)).value()),
            generate_content(2, 4000));
}

}  // namespace
}  // namespace quorumfs
