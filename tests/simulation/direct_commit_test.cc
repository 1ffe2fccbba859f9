// The direct commit path, between the acknowledgements that a client counts and the masters' apply.
#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

constexpr Duration kHop = 2ms;

class DirectCommit : public ClientFixture {
 protected:
  DirectCommit() {
    simulation.set_network_latency({kHop, kHop});
    std::erase(followers, &sequencer);
    start_reader({.preferred_node = followers[1]->get_descriptor().name});
    file = create_file({.path = "file"});
    QFS_ASSERT(run_task(reader->connect()));
    for (int count = 0; count < 40; ++count) measure_mutation();
    simulation.run_for(10 * kHop);
  }

  Duration measure_mutation() {
    const MonotonicTime start_time = simulation.get_time();
    EXPECT_TRUE(run_task(client->mutate({}, operation::SetAttributes{.location = {file}})));
    return simulation.get_time() - start_time;
  }

  // Sets `result` when the mutation returns.
  void start_mutation(Operation operation, std::string_view data = {}) {
    result.reset();
    tasks.spawn(store_result(client->mutate({}, std::move(operation), Buffer::copy_from(data))));
  }

  Task<> store_result(Task<Result<MutationResult>> mutation) { result = co_await mutation; }

  bool wait_for_result(Duration timeout) {
    return simulation.run_until([this] { return result.has_value(); }, timeout);
  }

  void hide_acknowledgements_from_sequencer() {
    for (const SimulatedNode* follower : followers) {
      simulation.block_link(follower->get_machine(), sequencer.get_machine());
    }
  }

  // Returns once the client has a result that no master knows to be committed.
  void commit_unnoticed(Operation operation, std::string_view data = {}) {
    hide_acknowledgements_from_sequencer();
    start_mutation(std::move(operation), data);
    ASSERT_TRUE(wait_for_result(4 * kHop));
    for (const SimulatedNode* master : cluster.get_masters()) {
      ASSERT_LT(master->get_status().applied_txid, result->value().txid);
    }
  }

  uint64_t read_file_size(Txid snapshot = 0) {
    return run_task(reader->get_attributes({}, file, 0, snapshot)).value().size;
  }

  SimulatedNode& sequencer = *cluster.find_sequencer();
  std::vector<SimulatedNode*> followers = cluster.get_masters();
  SimulatedMachine& client_machine = cluster.add_client_machine();
  const std::unique_ptr<client::Client> client = cluster.create_client(
      client_machine,
      {.preferred_node = followers[followers[0] == &sequencer ? 1 : 0]->get_descriptor().name,
       .uses_leases = false});
  InodeId file{};
  std::optional<Result<MutationResult>> result;
  TaskScope tasks;
};

TEST_F(DirectCommit, TakesThreeHops) { EXPECT_LT(measure_mutation(), 4 * kHop); }

TEST_F(DirectCommit, StrictReadSeesAChangeThatNoMasterHasApplied) {
  commit_unnoticed(operation::Write{.location = {file}}, "text");
  EXPECT_EQ(read_file_size(), 4);
}

TEST_F(DirectCommit, SnapshotIsReadableBeforeAnyMasterHasAppliedIt) {
  append_text(file, "text");
  commit_unnoticed(operation::CreateSnapshot{"snapshot"});
  EXPECT_EQ(read_file_size(result->value().txid), 4);
}

TEST_F(DirectCommit, ChangeSurvivesTheDisksOfTheSequencerAndAFollower) {
  commit_unnoticed(operation::Write{.location = {file}}, "text");
  for (SimulatedNode* master : cluster.get_masters()) master->get_machine().crash_process();
  sequencer.get_machine().get_disk().restore_image({});
  followers[0]->get_machine().get_disk().restore_image({});
  simulation.unblock_all_links();
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(read_file_size(), 4);
}

TEST_F(DirectCommit, WaitsUntilAMajorityHoldsTheEntryDurably) {
  const double tentative_count = sum_metric("tentative_results_total");
  for (size_t index = 0; index < 3; ++index) {
    followers[index]->get_machine().get_disk().set_stalled(true);
  }
  start_mutation(operation::Write{.location = {file}}, "text");
  EXPECT_FALSE(wait_for_result(200ms));
  EXPECT_GT(sum_metric("tentative_results_total"), tentative_count);
  followers[0]->get_machine().get_disk().set_stalled(false);
  ASSERT_TRUE(wait_for_result(1s));
  EXPECT_EQ(read_file_size(), 4);
}

TEST_F(DirectCommit, IgnoresTheResultOfAnEntryThatATakeoverReplaces) {
  for (const SimulatedNode* follower : followers) {
    simulation.block_link(sequencer.get_machine(), follower->get_machine());
    simulation.block_link(client_machine, follower->get_machine());
  }
  hide_acknowledgements_from_sequencer();
  const operation::Create create{{.path = "directory"}, S_IFDIR | 0755};
  start_mutation(create);
  EXPECT_FALSE(wait_for_result(4 * kHop));
  const InodeId winner = run_task(reader->mutate({}, create)).value().attributes->inode;

  simulation.unblock_all_links();
  ASSERT_TRUE(wait_for_result(5s));
  EXPECT_TRUE(result->has_error(ErrorCode::already_exists));
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(run_task(client->lookup({}, kRootInode, "directory")).value().inode, winner);
}

TEST_F(DirectCommit, ReplyCompletesACallWithoutAcknowledgements) {
  for (const SimulatedNode* follower : followers) {
    simulation.block_link(follower->get_machine(), client_machine);
  }
  const Duration latency = measure_mutation();
  EXPECT_GE(latency, 4 * kHop);
  EXPECT_LT(latency, 5 * kHop);
}

TEST_F(DirectCommit, WriterWaitsForTheRecallOfAnotherClientsLease) {
  const std::unique_ptr<client::FileHandle> handle = open_file(file);
  for (int count = 0; count < 3; ++count)
    ASSERT_TRUE(run_task(client->mutate(
        {}, operation::Create{{.path = fmt::format("other-{}", count)}, S_IFREG | 0644})));
  const double tentative_count = sum_metric("tentative_results_total");
  reader_machine.set_paused(true);
  start_mutation(operation::Write{.location = {file}}, "text");
  EXPECT_FALSE(wait_for_result(200ms));
  EXPECT_GT(sum_metric("tentative_results_total"), tentative_count);
  reader_machine.set_paused(false);
  ASSERT_TRUE(wait_for_result(1s));
  EXPECT_EQ(read_text(*handle), "text");
}

TEST_F(DirectCommit, ClientsLeaveABusySequencerAndReturn) {
  sequencer.get_machine().set_utilization(0.9);
  for (int count = 0; count < 2; ++count) measure_mutation();
  const double mutation_count = get_metric(sequencer, "mutations_total");
  for (int count = 0; count < 100; ++count) measure_mutation();
  EXPECT_LE(get_metric(sequencer, "mutations_total"), mutation_count + 5);  // Other heartbeats.

  sequencer.get_machine().set_utilization(0.2);
  for (int count = 0; count < 100; ++count) measure_mutation();
  EXPECT_GE(get_metric(sequencer, "mutations_total"), mutation_count + 90);
}

// Together they make over 9,000 mutations per second, and the sequencer's loop counts as idle.
TEST_F(DirectCommit, ClientsLeaveTheSequencerAtAHighCommandRate) {
  const auto run_mutations = [this](client::Client& writer) -> Task<> {
    while (true)
      EXPECT_TRUE(co_await writer.mutate({}, operation::SetAttributes{.location = {file}}));
  };
  std::vector<std::unique_ptr<client::Client>> writers;
  TaskScope load;
  for (size_t index = 0; index < 6; ++index) {
    writers.push_back(cluster.create_client(
        cluster.add_client_machine(),
        {.preferred_node = followers[index % followers.size()]->get_descriptor().name,
         .uses_leases = false}));
    for (int count = 0; count < 20; ++count) load.spawn(run_mutations(*writers.back()));
  }
  simulation.run_for(1s);
  const double tentative_count = sum_metric("tentative_results_total");
  simulation.run_for(300ms);
  EXPECT_EQ(sum_metric("tentative_results_total"), tentative_count);

  load.cancel_all();
  for (int count = 0; count < 100; ++count) measure_mutation();
  EXPECT_GE(sum_metric("tentative_results_total"), tentative_count + 40);
}

}  // namespace
}  // namespace quorumfs
