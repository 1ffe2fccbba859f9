// What directory leases save and what they cost, against real nodes.
#include <unistd.h>

#include "simulation/client_fixture.h"
#include "support/tree_walk.h"

namespace quorumfs {
namespace {

using client::Client;

class SubtreeLeaseTest : public ClientFixture {
 protected:
  SubtreeLeaseTest() : ClientFixture({.slave_count = 1, .cache_count = 0}) {
    start_reader({.preferred_node = "master-2"});
  }

  InodeId create_directory(Location location) {
    return create_file(std::move(location), {}, S_IFDIR | 0755);
  }

  // Returns the last file.
  InodeId fill_tree(InodeId root, size_t directory_count, size_t file_count) {
    InodeId file{};
    for (size_t index = 0; index < directory_count; ++index) {
      const InodeId directory = create_directory({root, std::to_string(index)});
      for (size_t number = 0; number < file_count; ++number) {
        file = create_file({directory, std::to_string(number)});
      }
    }
    return file;
  }

  void lease_tree(InodeId root) {
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(run_task(walk_tree(*reader, root)));
      simulation.run_for(20ms);
    }
  }

  bool is_cached(InodeId inode) {
    return reader->find_cached_attributes({}, {inode}, F_OK, 0).has_value();
  }

  MutationResult mutate_own(Operation operation) {
    return run_task(reader->mutate({}, std::move(operation))).value();
  }

  Duration time_mutation(Operation operation) {
    const MonotonicTime start_time = simulation.get_time();
    mutate(std::move(operation));
    return simulation.get_time() - start_time;
  }

  double count_queries() const { return sum_metric("queries_total"); }
  double count_mutations() const { return sum_metric("mutations_total"); }

  const InodeId builds = create_directory({.path = "builds"});
  const InodeId top = create_directory({builds, "top"});
};

TEST_F(SubtreeLeaseTest, AWalkTakesAFewCommitsAndOpensTakeNone) {
  const InodeId file = fill_tree(top, 100, 5);
  const double mutation_count = count_mutations();
  ASSERT_TRUE(run_task(walk_tree(*reader, top)));
  EXPECT_LE(count_mutations() - mutation_count, 10);

  ASSERT_TRUE(run_task(walk_tree(*reader, top)));
  const double query_count = count_queries();
  ASSERT_TRUE(run_task(walk_tree(*reader, top)));
  EXPECT_EQ(count_queries(), query_count);
  const MonotonicTime start_time = simulation.get_time();
  open_file(file);
  EXPECT_EQ(simulation.get_time(), start_time);
}

TEST_F(SubtreeLeaseTest, AChangeAtAnyDepthIsSeenAtOnceAndWaitsForAFewCommits) {
  const InodeId file = fill_tree(top, 10, 5);
  const Duration free_time = time_mutation(operation::SetAttributes{{file}, 0600});
  lease_tree(top);
  ASSERT_TRUE(is_cached(file));
  EXPECT_LT(time_mutation(operation::SetAttributes{{file}, 0640}), 6 * free_time);
  EXPECT_EQ(run_task(reader->get_attributes({}, file))->mode, S_IFREG | 0640);
}

TEST_F(SubtreeLeaseTest, ADirectoryStaysLeasedWhileOnlyItsChildrenChange) {
  const InodeId file = create_file({builds, "log"});
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(run_task(reader->get_attributes({}, builds)));
  simulation.run_for(20ms);
  append_text(file, "text");
  create_file({top, "file"});
  EXPECT_TRUE(is_cached(builds));

  create_file({builds, "new"});
  EXPECT_FALSE(is_cached(builds));
}

TEST_F(SubtreeLeaseTest, ABindingInAChangingDirectoryStaysLeasedAndDelaysNoWriter) {
  const Duration free_time = time_mutation(operation::Create{{builds, "first"}, S_IFREG});
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(run_task(reader->get_attributes({}, builds)));
    ASSERT_TRUE(run_task(reader->lookup({}, builds, "top")));
    EXPECT_LT(time_mutation(operation::Create{{builds, std::to_string(index)}, S_IFREG}),
              3 * free_time);
  }
  EXPECT_TRUE(reader->find_cached_entry({}, builds, "top"));
  EXPECT_TRUE(reader->find_only_permissions(builds));
}

TEST_F(SubtreeLeaseTest, TwoWritersInOneDirectoryTakeFewLeases) {
  const auto other = cluster.create_client(cluster.add_client_machine(), {});
  const double mutation_count = count_mutations();
  const MonotonicTime start_time = simulation.get_time();
  constexpr int kFileCount = 1000;
  for (int index = 0; index < kFileCount; ++index) {
    Client& client = index / 5 % 2 == 0 ? *reader : *other;
    ASSERT_TRUE(run_task(client.get_attributes({}, top)));
    ASSERT_FALSE(run_task(client.lookup({}, top, std::to_string(index))));
    ASSERT_TRUE(
        run_task(client.mutate({}, operation::Create{{top, std::to_string(index)}, S_IFREG})));
  }
  const double renewal_count = 7 * to_seconds(simulation.get_time() - start_time);
  EXPECT_LT(count_mutations() - mutation_count - renewal_count, kFileCount * 1.05);
}

TEST_F(SubtreeLeaseTest, TheSoleWriterThatDeletesATreeNeedsNoQueryForEachFile) {
  const auto creator = cluster.create_client(cluster.add_client_machine(), {});
  const auto create = [&](Location location, uint32_t type) {
    return run_task(creator->mutate({}, operation::Create{std::move(location), type | 0755}))
        ->attributes->inode;
  };
  const InodeId directory = create({top, "created"}, S_IFDIR);
  for (int index = 0; index < 200; ++index) create({directory, std::to_string(index)}, S_IFREG);
  const double query_count = count_queries();
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(run_task(reader->get_attributes({}, directory)));
    ASSERT_TRUE(run_task(reader->lookup({}, directory, std::to_string(index))));
    mutate_own(operation::Unlink{{directory, std::to_string(index)}});
  }
  EXPECT_LT(count_queries() - query_count, 20);
}

TEST_F(SubtreeLeaseTest, AnOpenFileStaysCurrentAfterItsSubtreeIsReleased) {
  const InodeId file = fill_tree(top, 10, 5);
  lease_tree(top);
  const auto handle = open_file(file);
  create_file({top, "new"});
  append_text(file, "text");
  EXPECT_EQ(cache->get_version(file).attributes.size, 4);
}

TEST_F(SubtreeLeaseTest, AnOwnMoveOutOfTheSubtreeEndsTheCoverageBeforeItRuns) {
  const InodeId file = fill_tree(top, 10, 5);
  lease_tree(top);
  const auto handle = open_file(file);
  TaskScope tasks;
  const auto move_directory = [&]() -> Task<> {
    EXPECT_TRUE(co_await reader->mutate({}, operation::Rename{{top, "9"}, {builds, "moved"}}));
  };
  ASSERT_TRUE(is_cached(file));
  tasks.spawn(move_directory());
  simulation.run_for(1us);
  EXPECT_FALSE(is_cached(file));
  run_task(tasks.join_all());
  append_text(file, "text");
  EXPECT_EQ(cache->get_version(file).attributes.size, 4);
}

TEST_F(SubtreeLeaseTest, ADeadHolderAmongManyDelaysOnlyTheChangesOfTheSubtree) {
  constexpr size_t kHolderCount = 600;  // More than one command recalls.
  const InodeId file = fill_tree(top, 2, 1);
  std::vector<SimulatedMachine*> machines;
  std::vector<std::unique_ptr<Client>> holders;
  while (holders.size() < kHolderCount) {
    machines.push_back(&cluster.add_client_machine());
    holders.push_back(cluster.create_client(*machines.back(), {}));
  }
  const auto walk_top = [this](Client& client) -> Task<Status> {
    QFS_CO_TRY(co_await walk_tree(client, top));
    co_return {};
  };
  for (int count = 0; count < 3; ++count) {
    std::vector<Task<Status>> walks;
    walks.reserve(holders.size());
    for (const auto& holder : holders) walks.push_back(walk_top(*holder));
    ASSERT_TRUE(run_task(run_concurrently(std::move(walks))));
    simulation.run_for(50ms);
  }
  for (const auto& holder : holders) ASSERT_TRUE(holder->find_cached_attributes({}, {file}, 0, 0));
  machines[kHolderCount / 2]->set_paused(true);

  const MonotonicTime start_time = simulation.get_time();
  bool is_patched = false;
  const auto patch_file = [&]() -> Task<> {
    is_patched = (co_await reader->mutate({}, operation::SetAttributes{{file}, 0600})).has_value();
  };
  TaskScope tasks;
  tasks.spawn(patch_file());
  for (int index = 0; !is_patched && simulation.get_time() < start_time + 1500ms; ++index) {
    EXPECT_LT(time_mutation(operation::Create{{builds, std::to_string(index)}, S_IFREG}), 50ms);
  }
  EXPECT_TRUE(is_patched);
}

// The parameter names the creator's node.
class OwnSubtreeTest : public SubtreeLeaseTest, public testing::WithParamInterface<std::string> {};

TEST_P(OwnSubtreeTest, OneLeaseAndTheOwnResultsAnswerForANewTree) {
  start_reader({.preferred_node = GetParam(), .is_writable = true});
  InodeId directory = mutate_own(operation::Create{{top, "new"}, S_IFDIR | 0755}).attributes->inode;
  simulation.run_for(20ms);
  for (int depth = 0; depth < 10; ++depth) {
    ASSERT_TRUE(
        reader->find_cached_entry({}, directory, "file").value().has_error(ErrorCode::not_found));
    const InodeId file =
        mutate_own(operation::Create{{directory, "temporary"}, S_IFREG}).attributes->inode;
    mutate_own(operation::SetAttributes{{file}, 0644});
    mutate_own(operation::Rename{{directory, "temporary"}, {directory, "file"}});
    mutate_own(operation::SetAttributes{{directory}, 0775});
    const MutationResult child =
        mutate_own(operation::Create{{directory, "child"}, S_IFDIR | 0755});
    EXPECT_EQ(child.lease_scope, LeaseScope::none);
    for (const InodeId inode : {directory, file, child.attributes->inode}) {
      EXPECT_EQ(reader->find_cached_attributes({}, {inode}, F_OK, 0),
                run_task(writer->get_attributes({}, inode)).value());
    }
    directory = child.attributes->inode;
  }
}

INSTANTIATE_TEST_SUITE_P(StrictAndLagging, OwnSubtreeTest, testing::Values("master-2", "slave-1"));

}  // namespace
}  // namespace quorumfs
