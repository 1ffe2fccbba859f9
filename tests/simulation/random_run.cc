#include "simulation/random_run.h"

#include "simulation/fault_injector.h"
#include "simulation/full_disk_run.h"
#include "simulation/matching_run.h"
#include "simulation/staging_run.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr Duration kFaultDuration = 12s;
constexpr int kProgressStepCount = 10;
constexpr uint64_t kFullDiskSeedInterval = 20;
constexpr uint64_t kMatchingSeedInterval = 40;
constexpr uint64_t kStagingSeedOffset = 3;  // From each seed of a full disk.

ClusterShape draw_shape(Random& random) {
  ClusterShape shape{.master_count = random.draw_bool(0.8) ? 5U : 3U};
  shape.node_options.page_cache_size = random.draw_bool(0.5) ? 256 * kKiB : 4 * kMiB;
  shape.node_options.checkpoint_interval = random.draw_duration(100ms, 3s);
  return shape;
}

class RandomRun {
 public:
  RandomRun(uint64_t seed, std::vector<std::unique_ptr<Workload>> workloads)
      : simulation_(seed),
        cluster_(simulation_, draw_shape(simulation_.get_random())),
        workloads_(std::move(workloads)) {
    if (simulation_.get_random().draw_bool(0.3)) simulation_.set_network_latency({200us, 4ms});
  }

  RunResult run_to_completion() {
    if (const Status status = run_phases(); !status) {
      violations_.expect(false, "{}", status.error());
    }
    return {violations_.get_violations(), step_count_, simulation_.get_trace_hash()};
  }

 private:
  Status run_phases() {
    QFS_TRY(cluster_.wait_for_convergence());
    for (const SimulatedNode* node : cluster_.get_nodes()) {
      running_actors_.push_back(&add_actor(*node));
    }
    for (const char* name : {"", "slave-1", "cache-2"}) {
      running_actors_.push_back(&add_actor({.preferred_node = name, .is_strict = true}));
    }
    for (Actor* actor : running_actors_) client_machines_.push_back(&actor->runtime);
    for (const auto& workload : workloads_) {
      QFS_TRY(simulation_.run_task(workload->create_files(actors_.front())));
    }
    QFS_TRY(cluster_.wait_for_convergence());

    for (Actor* actor : running_actors_) start_actor(*actor);
    FaultInjector injector(cluster_, capacity_,
                           {client_machines_, std::bind_front(&RandomRun::crash_client, this)});
    injector.inject_faults(kFaultDuration);
    is_stopping_ = true;
    for (const auto& workload : workloads_) workload->remove_faults();
    QFS_TRY(injector.remove_faults());
    join_actors();
    QFS_TRY(cluster_.wait_for_convergence());
    QFS_TRY(scrub_nodes());
    simulation_.run_for(kCapacityUpdateDelay);

    for (Actor* actor : running_actors_) tasks_[actor->index].spawn(check_progress(*actor));
    join_actors();
    QFS_TRY(cluster_.wait_for_convergence());
    for (const SimulatedNode* node : cluster_.get_nodes()) verify_through_node(*node);
    return {};
  }

  Actor& add_actor(const SimulatedNode& node) {
    return add_actor(
        {.preferred_node = node.get_descriptor().name, .is_writable = actors_.size() % 2 == 0});
  }

  Actor& add_actor(client::ClientOptions options) {
    SimulatedMachine& machine = cluster_.add_client_machine();
    client_options_.push_back(options);
    options.timeout = 3s;
    options.on_session_opened = [this, index = actors_.size()](SessionId session) {
      actors_[index].last_session = session;
    };
    clients_.push_back(cluster_.create_client(machine, std::move(options)));
    Actor& actor = actors_.emplace_back(actors_.size(), *clients_.back(), machine, violations_);
    for (const auto& workload : workloads_) workload->prepare_client(actor);
    return actor;
  }

  void start_actor(Actor& actor) { tasks_[actor.index].spawn(run_actor(actor)); }

  void join_actors() {
    for (const Actor* actor : running_actors_)
      simulation_.run_task(tasks_[actor->index].join_all());
  }

  // The step in progress stays suspended, so that the workloads regard its outcome as open.
  void crash_client(size_t index) {
    const Actor& crashed = *running_actors_[index];
    crashed.runtime.lose_power();
    crashed.runtime.set_paused(true);
    Actor& actor = add_actor(client_options_[crashed.index]);
    running_actors_[index] = &actor;
    client_machines_[index] = &actor.runtime;
    start_actor(actor);
  }

  Task<Status> run_step(Actor& actor) {
    Workload& workload = *workloads_[actor.runtime.get_random().draw_index(workloads_.size())];
    QFS_CO_TRY(co_await workload.run_step(actor));
    ++step_count_;
    co_return {};
  }

  Task<> run_actor(Actor& actor) {
    while (!is_stopping_) {
      const MonotonicTime start_time = simulation_.get_time();
      if (const Status status = co_await run_step(actor); !status) {
        const bool is_expected = status.has_error(ErrorCode::no_space)
                                     ? capacity_.may_have_been_full_since(start_time)
                                     : is_fault_error(status.error());
        violations_.expect(is_expected, "unexpected error: client={} code={}: {}", actor.index,
                           to_string(status.error().code), status.error());
      }
      co_await actor.runtime.sleep_for(actor.runtime.get_random().draw_duration(0ms, 50ms));
    }
  }

  // A client may learn only now that its session expired.
  Task<> check_progress(Actor& actor) {
    int expiry_count = 0;
    for (int count = 0; count < kProgressStepCount; ++count) {
      if (const Status status = co_await run_step(actor); !status) {
        violations_.expect(status.has_error(ErrorCode::session_expired) && ++expiry_count == 1,
                           "no progress after the faults: client={}: {}", actor.index,
                           status.error());
      }
    }
  }

  Status scrub_nodes() {
    for (const SimulatedNode* node : cluster_.get_nodes()) {
      const ScrubProgress progress = QFS_TRY(simulation_.run_task(cluster_.scrub_node(*node)));
      for (const std::string& problem : progress.problems) {
        violations_.expect(false, "scrub of {}: {}", node->get_descriptor().name, problem);
      }
      QFS_TRY(cluster_.wait_for_convergence());
    }
    return {};
  }

  void verify_through_node(const SimulatedNode& node) {
    Actor& actor = add_actor(node);
    for (const auto& workload : workloads_) {
      if (const Status status = simulation_.run_task(workload->verify_final_state(actor));
          !status) {
        violations_.expect(false, "final read through {} failed: {}", node.get_descriptor().name,
                           status.error());
      }
    }
  }

  Simulation simulation_;
  SimulatedCluster cluster_;
  CapacityModel capacity_{cluster_};
  ViolationLog violations_;
  std::vector<std::unique_ptr<client::Client>> clients_;
  std::deque<Actor> actors_;
  const std::vector<std::unique_ptr<Workload>> workloads_;
  std::vector<client::ClientOptions> client_options_;  // By actor index.
  std::vector<Actor*> running_actors_;
  std::vector<SimulatedMachine*> client_machines_;  // Of running_actors_.
  uint64_t step_count_ = 0;
  bool is_stopping_ = false;
  std::map<size_t, TaskScope> tasks_;  // By actor index.
};

}  // namespace

RunResult run_random_simulation(uint64_t seed) {
  if (seed % kFullDiskSeedInterval == 0) return run_full_disk_simulation(seed);
  if (seed % kMatchingSeedInterval == 2) return run_matching_simulation(seed);
  if (seed % kFullDiskSeedInterval == kStagingSeedOffset) return run_staging_simulation(seed);
  std::array workloads{
      create_append_workload(),       create_namespace_workload(), create_file_workload(),
      create_overwrite_workload(),    create_lease_workload(),     create_open_file_workload(),
      create_lock_workload(),         create_user_workload(),      create_view_workload(),
      create_walk_workload(),         create_removal_workload(),   create_path_workload(),
      create_renamed_file_workload(), create_window_workload(),    create_matching_workload(),
      create_granted_path_workload()};
  return RandomRun(seed,
                   {std::move_iterator(workloads.begin()), std::move_iterator(workloads.end())})
      .run_to_completion();
}

RunResult run_case_folding_simulation(uint64_t seed) {
  std::vector<std::unique_ptr<Workload>> workloads;
  workloads.push_back(create_case_folding_workload());
  return RandomRun(seed, std::move(workloads)).run_to_completion();
}

}  // namespace quorumfs
