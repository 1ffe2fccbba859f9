#include <gtest/gtest.h>
#include <sys/stat.h>

#include <set>

#include "scripted_cluster.h"

namespace quorumfs::node {
namespace {

class CacheTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    create_files("build", 1000, 500);
    start_all_members();
    simulation.run_for(3s);
    ASSERT_TRUE(wait_for_convergence());
  }

  const query::ListDirectory listing{{.path = "build"}, 0, 2000, true};
  Member& master = add_member(NodeRole::master, "master");
  Member& slave = add_member(NodeRole::slave, "slave");
  Member& cache = add_member(NodeRole::cache, "cache");
  Member& child = add_member(NodeRole::cache, "child", {"cache"});
};

TEST_F(CacheTest, FillsThroughParentAndThenAnswersWithoutUpstream) {
  ASSERT_TRUE(run_query(child, listing));
  EXPECT_GT(cache.get_metric("cache_ranges"), 1);
  for (Member* member : {&master, &slave, &cache}) cut_power(*member);
  simulation.run_for(1s);
  EXPECT_EQ(child.node->get_status().state, NodeState::no_quorum);
  EXPECT_TRUE(run_query(child, listing));
}

TEST_F(CacheTest, CoalescesIdenticalMisses) {
  const auto read_file = [&]() -> Task<Status> {
    QFS_CO_TRY(
        co_await send_checked_query(cache, {.query = query::ReadFile{{.path = "build/500"}}}));
    co_return {};
  };
  std::vector<Task<Status>> reads;
  std::generate_n(std::back_inserter(reads), 100, std::ref(read_file));
  ASSERT_TRUE(simulation.run_task(run_concurrently(std::move(reads))));
  EXPECT_EQ(cache.get_metric("cache_fetched_ranges_total"), slave.get_metric("served_fills_total"));
}

TEST_F(CacheTest, FullCacheForwardsMostScatteredMisses) {
  cut_power(cache);
  cache.options.page_cache_size = 64 * kKiB;
  start_member(cache);
  ASSERT_TRUE(wait_for_convergence());
  constexpr size_t kQueryCount = 4000;
  for (size_t index = 0; index < kQueryCount; ++index) {
    const query::GetAttributes lookup{
        {.path = fmt::format("build/{}", simulation.get_random()() % 1000)}};
    ASSERT_TRUE(
        simulation.run_task(send_checked_query(cache, {.query = lookup, .is_lagging = true})));
  }
  EXPECT_LT(cache.get_metric("cache_fetched_ranges_total"), kQueryCount / 3);
  EXPECT_GT(cache.get_metric("cache_forwarded_misses_total"), kQueryCount / 2);
}

TEST_F(CacheTest, FillsRangeThatChangesInEveryTransaction) {
  simulation.set_network_latency({1ms, 3ms});
  const Location location{.path = "build/500"};
  std::optional<Result<QueryResponse>> response;
  const auto read_attributes = [&]() -> Task<> {
    response = co_await send_checked_query(child, {.query = query::GetAttributes{location}});
  };
  TaskScope tasks;
  tasks.spawn(read_attributes());
  while (!response.has_value()) {
    ASSERT_TRUE(run_mutation(operation::SetAttributes{.location = location, .mode = 0600}));
    simulation.run_for(500us);
  }
  EXPECT_TRUE(*response);
}

TEST_F(CacheTest, RestartedCacheFetchesOnlyChangedRanges) {
  ASSERT_TRUE(run_query(cache, listing));
  const double range_count = cache.get_metric("cache_ranges");
  simulation.run_for(2s);
  cut_power(cache);
  ASSERT_TRUE(run_mutation(operation::Unlink{{.path = "build/500"}}));
  start_member(cache);
  ASSERT_TRUE(wait_for_convergence());
  simulation.run_for(1s);
  EXPECT_GT(cache.get_metric("cache_revalidated_ranges_total"), 0.8 * range_count);
  EXPECT_TRUE(run_query(cache, listing));
  EXPECT_LT(cache.get_metric("cache_fetched_ranges_total"), 0.2 * range_count);
}

TEST_F(CacheTest, RestartedNodesRefuseQueriesUntilTheyReachQuorum) {
  ASSERT_TRUE(run_query(cache, listing));
  simulation.run_for(2s);
  for (Member& member : members) cut_power(member);
  for (Member* member : {&slave, &cache}) {
    start_member(*member);
    simulation.run_for(1s);
    EXPECT_TRUE(run_query(*member, listing).has_error(ErrorCode::unavailable));
  }
}

TEST_F(CacheTest, MissSurvivesFrozenUpstream) {
  slave.machine.set_paused(true);
  const MonotonicTime start_time = simulation.get_time();
  EXPECT_TRUE(run_query(child, query::GetAttributes{{.path = "build/500"}}));
  EXPECT_LT(simulation.get_time() - start_time, 250ms);
}

TEST_F(CacheTest, ListingOfSeveralPagesShowsOneTransaction) {
  query::ListDirectory page{{.path = "build"}, 0, 600};
  const Result<QueryResponse> first_page =
      simulation.run_task(send_checked_query(child, {.query = page, .retains_view = true}));
  ASSERT_TRUE(first_page);
  ASSERT_TRUE(run_mutation(operation::Rename{{.path = "build"}, {.path = "moved"}}));
  page.after_offset = std::get<DirectoryPage>(*first_page->answer).entries.back().offset;
  EXPECT_TRUE(run_query(child, page, first_page->txid).value().answer);

  simulation.run_for(30s);
  EXPECT_TRUE(run_query(child, page, first_page->txid).has_error(ErrorCode::txid_not_covered));
}

TEST_F(CacheTest, AttachesSlicesAndSquashesRootInSnapshots) {
  const std::string data(5000, 'x');
  ASSERT_TRUE(run_mutation(operation::Create{{.path = "private"}, S_IFREG | 0600}, data));
  const Txid snapshot = run_mutation(operation::CreateSnapshot{"daily"}).value().txid;
  const query::ReadFile read{{.path = "private"}, 0, kMiB, 64 * kKiB};
  const QueryAnswer answer = run_query(cache, read, snapshot).value().answer.value();
  EXPECT_TRUE(std::get<FileContents>(answer).extents.at(0).slice.has_value());

  SimulatedMachine& artist = simulation.add_machine({"artist", CredentialRole::read_only});
  RpcChannel channel(artist, artist.get_network(), cache.options.self, TrafficClass::control);
  const auto response =
      simulation.run_task(channel.call(QueryRequest{.query = read, .view_txid = snapshot}, 1s));
  EXPECT_TRUE(response.value().answer.has_error(ErrorCode::access_denied));
}

TEST_F(CacheTest, SnapshotKeepsItsRecordsWhileTheLiveOnesChange) {
  const auto count_entries = [&](Txid view_txid) {
    const QueryAnswer answer = run_query(child, listing, view_txid).value().answer.value();
    return std::get<DirectoryPage>(answer).entries.size();
  };
  const size_t entry_count = count_entries(0);
  std::vector<Txid> snapshots;
  for (int index = 0; index < 20; ++index) {
    snapshots.push_back(
        run_mutation(operation::CreateSnapshot{std::to_string(index)}).value().txid);
    ASSERT_TRUE(run_mutation(operation::Unlink{{.path = fmt::format("build/{}", index)}}));
    for (int older = index; older >= 0; --older) {
      ASSERT_EQ(count_entries(snapshots[older]), entry_count - older);
    }
  }
  ASSERT_TRUE(run_mutation(operation::DeleteSnapshot{"19"}));
  simulation.run_for(1min);
  EXPECT_TRUE(run_query(child, listing, snapshots.back()).has_error(ErrorCode::txid_not_covered));
}

TEST_F(CacheTest, ScrubFindsNoDifferenceWhileRecordsChange) {
  ASSERT_TRUE(run_query(child, listing));
  ScrubProgress progress;
  for (int index = 0; !progress.is_finished; ++index) {
    ASSERT_TRUE(run_mutation(operation::Unlink{{.path = fmt::format("build/{}", index)}}));
    progress =
        simulation.run_task(child.channel->call(ScrubRequest{progress.scrub_id}, 1s)).value();
  }
  EXPECT_GT(progress.record_count, 1000);
  EXPECT_EQ(progress.repaired_count, 0);
  EXPECT_TRUE(progress.problems.empty());
}

// A paused cache that lacks 1,000 transactions, which fit into one feed batch.
class CacheBacklogTest : public CacheTest {
 protected:
  void SetUp() override {
    master.options.feed_size = slave.options.feed_size = 64 * kMiB;
    CacheTest::SetUp();
    ASSERT_TRUE(run_query(cache, cached_query));
    cache.machine.set_paused(true);
    create_files("backlog", 1000, 100);
    ASSERT_TRUE(simulation.run_until([&] { return is_up_to_date(slave); }));
  }

  bool is_up_to_date(const Member& member) const {
    return member.node->get_status().applied_txid == entries.size();
  }

  const query::GetAttributes cached_query{{.path = "build/500"}};
};

// On a busy node, each further iteration would add the time of all waiting queries to the lag.
TEST_F(CacheBacklogTest, AppliesEachBatchInOneLoopIteration) {
  cache.machine.set_paused(false);
  std::set<Txid> txids;
  ASSERT_TRUE(simulation.run_until([&] {
    txids.insert(cache.node->get_status().applied_txid);
    return is_up_to_date(cache);
  }));
  // At the start, after the poll that was in flight, and after the rest of the backlog.
  EXPECT_LE(txids.size(), 3);
  EXPECT_GT(cache.get_metric("feed_transactions"), 0) << "the cache skipped the backlog";
}

TEST_F(CacheBacklogTest, LimitsQueriesPerLoopIterationAfterLargeBatch) {
  cache.machine.set_paused(false);
  ASSERT_TRUE(simulation.run_until([&] { return is_up_to_date(cache); }));
  cache.machine.set_paused(true);
  int pending_count = 200;
  const auto send_query = [&]() -> Task<> {
    EXPECT_TRUE(co_await send_checked_query(cache, {.query = cached_query}));
    --pending_count;
  };
  TaskScope tasks;
  for (int index = 0; index < pending_count; ++index) tasks.spawn(send_query());
  simulation.run_for(1ms);

  double query_count = cache.get_metric("queries_total");
  cache.machine.set_paused(false);
  ASSERT_TRUE(simulation.run_until([&] {
    const double previous_count = std::exchange(query_count, cache.get_metric("queries_total"));
    EXPECT_LE(query_count - previous_count, 32);
    return pending_count == 0;
  }));
}

}  // namespace
}  // namespace quorumfs::node
