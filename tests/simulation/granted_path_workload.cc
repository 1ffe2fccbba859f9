// Each strict or writable mount's client is the daemon of a PathMountModel with WindowGrants. Its
// processes keep resolving the paths of one tree, until a fault hits a reply and some client
// changes that tree. What the kernel answers by itself must include each change that had been
// acknowledged when the call began.
#include <sys/stat.h>

#include "simulation/path_mount_model.h"
#include "simulation/workload.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

using Path = DentryModel::Path;
using ReplyFault = PathMountModel::ReplyFault;

constexpr size_t kTreeCount = 8;  // Each stays unchanged for longer than a claim lasts.
constexpr size_t kProcessCount = 4;
constexpr Duration kWarmUpTime = 400ms;
constexpr Duration kMaxFaultWait = 100ms;
constexpr Duration kMaxFaultDuration = 500ms;
constexpr Duration kRoundLength = kWarmUpTime + kMaxFaultWait + kMaxFaultDuration + 100ms;
constexpr Duration kMaxFinalCallTime = 30s;
constexpr char kFileName[] = "file";

// Two parents, and a directory whose name is the number of its renames. It changes its parent with
// every other rename.
struct Tree {
  struct Counts {
    size_t move_count = 0;
    std::map<InodeId, uint32_t> gids;  // They only rise.
  };

  size_t get_parent_index(size_t move_count) const { return move_count / 2 % parents.size(); }
  Location get_location(size_t move_count) const {
    return {parents[get_parent_index(move_count)], std::to_string(move_count)};
  }
  Path get_path(size_t move_count) const {
    return {name, fmt::format("parent-{}", get_parent_index(move_count)),
            std::to_string(move_count)};
  }

  std::string name;
  std::array<InodeId, 2> parents{};
  InodeId moving_directory{};
  InodeId file{};  // In the first parent.
  Counts acknowledged;
  bool is_changing = false;  // For ever, after a change with an unknown outcome.
};

struct Host {
  Host(Runtime& kernel_runtime, Actor& daemon)
      : actor(daemon),
        mount(kernel_runtime, daemon.runtime, daemon.client, PathMountModel::UsesWindows()) {}

  Actor& actor;
  size_t process_count = 0;
  PathMountModel mount;
};

class GrantedPathWorkload : public Workload {
 public:
  explicit GrantedPathWorkload(bool pauses_daemons) : pauses_daemons_(pauses_daemons) {}

  void prepare_client(Actor& actor) override {
    if (kernel_ == nullptr) kernel_ = &actor.runtime.get_simulation().add_machine();
    if (actor.is_mount && actor.client.is_writable() &&
        actor.client.get_view().get_stable_view() != nullptr) {
      hosts_.emplace_back(*kernel_, actor);
    }
  }

  Task<Status> create_files(Actor& actor) override {
    for (Tree& tree : trees_) {
      tree.name = fmt::format("granted-{}", &tree - trees_.data());
      const InodeId top = QFS_CO_TRY(co_await create_directory(actor, {.path = tree.name}));
      for (size_t index = 0; index < tree.parents.size(); ++index) {
        const Location location{top, fmt::format("parent-{}", index)};
        tree.parents[index] = QFS_CO_TRY(co_await create_directory(actor, location));
      }
      tree.moving_directory = QFS_CO_TRY(co_await create_directory(actor, tree.get_location(0)));
      const operation::Create create{{tree.parents[0], kFileName}, S_IFREG | 0644};
      tree.file = QFS_CO_TRY(co_await actor.client.mutate({}, create)).attributes->inode;
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    if (hosts_.empty() || !actor.client.is_writable() || kernel_->get_time() < round_end_time_)
      co_return {};
    Host& host = hosts_[get_random().draw_index(hosts_.size())];
    Tree& tree = trees_[round_count_++ % kTreeCount];
    if (host.process_count > 0 || tree.is_changing) co_return {};
    round_end_time_ = kernel_->get_time() + kRoundLength;
    for (; host.process_count < kProcessCount; ++host.process_count) {
      host.mount.spawn_process(read_paths(host, tree, round_end_time_));
    }
    co_await actor.runtime.sleep_for(kWarmUpTime);

    const InodeId parent = tree.get_location(tree.acknowledged.move_count).base;
    const std::array inodes{parent, parent, parent, tree.moving_directory, tree.file};
    const InodeId inode = inodes[get_random().draw_index(inodes.size())];
    if (get_random().draw_bool(0.8)) co_await inject_fault(actor, host, inode);
    if (std::exchange(tree.is_changing, true)) co_return {};
    if (inode == tree.file || get_random().draw_bool(0.3))
      co_return co_await change_group(actor, tree, inode);
    if (get_random().draw_bool(0.7)) co_return co_await move_directory(actor, tree);
    ++host.process_count;
    host.mount.spawn_process(move_through_mount(host, tree));
    co_return {};
  }

  Task<Status> verify_final_state(Actor& actor) override {
    const MonotonicTime deadline = actor.runtime.get_time() + kMaxFinalCallTime;
    for (size_t index = 0; index < hosts_.size(); ++index) {
      Host& host = hosts_[index];
      if (host.actor.runtime.is_paused() && !pauses_daemons_) continue;  // It has crashed.
      while (host.process_count > 0 && actor.runtime.get_time() < deadline) {
        co_await actor.runtime.sleep_for(10ms);
      }
      actor.violations.expect(host.process_count == 0, "a path call never returned: client={}",
                              host.actor.index);
      actor.violations.expect(host.mount.get_kernel().get_torn_update_count() == 0,
                              "P3: a stat can mix two versions: client={}", host.actor.index);
    }
    actor.violations.expect(!pauses_daemons_ || fault_count_ > 0, "no reply had a timeout");
    co_return {};
  }

 private:
  Random& get_random() { return kernel_->get_random(); }

  // Returns once the fault has begun, unless no reply gets a timeout.
  Task<> inject_fault(Actor& actor, Host& host, InodeId inode) {
    constexpr ReplyFault kFaults[] = {ReplyFault::starved_caller, ReplyFault::killed_daemon,
                                      ReplyFault::paused_daemon,
                                      ReplyFault::paused_daemon_and_supervisor};
    const bool may_pause = pauses_daemons_ && &host.actor != &actor;
    const ReplyFault fault = kFaults[get_random().draw_index(may_pause ? 4 : 2)];
    const Future<Status> start =
        host.mount.plan_fault(fault, inode, /*is_lookup=*/get_random().draw_bool(0.5),
                              get_random().draw_duration(0ms, kMaxFaultDuration));
    fault_count_ += co_await actor.runtime.wait_for(start.get_notifier(), kMaxFaultWait);
    host.mount.cancel_fault();
  }

  static Status record_move(Tree& tree, const Result<MutationResult>& result) {
    tree.is_changing = has_unknown_outcome(result);
    QFS_TRY(result);
    ++tree.acknowledged.move_count;
    return {};
  }

  static Task<Status> move_directory(Actor& actor, Tree& tree) {
    const size_t count = tree.acknowledged.move_count;
    const operation::Rename rename{tree.get_location(count), tree.get_location(count + 1)};
    co_return record_move(tree, co_await actor.client.mutate({}, rename));
  }

  // A lagging mount's lookups may miss the last rename, which fails the call.
  Task<> move_through_mount(Host& host, Tree& tree) {
    DentryModel& kernel = host.mount.get_kernel();
    const auto thread = kernel.start_thread(/*is_anonymous=*/false);
    prepare_call(host, tree, *thread);
    const size_t count = tree.acknowledged.move_count;
    std::ignore = record_move(
        tree, co_await kernel.rename_file(*thread, tree.get_path(count), tree.get_path(count + 1)));
    kernel.finish_thread(*thread);
    --host.process_count;
  }

  Task<Status> change_group(Actor& actor, Tree& tree, InodeId inode) {
    const uint32_t gid = ++last_gid_;
    const auto result =
        co_await actor.client.mutate({}, operation::SetAttributes{.location = {inode}, .gid = gid});
    tree.is_changing = has_unknown_outcome(result);
    QFS_CO_TRY(result);
    tree.acknowledged.gids[inode] = gid;
    co_return {};
  }

  Task<> read_paths(Host& host, const Tree& tree, MonotonicTime end_time) {
    DentryModel& kernel = host.mount.get_kernel();
    const auto thread = kernel.start_thread(/*is_anonymous=*/false);
    const size_t first_count = tree.acknowledged.move_count;
    while (kernel_->get_time() < end_time) {
      co_await kernel_->sleep_for(get_random().draw_duration(0ms, 8ms));
      prepare_call(host, tree, *thread);
      Path path = tree.get_path(first_count + get_random().draw_bool(0.4));
      if (get_random().draw_bool(0.2)) path.pop_back();
      if (get_random().draw_bool(0.2)) path = {tree.name, "parent-0", kFileName};
      // As from a working directory or a descriptor, whose own entry needs no revalidation.
      const size_t start_depth = get_random().draw_index(path.size() + 1);
      std::ignore = co_await kernel.stat_path(*thread, std::move(path), start_depth);
    }
    kernel.finish_thread(*thread);
    --host.process_count;
  }

  static void prepare_call(Host& host, const Tree& tree, DentryModel::Thread& thread) {
    ViolationLog& violations = host.actor.violations;
    const size_t index = host.actor.index;
    thread.on_entry = [&, index, min_count = tree.acknowledged.move_count](
                          InodeId parent, const std::string& name, InodeId child) {
      if (!thread.has_used_cache || name == kFileName ||
          std::ranges::count(tree.parents, parent) == 0)
        return;
      const size_t number = std::stoul(name);
      const size_t max_count = tree.acknowledged.move_count + tree.is_changing;
      violations.expect(
          child != InodeId{} ? number >= min_count : number != min_count || number != max_count,
          "P2: the kernel used an outdated entry: client={} name={} inode={} min_count={}", index,
          name, child, min_count);
    };
    thread.on_attributes = [&, index, gids = tree.acknowledged.gids](const Attributes& file, bool) {
      const auto gid = gids.find(file.inode);
      violations.expect(!thread.has_used_cache || gid == gids.end() || file.gid >= gid->second,
                        "P3: the kernel used outdated attributes: client={} inode={} gid={}", index,
                        file.inode, file.gid);
    };
  }

  const bool pauses_daemons_;
  SimulatedMachine* kernel_ = nullptr;  // It is never paused.
  std::array<Tree, kTreeCount> trees_;
  size_t round_count_ = 0;
  size_t fault_count_ = 0;
  MonotonicTime round_end_time_;
  uint32_t last_gid_ = 0;
  std::deque<Host> hosts_;
};

}  // namespace

std::unique_ptr<Workload> create_granted_path_workload(bool pauses_daemons) {
  return std::make_unique<GrantedPathWorkload>(pauses_daemons);
}

}  // namespace quorumfs
