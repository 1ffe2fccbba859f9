#include "simulation/full_disk_run.h"

#include <sys/stat.h>

#include <algorithm>

#include "simulation/simulated_cluster.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kConcurrentCallCount = 32;
constexpr size_t kRoundCount = 3;
// The log, and the free pages that a tree keeps for its checkpoints.
constexpr uint64_t kMaxEmptyDiskSize = 12 * kMiB;

class FullDiskRun {
 public:
  explicit FullDiskRun(uint64_t seed)
      : simulation_(seed), cluster_(simulation_, {.master_count = 3, .cache_count = 0}) {
    const uint64_t disk_size = (16 + random_.draw_index(16)) * kMiB;
    for (const SimulatedNode* node : cluster_.get_nodes()) {
      node->get_machine().get_disk().set_capacity(disk_size);
    }
  }

  RunResult run_to_completion() {
    const Status status = run_phases();
    if (!status) violations_.expect(false, "{}", status.error());
    return {violations_.get_violations(), step_count_, simulation_.get_trace_hash()};
  }

 private:
  using Step = std::function<Task<Status>()>;

  Status run_phases() {
    QFS_TRY(cluster_.wait_for_convergence());
    for (size_t round = 0; round < kRoundCount; ++round) {
      QFS_TRY(fill_volume());
      QFS_TRY(create_snapshot());
      QFS_TRY(change_all_files());
      QFS_TRY(create_snapshot());
      QFS_TRY(restart_random_node());
      QFS_TRY(delete_files(random_.draw_index(paths_.size() / 2 + 1)));
      if (random_.draw_bool(0.5)) QFS_TRY(delete_snapshots());
    }
    QFS_TRY(delete_files(paths_.size()));
    QFS_TRY(delete_snapshots());
    simulation_.run_for(60s);
    QFS_TRY(cluster_.wait_for_convergence());
    for (const SimulatedNode* node : cluster_.get_nodes()) {
      const uint64_t size = node->get_machine().get_disk().get_allocated_size();
      violations_.expect(size <= kMaxEmptyDiskSize, "the disk of {} is not empty: size={}",
                         node->get_descriptor().name, size);
    }
    return simulation_.run_task(create_file(kMaxChunkSize));
  }

  // Repeats `step` concurrently until `count` have started or one has failed.
  Status run_steps(size_t count, const Step& step) {
    Status status;
    const auto repeat_step = [&]() -> Task<> {
      while (status && count > 0) {
        --count;
        ++step_count_;
        if (Status result = co_await step(); !result) status = std::move(result);
      }
    };
    TaskScope tasks;
    for (size_t index = 0; index < kConcurrentCallCount; ++index) tasks.spawn(repeat_step());
    simulation_.run_task(tasks.join_all());
    return status;
  }

  Task<Status> run_mutation(std::string_view action, Operation operation, Buffer data = {}) {
    const auto result = co_await client_->mutate({}, std::move(operation), std::move(data));
    if (result) co_return {};
    co_return make_error(result.error().code, "cannot {} on a full disk: {}", action,
                         result.error());
  }

  static Status allow_no_space(const Status& status) {
    return status.has_error(ErrorCode::no_space) ? Status() : status;
  }

  Task<Status> create_file(size_t size) {
    const std::string path = fmt::format("{:x>200}", ++last_number_);
    QFS_CO_TRY(co_await run_mutation("create", operation::Create{{.path = path}, S_IFREG | 0644},
                                     generate_content(last_number_, size)));
    paths_.push_back(path);
    co_return {};
  }

  // The share of large files decides whether the tree or the chunks fill the disks.
  Status fill_volume() {
    const double large_probability = random_.draw_bool(0.5) ? 0.003 : 0.05;
    return allow_no_space(run_steps(SIZE_MAX, [&] {
      const bool is_large = random_.draw_bool(large_probability);
      return create_file(random_.draw_index(is_large ? 200 * kKiB : 1500));
    }));
  }

  Status change_all_files() {
    std::ranges::shuffle(paths_, random_);
    size_t index = 0;
    return run_steps(paths_.size(), [&] {
      return run_mutation("chmod", operation::SetAttributes{{.path = paths_[index++]}, 0600});
    });
  }

  Status delete_files(size_t count) {
    std::ranges::shuffle(paths_, random_);
    return run_steps(count, [&] {
      const operation::Unlink unlink{{.path = paths_.back()}};
      paths_.pop_back();
      return run_mutation("unlink", unlink);
    });
  }

  Status create_snapshot() {
    const std::string name = std::to_string(++last_number_);
    const Status status =
        simulation_.run_task(run_mutation("take a snapshot", operation::CreateSnapshot{name}));
    if (status) snapshot_names_.push_back(name);
    return allow_no_space(status);
  }

  Status delete_snapshots() {
    for (const std::string& name : std::exchange(snapshot_names_, {})) {
      QFS_TRY(
          simulation_.run_task(run_mutation("delete a snapshot", operation::DeleteSnapshot{name})));
    }
    return {};
  }

  Status restart_random_node() {
    const auto& nodes = cluster_.get_nodes();
    nodes[random_.draw_index(nodes.size())]->get_machine().lose_power();
    return cluster_.wait_for_convergence();
  }

  Simulation simulation_;
  Random& random_ = simulation_.get_random();
  SimulatedCluster cluster_;
  const std::unique_ptr<client::Client> client_ =
      cluster_.create_client(cluster_.add_client_machine(), {});
  ViolationLog violations_;
  std::vector<std::string> paths_;
  std::vector<std::string> snapshot_names_;
  uint64_t last_number_ = 0;
  uint64_t step_count_ = 0;
};

}  // namespace

RunResult run_full_disk_simulation(uint64_t seed) { return FullDiskRun(seed).run_to_completion(); }

}  // namespace quorumfs
