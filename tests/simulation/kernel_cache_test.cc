// The workloads of the kernel's caches, each by itself. Without faults, a call that fails has met a
// deadlock.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulation/simulated_cluster.h"
#include "simulation/workload.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

Task<> run_steps(Workload& workload, Actor& actor, int step_count, Duration max_pause) {
  for (int count = 0; count < step_count; ++count) {
    const Status status = co_await workload.run_step(actor);
    actor.violations.expect(status.has_value(), "a call failed: client={}: {}", actor.index,
                            status ? Error() : status.error());
    co_await actor.runtime.sleep_for(actor.runtime.get_random().draw_duration(0ms, max_pause));
  }
}

void check_workload(uint64_t seed, absl::FunctionRef<std::unique_ptr<Workload>()> create_workload,
                    int step_count, Duration max_pause, bool is_writable = true) {
  Simulation simulation(seed);
  SimulatedCluster cluster(simulation, {.master_count = 3});
  ASSERT_TRUE(cluster.wait_for_convergence());
  ViolationLog violations;
  std::vector<std::unique_ptr<client::Client>> clients;
  std::deque<Actor> actors;
  const std::unique_ptr<Workload> workload = create_workload();
  for (const SimulatedNode* node : cluster.get_nodes()) {
    SimulatedMachine& machine = cluster.add_client_machine();
    clients.push_back(cluster.create_client(
        machine, {.preferred_node = node->get_descriptor().name, .is_writable = is_writable}));
    workload->prepare_client(
        actors.emplace_back(actors.size(), *clients.back(), machine, violations, true));
  }
  ASSERT_TRUE(simulation.run_task(workload->create_files(actors.front())));
  ASSERT_TRUE(cluster.wait_for_convergence());

  TaskScope tasks;
  for (Actor& actor : actors) tasks.spawn(run_steps(*workload, actor, step_count, max_pause));
  simulation.run_task(tasks.join_all());
  EXPECT_TRUE(simulation.run_task(workload->verify_final_state(actors.front())));
  EXPECT_THAT(violations.get_violations(), testing::IsEmpty());
}

// Only a read-only lagging mount has grants, and only a writable one changes names.
void check_path_workload(uint64_t seed, bool has_faults) {
  const auto create_workload = [&] { return create_path_workload(has_faults); };
  for (const bool is_writable : {false, true}) {
    SCOPED_TRACE(testing::Message() << "is_writable=" << is_writable);
    check_workload(seed, create_workload, 200, 400ms, is_writable);
  }
}

class KernelCacheTest : public testing::TestWithParam<uint64_t> {};

TEST_P(KernelCacheTest, ContendedCallsAreExactAndSucceed) {
  check_workload(GetParam(), create_open_file_workload, 100, 0ms);
}

TEST_P(KernelCacheTest, CachedPathsFollowTheViewAndNoCallFails) {
  check_path_workload(GetParam(), /*has_faults=*/false);
}

TEST_P(KernelCacheTest, CachedPathsFollowTheViewWhileDaemonsRestart) {
  check_path_workload(GetParam(), /*has_faults=*/true);
}

TEST_P(KernelCacheTest, GrantedPathsAreCurrentAfterEachFault) {
  check_workload(
      GetParam(), [] { return create_granted_path_workload(/*pauses_daemons=*/true); }, 100, 1s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KernelCacheTest, testing::ValuesIn(list_seeds(1, 8)));

}  // namespace
}  // namespace quorumfs
