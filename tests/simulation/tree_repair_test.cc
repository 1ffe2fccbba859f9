// A node whose tree is forked or damaged stops answering and repairs itself.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "btree/diff_receiver.h"
#include "btree/tree_reader.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr std::string_view kCorrectData = "correct";
constexpr std::string_view kForkedData = "changed";
constexpr Duration kNetworkJitter = 200us;  // The simulation's default latency is 50 to 250 us.

Result<btree::DiffRecord> find_data_record(btree::TreeReader& reader) {
  Result<btree::DiffRecord> result = ErrorCode::not_found;
  reader.scan_records("", "", [&](const btree::RecordView& record) {
    if (record.value.find(kCorrectData) == std::string_view::npos) return true;
    result = btree::DiffRecord{std::string(record.key), std::string(record.value), record.txid};
    return false;
  });
  return result;
}

// Changes one record on the disk of a stopped node. All checksums stay valid.
Task<Status> fork_tree(SimulatedMachine& machine) {
  const auto tree = QFS_CO_TRY(co_await btree::Tree::open(machine, machine.get_disk(), {}));
  btree::TreeReader reader(*tree);
  btree::DiffRecord record =
      QFS_CO_TRY(co_await btree::run_read(reader, [&] { return find_data_record(reader); }));
  record.value.replace(record.value.find(kCorrectData), kCorrectData.size(), kForkedData);

  const Txid txid = tree->get_txid();
  const btree::DiffBatch batch{
      .target_txid = txid,
      .covered_range = {record.key, record.key + '\0'},
      .ranges = {{{record.key, record.key + '\0'}, record.txid, 0, {record}, true}}};
  btree::DiffReceiver receiver(*tree);
  QFS_CO_TRY(co_await receiver.apply_batch(batch));
  const Digest digest = QFS_CO_TRY(co_await receiver.compute_range_digest({}));
  QFS_CO_TRY(receiver.finish_stage(txid, digest));
  receiver.commit();
  co_return co_await tree->write_checkpoint();
}

class TreeRepair : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    const auto client = cluster.create_client(cluster.get_admin_machine(), {});
    const auto create_file = [&](std::string path, std::string_view data) {
      const operation::Create create{{.path = std::move(path)}, S_IFREG | 0644};
      return simulation.run_task(client->mutate({}, create, Buffer::copy_from(data)));
    };
    for (int index = 0; index < 1000; ++index) {
      ASSERT_TRUE(create_file(std::to_string(index), index == 500 ? kCorrectData : "other"));
    }
    simulation.run_task(client->close_session());
    simulation.run_for(3s);
    node.get_machine().crash_process();
  }

  void TearDown() override {
    ASSERT_TRUE(cluster.wait_for_convergence());
    for (const SimulatedNode* other : cluster.get_nodes()) {
      EXPECT_EQ(simulation.run_task(read_file(*other)), kCorrectData);
      EXPECT_THAT(simulation.run_task(cluster.scrub_node(*other)).value().problems,
                  testing::IsEmpty());
    }
  }

  // Returns the contents, the error that the node answered with, or "refused".
  Task<std::string> read_file(const SimulatedNode& server, std::string path = "500") {
    const auto response = co_await cluster.call_node(
        server, QueryRequest{.query = query::ReadFile{{.path = std::move(path)}, 0, kMiB}});
    if (!response) co_return "refused";
    if (!response->answer) co_return fmt::format("{}", response->answer.error());
    co_return std::string(
        std::get<FileContents>(*response->answer).extents.at(0).inline_data.view());
  }

  // Keeps reads in progress at all times. Returns their results, except those that were the latest
  // at some time during their read, since concurrent replies may pass each other.
  std::vector<std::string> record_reads(Duration duration) {
    std::vector<std::string> results;
    const auto record_read = [&]() -> Task<> {
      const size_t first_index = results.empty() ? 0 : results.size() - 1;
      std::string result = co_await read_file(node);
      if (result == kForkedData) last_fork_time = simulation.get_time();
      if (result != kForkedData && last_fork_time && !refusal_time) {
        refusal_time = simulation.get_time();
      }
      if (std::count(results.begin() + first_index, results.end(), result) == 0) {
        results.push_back(std::move(result));
      }
    };
    TaskScope reads;
    for (; duration > 0s; duration -= 500us) {
      reads.spawn(record_read());
      simulation.run_for(500us);
    }
    return results;
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation};
  SimulatedNode& node = *cluster.get_nodes().at(GetParam());
  std::optional<MonotonicTime> last_fork_time;  // Of the last reply that showed the fork.
  std::optional<MonotonicTime> refusal_time;    // Of the first other reply after such a reply.
};

TEST_P(TreeRepair, ForkedNodeStopsServingAndIsRepairedOnce) {
  ASSERT_TRUE(simulation.run_task(fork_tree(node.get_machine())));
  node.start_process();
  std::vector<std::string> results = record_reads(4s);
  if (results.front() == "refused") results.erase(results.begin());
  if (node.is_master()) {
    EXPECT_THAT(results, testing::ElementsAre(kForkedData, "refused", kCorrectData));
    // Reads that were in progress at the detection must not show the fork either.
    EXPECT_LE(last_fork_time, refusal_time.value_or(MonotonicTime()) + kNetworkJitter);
  } else {
    EXPECT_THAT(results, testing::ElementsAre(kCorrectData));
  }
}

TEST_P(TreeRepair, ReadThatWaitsForTheDiskDuringTheDetectionIsRefused) {
  ASSERT_TRUE(simulation.run_task(fork_tree(node.get_machine())));
  node.start_process();
  if (!node.is_master()) return;  // A slave never serves the fork.
  const auto wait_for_result = [&](std::string_view expected) {
    const MonotonicTime deadline = simulation.get_time() + 4s;
    while (simulation.get_time() < deadline) {
      if (simulation.run_task(read_file(node)) == expected) return true;
      simulation.run_for(500us);
    }
    return false;
  };
  ASSERT_TRUE(wait_for_result(kForkedData));
  node.get_machine().get_disk().set_stalled(true);
  std::string result;
  const auto read_uncached_file = [&]() -> Task<> { result = co_await read_file(node, "100"); };
  TaskScope reads;
  reads.spawn(read_uncached_file());
  EXPECT_TRUE(wait_for_result("refused"));
  EXPECT_EQ(result, "");
  node.get_machine().get_disk().set_stalled(false);
  simulation.run_task(reads.join_all());
  EXPECT_EQ(result, "refused");
}

// The first read finds the damage. Those that follow it have passed the read barrier and wait for
// the slow disk while the leaf is restored.
TEST_P(TreeRepair, ReadsInProgressNeverSeeTheEmptiedTree) {
  SimulatedDisk& disk = node.get_machine().get_disk();
  const SparseBytes& file = disk.get_contents("tree/pages");
  const Buffer pages = file.read(0, file.get_size());
  for (size_t offset = 0;
       (offset = pages.view().find(kCorrectData, offset + 1)) != std::string_view::npos;) {
    disk.flip_bit("tree/pages", offset);
  }
  disk.set_latency({1ms, 50ms});
  node.start_process();
  const std::vector<std::string> results = record_reads(4s);
  EXPECT_THAT(results, testing::Each(testing::AnyOf("refused", kCorrectData)));
  EXPECT_EQ(results.back(), kCorrectData);
}

INSTANTIATE_TEST_SUITE_P(MastersAndSlave, TreeRepair, testing::Range<size_t>(0, 6));

}  // namespace
}  // namespace quorumfs
