// Strict clients that read through slaves and caches.
#include "client/view/view.h"
#include "protocol/barrier_messages.h"
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

class BarrierFixture : public ClientFixture {
 protected:
  using ClientFixture::ClientFixture;

  void SetUp() override { file = create_file({.path = "file"}); }

  Task<Result<uint64_t>> query_size(client::Client& client) {
    co_return QFS_CO_TRY(co_await client.query({}, query::GetAttributes{{file}})).size;
  }

  double sum_over_masters(std::string_view name) const {
    double sum = 0;
    for (const SimulatedNode* master : cluster.get_masters()) sum += get_metric(*master, name);
    return sum;
  }

  // The node stays reachable for clients.
  void cut_off_from_nodes(const SimulatedNode& victim) {
    for (const SimulatedNode* node : cluster.get_nodes()) {
      if (node != &victim) simulation.block_link(node->get_machine(), victim.get_machine());
    }
  }

  // Returns the latency of a read whose data is not attached to the answer of its query.
  Duration measure_new_file_read(client::Client& client) {
    const std::string data = make_random_bytes(simulation.get_random(), kMaxAttachedFileSize + 1);
    const InodeId inode = create_file({.path = std::to_string(++new_file_count)}, data);
    const MonotonicTime start_time = simulation.get_time();
    const auto bytes = run_task(client.read_file({}, {inode}, 0, data.size()));
    EXPECT_TRUE(bytes && flatten_chain(*bytes).view() == data);
    return simulation.get_time() - start_time;
  }

  InodeId file{};
  int new_file_count = 0;
};

// The parameter is the reader's node.
class ReadBarrierTest : public BarrierFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    BarrierFixture::SetUp();
    start_reader({.preferred_node = GetParam(), .is_strict = true});
    ASSERT_TRUE(run_task(reader->connect()));
    simulation.run_for(100ms);
  }

  void expect_each_append(uint64_t count) {
    for (uint64_t size = 1; size <= count; ++size) {
      append_text(file, "x");
      ASSERT_EQ(run_task(query_size(*reader)).value(), size);
    }
  }
};

TEST_P(ReadBarrierTest, AQueryShowsEachEarlierChangeWithoutAQueryAtTheMasters) {
  EXPECT_FALSE(reader->is_lagging());
  EXPECT_TRUE(reader->is_writable());
  expect_each_append(200);
  EXPECT_EQ(sum_over_masters("queries_total"), 0);
  EXPECT_EQ(get_metric(get_node(GetParam()), "read_barriers_total"), 200);
  EXPECT_EQ(sum_over_masters("read_barriers_total"), 200);
}

TEST_P(ReadBarrierTest, ConcurrentQueriesShareTheirRounds) {
  std::vector<Task<Status>> queries;
  const auto run_query = [&]() -> Task<Status> {
    QFS_CO_TRY(co_await query_size(*reader));
    co_return {};
  };
  while (queries.size() < 300) queries.push_back(run_query());
  ASSERT_TRUE(run_task(run_concurrently(std::move(queries))));
  EXPECT_LE(sum_over_masters("read_barriers_total"), 3);
}

// The masters' answer to the first round is in flight while the change commits.
TEST_P(ReadBarrierTest, AQueryDoesNotUseARoundThatBeganBeforeIt) {
  const SimulatedNode& node = get_node(GetParam());
  const StrictQueryRequest request{{.query = query::GetAttributes{{file}}}};
  ASSERT_TRUE(run_task(cluster.call_node(node, request)));
  const auto call_node = [&]() -> Task<> {
    EXPECT_TRUE(co_await cluster.call_node(node, request));
  };
  cut_off_from_nodes(node);
  TaskScope calls;
  calls.spawn(call_node());
  simulation.run_for(2ms);
  calls.spawn(call_node());
  simulation.run_for(2ms);
  simulation.unblock_all_links();
  run_task(calls.join_all());
  EXPECT_EQ(get_metric(node, "read_barriers_total"), 3);
}

TEST_P(ReadBarrierTest, ANodeThatIsCutOffFromTheMastersGivesNoOldAnswer) {
  ASSERT_EQ(run_task(query_size(*reader)).value(), 0);
  cut_off_from_nodes(get_node(GetParam()));
  expect_each_append(100);
}

TEST_P(ReadBarrierTest, ANodeThatIsCutOffDelaysOnlyTheFirstTransfer) {
  measure_new_file_read(*reader);
  cut_off_from_nodes(get_node(GetParam()));
  EXPECT_LT(measure_new_file_read(*reader), 300ms);
  for (int count = 0; count < 20; ++count) {
    simulation.run_for(2s);
    EXPECT_LT(measure_new_file_read(*reader), 100ms);
  }
}

TEST_P(ReadBarrierTest, TransfersReturnToANodeThatGetsBarriersAgain) {
  cut_off_from_nodes(get_node(GetParam()));
  measure_new_file_read(*reader);
  simulation.run_for(2s);
  measure_new_file_read(*reader);
  simulation.unblock_all_links();
  ASSERT_TRUE(cluster.wait_for_convergence());
  simulation.run_for(2s);
  const auto count_requests = [&] {
    return get_metric(get_node(GetParam()), "messages_read_chunk_total");
  };
  const double request_count = count_requests();
  measure_new_file_read(*reader);
  EXPECT_GT(count_requests(), request_count);
}

TEST_P(ReadBarrierTest, AStrictQueryFailsWithoutAQuorum) {
  ASSERT_TRUE(run_task(query_size(*reader)));
  for (SimulatedNode* master : std::span(cluster.get_nodes()).first(3)) {
    master->get_machine().lose_power();
  }
  EXPECT_TRUE(run_task(query_size(*reader)).has_error(ErrorCode::timeout));
}

TEST_P(ReadBarrierTest, AHedgeHidesEachStoppedMaster) {
  for (SimulatedNode* master : cluster.get_masters()) {
    ASSERT_TRUE(cluster.wait_for_convergence());
    simulation.run_for(2s);
    master->get_machine().set_paused(true);
    const MonotonicTime start_time = simulation.get_time();
    const StrictQueryRequest request{{.query = query::GetAttributes{{file}}}};
    EXPECT_TRUE(run_task(cluster.call_node(get_node(GetParam()), request)));
    EXPECT_LT(simulation.get_time() - start_time, 20ms);
    master->get_machine().set_paused(false);
  }
}

TEST_P(ReadBarrierTest, ANodeLeavesAMasterThatIsAlwaysSlow) {
  ASSERT_TRUE(run_task(query_size(*reader)));
  const auto count_requests = [&](const SimulatedNode* master) {
    return get_metric(*master, "read_barriers_total");
  };
  const SimulatedNode* master = std::ranges::max(cluster.get_masters(), {}, count_requests);
  SimulatedMachine& machine = get_node(GetParam()).get_machine();
  // The delay rises so slowly that no hedge is due.
  Duration delay = 1ms;
  for (int count = 0; count < 300; ++count) {
    simulation.block_link(master->get_machine(), machine);
    simulation.schedule_event(delay, [&] { simulation.unblock_all_links(); });
    ASSERT_TRUE(run_task(query_size(*reader)));
    simulation.run_for(100ms);  // Lost hedges are then too rare to demote the master.
    delay = std::min(delay + 100us, Duration(15ms));
  }
  EXPECT_LT(count_requests(master), 150);
}

TEST_P(ReadBarrierTest, TheStrictQueriesOfALaggingClientStayOnItsNode) {
  start_reader({.preferred_node = GetParam(), .is_writable = true});
  for (uint64_t size = 1; size <= 50; ++size) {
    append_text(file, "x");
    const auto attributes = client::take_answer<Attributes>(run_task(reader->get_view().send_query(
        {.query = query::GetAttributes{{file}}}, client::Destination::strict_reader)));
    ASSERT_EQ(attributes.value().size, size);
  }
  EXPECT_EQ(sum_over_masters("queries_total"), 0);
}

TEST_P(ReadBarrierTest, TheLookupsOfOneCallShareABarrier) {
  std::vector<InodeId> path{kRootInode};
  while (path.size() < 10) path.push_back(create_file({path.back(), "d"}, {}, S_IFDIR | 0755));
  client::CallBarrier barrier;
  for (size_t index = 1; index < path.size(); ++index) {
    ASSERT_EQ(run_task(reader->lookup({}, path[index - 1], "d", 0, &barrier)).value().inode,
              path[index]);
  }
  EXPECT_EQ(sum_metric("messages_strict_query_total"), 1);
}

TEST_P(ReadBarrierTest, OnlyTheLookupsThatALeaseCoversOmitTheBarrier) {
  const InodeId directory = create_file({.path = "directory"}, {}, S_IFDIR | 0755);
  mutate(operation::Link{{file}, {directory, "link"}});
  const auto look_up = [&](const std::string& name) {
    return run_task(reader->lookup({}, directory, name));
  };
  for (int number = 0; number < 300; ++number) create_file({directory, std::to_string(number)});
  for (int number = 0; number < 10; ++number) ASSERT_TRUE(look_up(std::to_string(number)));
  simulation.run_for(100ms);
  const double barrier_count = sum_metric("messages_strict_query_total");
  for (int number = 299; number > 0; number -= 13) ASSERT_TRUE(look_up(std::to_string(number)));
  EXPECT_EQ(sum_metric("messages_strict_query_total"), barrier_count);

  cut_off_from_nodes(get_node(GetParam()));
  append_text(file, "x");
  EXPECT_EQ(look_up("link").value().size, 1);
}

INSTANTIATE_TEST_SUITE_P(, ReadBarrierTest, testing::Values("slave-1", "cache-1"),
                         [](const auto& info) { return info.param.substr(0, 5); });

// Two slaves and ten caches in three racks.
class ReadFleetTest : public BarrierFixture {
 protected:
  ReadFleetTest() : BarrierFixture({.slave_count = 2, .cache_count = 10}) {}

  void add_clients(size_t count, client::ClientOptions options = {}) {
    options.is_strict = true;
    for (; count > 0; --count) {
      clients.push_back(cluster.create_client(reader_machine, options));
      ASSERT_TRUE(run_task(clients.back()->connect()));
      ASSERT_TRUE(run_task(query_size(*clients.back())));
    }
  }

  Task<Status> run_queries(client::Client& client, int count) {
    for (; count > 0; --count) {
      co_await reader_machine.sleep_for(simulation.get_random().draw_duration(0ms, 100ms));
      const MonotonicTime start_time = simulation.get_time();
      QFS_CO_TRY(co_await query_size(client));
      max_latency = std::max(max_latency, simulation.get_time() - start_time);
    }
    co_return {};
  }

  // Returns the queries that each node has received meanwhile, by its name.
  std::map<std::string, double> query_on_all_clients(int count) {
    std::map<std::string, double> query_counts;
    const auto add_counts = [&](int sign) {
      for (const SimulatedNode* node : cluster.get_nodes()) {
        query_counts[node->get_descriptor().name] += sign * get_metric(*node, "queries_total");
      }
    };
    add_counts(-1);
    std::vector<Task<Status>> calls;
    calls.reserve(clients.size());
    for (const auto& client : clients) calls.push_back(run_queries(*client, count));
    EXPECT_TRUE(run_task(run_concurrently(std::move(calls))));
    add_counts(+1);
    return query_counts;
  }

  std::vector<SimulatedNode*> list_read_nodes() const {
    std::vector<SimulatedNode*> nodes = cluster.get_nodes();
    std::erase_if(nodes, std::mem_fn(&SimulatedNode::is_master));
    return nodes;
  }

  std::vector<std::unique_ptr<client::Client>> clients;
  Duration max_latency{};
};

TEST_F(ReadFleetTest, ClientsSpreadEvenlyOverTheReadNodes) {
  add_clients(240);
  const auto query_counts = query_on_all_clients(1);
  for (const SimulatedNode* node : list_read_nodes()) {
    EXPECT_NEAR(query_counts.at(node->get_descriptor().name), 20, 4);
  }
  EXPECT_EQ(sum_over_masters("queries_total"), 0);
}

TEST_F(ReadFleetTest, ClientsPreferTheNodesOfTheirRack) {
  add_clients(24, {.rack = "rack-2"});
  const auto query_counts = query_on_all_clients(1);
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const NodeDescriptor& descriptor = node->get_descriptor();
    EXPECT_EQ(query_counts.at(descriptor.name) > 0,
              descriptor.rack == "rack-2" && !node->is_master());
  }
}

TEST_F(ReadFleetTest, AClientThatNamesAMasterAsksNoReadNode) {
  add_clients(1, {.preferred_node = "master-2"});
  for (SimulatedNode* master : std::span(cluster.get_nodes()).first(2)) {
    master->get_machine().set_paused(true);
  }
  query_on_all_clients(20);
  EXPECT_EQ(sum_metric("queries_total"), sum_over_masters("queries_total"));
}

TEST_F(ReadFleetTest, TheClientsOfALostRackMoveEvenlyToOtherReadNodes) {
  add_clients(240);
  std::vector<SimulatedMachine*> lost_machines;
  for (const SimulatedNode* node : cluster.get_nodes()) {
    if (node->get_descriptor().rack == "rack-1") lost_machines.push_back(&node->get_machine());
  }
  const auto write_repeatedly = [&]() -> Task<> {
    while (true) {
      EXPECT_TRUE(co_await writer->mutate({}, operation::SetAttributes{{file}, 0644}));
      co_await writer_machine.sleep_for(2ms);
    }
  };
  TaskScope writes;
  writes.spawn(write_repeatedly());
  simulation.schedule_event(200ms, [&] { simulation.isolate_machines(lost_machines); });
  query_on_all_clients(20);
  const auto query_counts = query_on_all_clients(10);
  EXPECT_LT(max_latency, 300ms);
  EXPECT_EQ(sum_over_masters("queries_total"), 0);
  for (const SimulatedNode* node : list_read_nodes()) {
    if (node->get_descriptor().rack == "rack-1") continue;
    const double even_share = 240.0 * 10 / 7;
    EXPECT_NEAR(query_counts.at(node->get_descriptor().name), even_share, even_share / 2);
  }
}

TEST_F(ReadFleetTest, AFailedReadNodeCostsItsClientsOnlyAHedge) {
  add_clients(60);
  const std::function<void(SimulatedNode&)> faults[] = {
      [](SimulatedNode& node) { node.get_machine().set_paused(true); },
      [](SimulatedNode& node) { node.get_machine().crash_process(); },
      [&](SimulatedNode& node) { cut_off_from_nodes(node); }};
  for (const auto& inject_fault : faults) {
    query_on_all_clients(40);
    inject_fault(get_node("cache-5"));
    append_text(file, "x");
    query_on_all_clients(40);
    EXPECT_LT(max_latency, 20ms);
    simulation.unblock_all_links();
    get_node("cache-5").get_machine().set_paused(false);
    ASSERT_TRUE(cluster.wait_for_convergence());
  }
  EXPECT_EQ(sum_over_masters("queries_total"), 0);
}

TEST_F(ReadFleetTest, TheMastersAnswerOnceAllReadNodesHaveFailed) {
  add_clients(4);
  for (const SimulatedNode* node : list_read_nodes()) cut_off_from_nodes(*node);
  query_on_all_clients(30);
  EXPECT_LT(max_latency, 1500ms);
  EXPECT_GT(sum_over_masters("queries_total"), 0);
}

TEST_F(ReadFleetTest, TheMastersServeChunksOnceAllReadNodesAreCutOff) {
  add_clients(1);
  for (const SimulatedNode* node : list_read_nodes()) cut_off_from_nodes(*node);
  // The first query waits for min_query_outage, as in the previous test.
  ASSERT_TRUE(run_task(query_size(*clients[0])));
  EXPECT_LT(measure_new_file_read(*clients[0]), 300ms);
  for (int count = 0; count < 20; ++count) {
    simulation.run_for(2s);
    EXPECT_LT(measure_new_file_read(*clients[0]), 300ms);
  }
}

}  // namespace
}  // namespace quorumfs
