#include "simulation/staging_run.h"

#include <sys/stat.h>

#include "client/staging/staging_client.h"
#include "simulation/fault_injector.h"
#include "simulation/tree_model.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr Duration kFaultDuration = 12s;
constexpr Duration kTimeout = 3s;
constexpr size_t kBuilderCount = 2;
constexpr uint64_t kMaxChangeCount = 60;  // Of one tree.

const Caller kUser{.uid = 1000, .gid = 1000};

struct Builder {
  Builder(SimulatedCluster& cluster, CredentialRole role)
      : runtime(cluster.add_client_machine(role)),
        client(client::StagingClient::create(
                   runtime, runtime.get_network(),
                   cluster.add_nodes({.is_strict = true, .timeout = kTimeout}), has_unsaved_changes)
                   .value()) {}

  SimulatedMachine& runtime;
  std::atomic<bool> has_unsaved_changes = false;
  std::unique_ptr<client::StagingClient> client;
  bool has_crashed = false;
  TaskScope tasks;
};

struct Tree {
  std::string name;
  TreeModel model;
  std::vector<std::string> states{""};  // The last may be that of a change in progress.
  size_t acknowledged_index = 0;
  size_t durable_index = 0;
  InodeId changed_inode = model.get_root();  // By the last acknowledged change.
  // What the cluster has held since another client's change overtook acknowledged ones.
  std::optional<std::string> final_state;
};

InodeId find_changed_inode(const Operation& change) {
  return std::visit(
      [](const auto& each) -> InodeId {
        if constexpr (requires { each.destination.base; }) return each.destination.base;
        if constexpr (requires { each.location.base; }) return each.location.base;
        return {};
      },
      change);
}

class StagingRun {
 public:
  explicit StagingRun(uint64_t seed)
      : simulation_(seed), cluster_(simulation_, {.master_count = 3, .cache_count = 1}) {}

  RunResult run_to_completion() {
    if (const Status status = run_phases(); !status) {
      violations_.expect(false, "{}", status.error());
    }
    return {violations_.get_violations(), step_count_, simulation_.get_trace_hash()};
  }

 private:
  Status run_phases() {
    QFS_TRY(cluster_.wait_for_convergence());
    const operation::Create create{{.path = "builds"}, S_IFDIR | 0777};
    builds_ = QFS_TRY(simulation_.run_task(observer_->mutate({}, create))).attributes->inode;
    for (size_t index = 0; index < kBuilderCount; ++index) start_builder(index);

    FaultInjector injector(cluster_, capacity_,
                           {machines_, std::bind_front(&StagingRun::crash_builder, this)});
    injector.inject_faults(kFaultDuration);
    is_stopping_ = true;
    QFS_TRY(injector.remove_faults());
    for (Builder* builder : running_builders_) simulation_.run_task(builder->tasks.join_all());
    QFS_TRY(cluster_.wait_for_convergence());
    simulation_.run_for(kCapacityUpdateDelay);

    for (Builder* builder : running_builders_) {
      std::ignore = simulation_.run_task(builder->client->wait_for_changes());
      QFS_TRY(simulation_.run_task(recover_from_loss(*builder)));
      // A client may learn only now that its session expired.
      if (!simulation_.run_task(create_tree(*builder))) {
        QFS_TRY(simulation_.run_task(recover_from_loss(*builder)));
        QFS_TRY(simulation_.run_task(create_tree(*builder)));
      }
    }
    for (Tree& tree : trees_) QFS_TRY(simulation_.run_task(check_cluster_state(tree, 0)));
    const SimulatedNode& master = *cluster_.get_masters().front();
    for (const std::string& problem :
         QFS_TRY(simulation_.run_task(cluster_.scrub_node(master))).problems) {
      violations_.expect(false, "scrub: {}", problem);
    }
    return {};
  }

  // The second builder has a credential that forbids root.
  void start_builder(size_t index) {
    Builder& builder = builders_.emplace_back(
        cluster_, index == 0 ? CredentialRole::admin : CredentialRole::read_write);
    running_builders_[index] = &builder;
    machines_[index] = &builder.runtime;
    builder.tasks.spawn(run_builder(builder));
  }

  void crash_builder(size_t index) {
    Builder& builder = *running_builders_[index];
    builder.has_crashed = true;
    builder.tasks.cancel_all();
    builder.runtime.lose_power();
    builder.runtime.set_paused(true);
    start_builder(index);
  }

  Task<> run_builder(Builder& builder) {
    Random& random = builder.runtime.get_random();
    while (!is_stopping_) {
      const MonotonicTime start_time = simulation_.get_time();
      const bool removes = !published_trees_.empty() && random.draw_bool(0.4);
      const Status status = co_await (removes ? remove_tree(builder) : create_tree(builder));
      if (!status && builder.client->get_failure()) {
        const bool is_expected = status.has_error(ErrorCode::no_space)
                                     ? capacity_.may_have_been_full_since(start_time)
                                     : is_fault_error(status.error());
        violations_.expect(is_expected, "unexpected error: code={}: {}",
                           to_string(status.error().code), status.error());
      }
      std::ignore = co_await recover_from_loss(builder);
      co_await builder.runtime.sleep_for(random.draw_duration(0ms, 300ms));
    }
  }

  Task<Status> recover_from_loss(Builder& builder) {
    const Status failure = builder.client->get_failure();
    if (failure) co_return {};
    const std::string_view cause = failure.error().message;
    violations_.expect(cause.find("has expired") != std::string_view::npos ||
                           cause.find("session has ended") != std::string_view::npos ||
                           failure.has_error(ErrorCode::no_space),
                       "changes were lost without a fault that explains it: {}", cause);
    const operation::Create create{{builds_, "after-a-loss"}, S_IFREG | 0644};
    violations_.expect(!co_await builder.client->mutate(kUser, create), "a change follows a loss");
    violations_.expect(!co_await builder.client->wait_for_changes(), "a barrier follows a loss");
    co_return co_await builder.client->clear_failure();
  }

  Task<Status> create_tree(Builder& builder) {
    Random& random = builder.runtime.get_random();
    const std::string name = std::to_string(tree_count_++);
    const MutationResult root = QFS_CO_TRY(
        co_await builder.client->mutate(kUser, operation::Create{{builds_, name}, S_IFDIR | 0777}));
    Tree& tree = trees_.emplace_back(name + "-published", TreeModel(root.attributes->inode));
    for (uint64_t count = random.draw_index(kMaxChangeCount); count > 0; --count) {
      QFS_CO_TRY(co_await run_change(builder, tree, tree.model.draw_change(random)));
    }
    QFS_CO_TRY(co_await builder.client->mutate(
        kUser, operation::Rename{{builds_, name}, {builds_, tree.name}}));
    QFS_CO_TRY(co_await record_barrier(builder, tree));
    published_trees_.push_back(&tree);
    co_return {};
  }

  Task<Status> remove_tree(Builder& builder) {
    Tree& tree = *published_trees_.front();
    published_trees_.pop_front();
    while (!tree.model.is_empty()) {
      QFS_CO_TRY(co_await run_change(builder, tree, tree.model.remove_last_file()));
    }
    QFS_CO_TRY(co_await builder.client->wait_for_changes());
    co_return co_await record_barrier(builder, tree);
  }

  // After an error, the model no longer knows the tree.
  Task<Status> run_change(Builder& builder, Tree& tree, TreeModel::Change change) {
    tree.states.push_back(tree.model.describe_tree());
    const auto result = co_await builder.client->mutate(kUser, change.operation, change.data);
    if (!change.expected_error || !result.has_error(*change.expected_error)) {
      if (QFS_CO_TRY(result).was_created) tree.model.set_new_inode(result->attributes->inode);
      violations_.expect(!change.expected_error, "a change did not fail: index={}",
                         change.operation.index());
      violations_.expect(!tree.final_state, "a change succeeded in a tree that has lost some");
      tree.changed_inode = find_changed_inode(change.operation);
    }
    tree.acknowledged_index = tree.states.size() - 1;
    ++step_count_;
    co_return co_await run_random_event(builder, tree);
  }

  Task<Status> run_random_event(Builder& builder, Tree& tree) {
    Random& random = builder.runtime.get_random();
    switch (random.draw_index(60)) {
      case 0:
        QFS_CO_TRY(co_await builder.client->wait_for_changes());
        co_return co_await record_barrier(builder, tree);
      case 1:
        QFS_CO_TRY(co_await builder.client->mutate(
            kUser, operation::SetXattr{{builds_}, "user.marker", ""}));
        co_return co_await record_barrier(builder, tree);
      case 2:
        co_return co_await check_own_state(builder, tree);
      case 3:
        co_return co_await return_to_builder(builder, check_cluster_state(tree, 0));
      case 4:
        if (!is_stopping_ && random.draw_bool(0.3)) pause_builder(builder);
        co_return co_await run_foreign_change(builder, tree);
      default:
        if (random.draw_bool(0.3))
          co_await builder.runtime.sleep_for(random.draw_duration(0ms, 8ms));
        co_return {};
    }
  }

  void pause_builder(Builder& builder) {
    builder.runtime.set_paused(true);
    simulation_.schedule_event(simulation_.get_random().draw_duration(500ms, 2s), [&builder] {
      if (!builder.has_crashed) builder.runtime.set_paused(false);
    });
  }

  // A paused builder must not continue when the observer has finished.
  static Task<Status> return_to_builder(Builder& builder, Task<Status> observation) {
    const Status status = co_await observation;
    co_await builder.runtime.sleep_for(1us);
    co_return status;
  }

  Task<Status> record_barrier(Builder& builder, Tree& tree) {
    violations_.expect(!tree.final_state, "a barrier succeeded in a tree that has lost changes");
    tree.durable_index = tree.acknowledged_index;
    co_return co_await return_to_builder(builder, check_cluster_state(tree, 0));
  }

  // It must wait for the builder's last change, and so for all, unless those are lost.
  Task<Status> run_foreign_change(Builder& builder, Tree& tree) {
    std::optional<Attributes> changed_file;
    const auto change_and_check = [&]() -> Task<Status> {
      const auto result = co_await observer_->mutate(
          {}, operation::SetAttributes{.location = {tree.changed_inode},
                                       .access_time = operation::TimeUpdate{}});
      if (result.has_error(ErrorCode::stale_inode)) co_return {};  // Its Create is still staged.
      changed_file = QFS_CO_TRY(result).attributes;
      co_return co_await check_cluster_state(tree, tree.acknowledged_index);
    };
    QFS_CO_TRY(co_await return_to_builder(builder, change_and_check()));
    if (!changed_file) co_return {};
    const auto file = co_await builder.client->get_attributes({}, tree.changed_inode);
    violations_.expect(!file || *file == *changed_file, "P3: the builder misses another's change");
    if (!tree.final_state) co_return {};
    const Status status = co_await builder.client->wait_for_changes();
    violations_.expect(!status, "a loss was not reported");
    co_return status;
  }

  // Unless the cluster has reached `overtaken_index`, it must never get further changes.
  Task<Status> check_cluster_state(Tree& tree, size_t overtaken_index) {
    const size_t durable_index = tree.durable_index;
    const std::string name = std::to_string(snapshot_count_++);
    const Txid txid =
        QFS_CO_TRY(co_await observer_->mutate({}, operation::CreateSnapshot{name})).txid;
    const auto state = co_await TreeModel::describe_tree(*observer_, tree.model.get_root(), txid);
    QFS_CO_TRY(co_await observer_->mutate({}, operation::DeleteSnapshot{name}));
    QFS_CO_TRY(state);
    const auto has_state_from = [&](size_t index) {
      return std::ranges::count(std::span(tree.states).subspan(index), *state) > 0;
    };
    if (violations_.expect(has_state_from(0), "the cluster holds no prefix of {}:\n{}", tree.name,
                           *state)) {
      violations_.expect(has_state_from(durable_index), "{} lacks a change before a barrier",
                         tree.name);
    }
    violations_.expect(tree.final_state.value_or(*state) == *state,
                       "a change of {} was committed after a later one of another client",
                       tree.name);
    if (!has_state_from(overtaken_index)) tree.final_state = *state;
    co_return {};
  }

  // The builder must see its own changes, with the attributes that the cluster will have.
  Task<Status> check_own_state(Builder& builder, Tree& tree) {
    std::vector<Attributes> own_attributes;
    const InodeId root = tree.model.get_root();
    const auto state = co_await TreeModel::describe_tree(*builder.client, root, 0, &own_attributes);
    QFS_CO_TRY(co_await builder.client->wait_for_changes());
    violations_.expect(QFS_CO_TRY(state) == tree.states.back(),
                       "the builder sees another tree:\n{}", *state);
    const auto compare_attributes = [&]() -> Task<Status> {
      std::vector<Attributes> attributes;
      QFS_CO_TRY(co_await TreeModel::describe_tree(*observer_, root, 0, &attributes));
      violations_.expect(attributes == own_attributes, "the committed attributes of {} differ",
                         tree.name);
      co_return {};
    };
    co_return co_await return_to_builder(builder, compare_attributes());
  }

  Simulation simulation_;
  SimulatedCluster cluster_;
  CapacityModel capacity_{cluster_};
  ViolationLog violations_;
  const std::unique_ptr<client::Client> observer_ = cluster_.create_client(
      cluster_.add_client_machine(), {.is_strict = true, .timeout = kTimeout});
  InodeId builds_{};
  std::deque<Tree> trees_;
  std::deque<Tree*> published_trees_;
  uint64_t tree_count_ = 0;
  uint64_t snapshot_count_ = 0;
  uint64_t step_count_ = 0;
  bool is_stopping_ = false;
  std::array<Builder*, kBuilderCount> running_builders_{};
  std::vector<SimulatedMachine*> machines_{kBuilderCount};  // Of running_builders_.
  std::deque<Builder> builders_;
};

}  // namespace

RunResult run_staging_simulation(uint64_t seed) { return StagingRun(seed).run_to_completion(); }

}  // namespace quorumfs
