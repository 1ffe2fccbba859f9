// A session extends its lease term by checks, and commits only its heartbeats.
#include "protocol/barrier_messages.h"
#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

// The parameter is the reader's node.
class LeaseCheckTest : public ClientFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    file = create_file({.path = "file"});
    run_task(writer->close_session());
    start_reader({.preferred_node = GetParam(), .is_strict = true});
    handle = open_file(file, R_OK | W_OK);  // A window would cover a read-only handle.
  }

  // Returns how long it took.
  Duration expect_safe_append() {
    const MonotonicTime start_time = simulation.get_time();
    append_text(file, "x");
    ++size;
    EXPECT_TRUE(!cache->may_answer() || cache->get_version(file).attributes.size == size);
    return simulation.get_time() - start_time;
  }

  InodeId file{};
  uint64_t size = 0;
  std::unique_ptr<client::FileHandle> handle;
};

TEST_P(LeaseCheckTest, AnIdleHolderKeepsItsLeaseWithOnlyItsHeartbeats) {
  const double mutation_count = sum_metric("mutations_total");
  EXPECT_FALSE(simulation.run_until([&] { return !cache->may_answer(); }, 60s));
  EXPECT_LE(sum_metric("mutations_total") - mutation_count, 0.4 * 60);
  EXPECT_GT(get_metric(get_node(GetParam()), "lease_checks_total"), 100);
}

TEST_P(LeaseCheckTest, AWriterWaitsForTheTermOfTheLastCheck) {
  for (Duration delay = 3s; delay < 6s; delay += 170ms) {
    simulation.run_for(delay);
    ASSERT_TRUE(cache->may_answer());
    simulation.isolate_machines({&reader_machine});
    EXPECT_LT(expect_safe_append(), 1400ms);  // The term, and the writer's back-off.
    simulation.unblock_all_links();
  }
}

TEST_P(LeaseCheckTest, AHolderThatHasLongBeenSilentDelaysNoWriter) {
  simulation.isolate_machines({&reader_machine});
  simulation.run_for(5s);
  EXPECT_LT(expect_safe_append(), 200ms);
}

// The masters receive no confirmation, while a read node still answers the checks.
TEST_P(LeaseCheckTest, NoCheckExtendsARecalledLease) {
  simulation.run_for(3100ms);
  for (const SimulatedNode* master : cluster.get_masters()) {
    simulation.block_link(master->get_machine(), reader_machine);
    simulation.block_link(reader_machine, master->get_machine());
  }
  expect_safe_append();
  const CheckLeasesRequest request{reader->get_contents_lease(file).session};
  EXPECT_FALSE(cache->may_answer());
  EXPECT_EQ(run_task(cluster.call_node(get_node(GetParam()), request)).value().lease_epoch, 2);
}

TEST_P(LeaseCheckTest, HeartbeatsKeepTheLeaseWhileTheReadNodesAreStopped) {
  for (const SimulatedNode* node : cluster.get_nodes()) {
    if (!node->is_master()) node->get_machine().set_paused(true);
  }
  EXPECT_FALSE(simulation.run_until([&] { return !cache->may_answer(); }, 10s));
}

INSTANTIATE_TEST_SUITE_P(, LeaseCheckTest, testing::Values("master-2", "slave-1", "cache-1"),
                         [](const auto& info) { return info.param.substr(0, 5); });

}  // namespace
}  // namespace quorumfs
