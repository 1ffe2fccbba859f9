// Each lagging mount's client is the daemon of a PathMountModel. Its processes resolve, list and
// change the names around a file or directory, just while some client renames or changes that. No
// name is used twice. A call must rely on nothing that had ended in the view at its start.
#include <sys/stat.h>

#include <deque>

#include "simulation/path_mount_model.h"
#include "simulation/workload.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

using Path = DentryModel::Path;

constexpr size_t kDirectoryCount = 6;
constexpr size_t kItemCount = 8;
constexpr size_t kCallCount = 3;  // Of one process.
constexpr size_t kMaxProcessCount = 8;
constexpr Duration kMaxCallPause = 20ms;
// A changing directory gets few grants, so most steps change nothing.
constexpr double kChangeProbability = 0.12;
constexpr Duration kMaxFinalCallTime = 30s;
constexpr char kTopName[] = "paths";
constexpr char kInnerName[] = "inner";

// A file, or a directory with one file, that moves through the directories.
struct Item {
  InodeId inode{};
  bool is_directory = false;
  size_t move_count = 0;
  bool is_moving = false;  // For ever, after a rename with an unknown outcome.
};

// What is known of the life of one name. Zero means unknown.
struct NameHistory {
  Txid creation_txid = 0;
  Txid removal_txid = 0;
  bool may_be_removed = false;
};

// From `txid` on, an inode's change time is at least `time`.
struct ChangeTimes {
  WallTime find_minimum(Txid txid) const {
    const auto next = times.upper_bound(txid);
    return next == times.begin() ? WallTime::min() : std::prev(next)->second;
  }

  std::map<Txid, WallTime> times;
};

struct Host {
  Host(Runtime& kernel_runtime, Actor& daemon, size_t max_grant_count)
      : actor(daemon), mount(kernel_runtime, daemon.runtime, daemon.client, max_grant_count) {}

  Actor& actor;
  bool has_anonymous_threads = actor.runtime.get_random().draw_bool(0.15);
  size_t process_count = 0;
  PathMountModel mount;
};

class PathWorkload : public Workload {
 public:
  explicit PathWorkload(bool has_faults) : has_faults_(has_faults) {}

  void prepare_client(Actor& actor) override {
    if (kernel_ == nullptr) kernel_ = &actor.runtime.get_simulation().add_machine();
    if (!actor.is_mount || !actor.client.is_lagging()) return;
    const size_t max_grant_count = get_random().draw_bool(0.2) ? 12 : 1000;
    // A mount without grants sends the requests of a strict one. No writable mount has any.
    hosts_.try_emplace(
        actor.index, *kernel_, actor,
        get_random().draw_bool(0.1) || actor.client.is_writable() ? 0 : max_grant_count);
  }

  Task<Status> create_files(Actor& actor) override {
    const InodeId top = QFS_CO_TRY(co_await create_directory(actor, {.path = kTopName}));
    while (directories_.size() < kDirectoryCount) {
      const Location location{top, std::to_string(directories_.size())};
      directories_.push_back(QFS_CO_TRY(co_await create_directory(actor, location)));
    }
    for (size_t index = 0; index < kItemCount; ++index) {
      Item& item = items_.emplace_back(Item{.is_directory = index % 2 == 0});
      const operation::Create create{get_location(index, 0),
                                     item.is_directory ? S_IFDIR | 0755U : S_IFREG | 0644U};
      item.inode = QFS_CO_TRY(co_await actor.client.mutate({}, create)).attributes->inode;
      if (!item.is_directory) continue;
      QFS_CO_TRY(co_await actor.client.mutate(
          {}, operation::Create{{item.inode, kInnerName}, S_IFREG | 0644}));
    }
    co_return {};
  }

  // Waits for no process, since its daemon may never resume.
  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    const size_t index = random.draw_index(kItemCount);
    const bool changes = random.draw_bool(kChangeProbability);
    for (auto& [actor_index, host] : hosts_) {
      if (random.draw_bool(0.3)) host.mount.get_kernel().evict_entries(get_parent_path(index, 0));
      for (size_t count = changes ? 4 : 1; count > 0 && host.process_count < kMaxProcessCount;
           --count) {
        ++host.process_count;
        host.mount.spawn_process(run_process(host, index, changes && random.draw_bool(0.3)));
      }
    }
    co_await actor.runtime.sleep_for(random.draw_duration(0ms, kMaxCallPause));
    if (has_faults_ && hosts_.contains(actor.index) && random.draw_bool(0.03)) {
      hosts_.at(actor.index).mount.restart_daemon();
    }
    if (!changes || !actor.client.is_writable()) co_return {};
    if (random.draw_bool(0.5)) co_return co_await change_owner(actor, index);
    co_return co_await move_item(index, [&] {
      const size_t count = items_[index].move_count;
      return actor.client.mutate(
          {}, operation::Rename{get_location(index, count), get_location(index, count + 1)});
    });
  }

  Task<Status> verify_final_state(Actor& actor) override {
    const MonotonicTime deadline = actor.runtime.get_time() + kMaxFinalCallTime;
    for (auto& [index, host] : hosts_) {
      if (host.actor.runtime.is_paused()) continue;  // It has crashed.
      while (host.process_count > 0 && actor.runtime.get_time() < deadline) {
        co_await actor.runtime.sleep_for(10ms);
      }
      actor.violations.expect(host.process_count == 0, "a path call never returned: client={}",
                              index);
      actor.violations.expect(host.mount.get_kernel().get_torn_update_count() == 0,
                              "P4: a stat can mix two versions: client={}", index);
      actor.violations.expect(host.mount.get_failed_restart_count() == 0,
                              "a program got ESTALE from a barrier: client={}", index);
    }
    co_return {};
  }

 private:
  Random& get_random() { return kernel_->get_random(); }

  // An item stays in each directory for two moves.
  static size_t get_directory_index(size_t index, size_t move_count) {
    return (index + move_count / 2) % kDirectoryCount;
  }

  Location get_location(size_t index, size_t move_count) const {
    return {directories_[get_directory_index(index, move_count)],
            fmt::format("item-{}-{}", index, move_count)};
  }

  // `offset` is added to the item's number of moves.
  Path get_parent_path(size_t index, int offset) const {
    const size_t move_count = std::max<int>(items_[index].move_count + offset, 0);
    return {kTopName, std::to_string(get_directory_index(index, move_count))};
  }

  Path get_path(size_t index, int offset) const {
    Path path = get_parent_path(index, offset);
    path.push_back(get_location(index, std::max<int>(items_[index].move_count + offset, 0)).path);
    return path;
  }

  void record_change(InodeId inode, const MutationResult& result) {
    change_times_[inode].times[result.txid] = result.attributes->change_time;
  }

  void record_creation(const Location& location, const MutationResult& result) {
    names_[{location.base, location.path}].creation_txid = result.txid;
    record_change(location.base, result);
  }

  Task<Status> change_owner(Actor& actor, size_t index) {
    const InodeId inode = get_random().draw_bool(0.7)
                              ? items_[index].inode
                              : get_location(index, items_[index].move_count).base;
    const MutationResult result = QFS_CO_TRY(co_await actor.client.mutate(
        {}, operation::SetAttributes{.location = {inode}, .gid = ++last_gid_}));
    record_change(inode, result);
    owner_times_[inode].times[result.txid] = result.attributes->change_time;
    co_return {};
  }

  Task<Status> move_item(size_t index, std::function<Task<Result<MutationResult>>()> rename) {
    Item& item = items_[index];
    if (std::exchange(item.is_moving, true)) co_return {};
    const Location source = get_location(index, item.move_count);
    NameHistory& history = names_[{source.base, source.path}];
    history.may_be_removed = true;
    const Result<MutationResult> result = co_await rename();
    item.is_moving = has_unknown_outcome(result);
    history.may_be_removed = result || item.is_moving;
    if (!result) co_return result.error();
    history.removal_txid = result->txid;
    record_change(source.base, *result);
    record_change(item.inode, *result);
    record_creation(get_location(index, ++item.move_count), *result);
    co_return {};
  }

  Task<> run_process(Host& host, size_t index, bool changes) {
    DentryModel& kernel = host.mount.get_kernel();
    const auto thread =
        kernel.start_thread(host.has_anonymous_threads && get_random().draw_bool(0.2));
    for (size_t count = 0; count < kCallCount; ++count) {
      co_await kernel_->sleep_for(get_random().draw_duration(0ms, kMaxCallPause));
      const Txid txid = host.mount.get_shown_txid();
      thread->on_entry = std::bind_front(&PathWorkload::check_entry, this, std::ref(host), txid);
      thread->on_attributes =
          std::bind_front(&PathWorkload::check_attributes, this, std::ref(host), txid);
      auto call = changes && host.actor.client.is_writable()
                      ? change_names(host.mount, *thread, index)
                      : read_names(kernel, *thread, index);
      const Status status = co_await call;
      host.actor.violations.expect(status || status.has_error(ErrorCode::not_found) || has_faults_,
                                   "a path call failed: client={}: {}", host.actor.index,
                                   status ? Error() : status.error());
    }
    kernel.finish_thread(*thread);
    --host.process_count;
  }

  Task<Status> read_names(DentryModel& kernel, DentryModel::Thread& thread, size_t index) {
    const size_t choice = get_random().draw_index(8);
    if (choice == 0) return kernel.list_directory(thread, get_parent_path(index, 0));
    if (choice == 1) return kernel.stat_path(thread, get_parent_path(index, 0));
    Path path = get_path(index, choice == 2 ? 1 : choice < 5 ? -1 : 0);
    if (items_[index].is_directory && get_random().draw_bool(0.5)) path.emplace_back(kInnerName);
    return kernel.stat_path(thread, std::move(path));
  }

  Task<Status> change_names(PathMountModel& mount, DentryModel::Thread& thread, size_t index) {
    DentryModel& kernel = mount.get_kernel();
    if (get_random().draw_bool(0.3) && !mount.has_grants()) {
      co_return co_await move_item(index, [&] {
        return kernel.rename_file(thread, get_path(index, 0), get_path(index, 1));
      });
    }
    const Location location{get_location(index, items_[index].move_count).base,
                            fmt::format("new-{}", ++created_count_)};
    Path path = get_parent_path(index, 0);
    path.push_back(location.path);
    const MutationResult result = QFS_CO_TRY(co_await kernel.create_file(thread, std::move(path)));
    record_creation(location, result);
    co_return {};
  }

  void check_entry(Host& host, Txid txid, InodeId parent, const std::string& name, InodeId child) {
    const NameHistory& history = names_[{parent, name}];
    const Txid end_txid = child != InodeId{}       ? history.removal_txid
                          : history.may_be_removed ? 0
                                                   : history.creation_txid;
    host.actor.violations.expect(
        end_txid == 0 || end_txid > txid,
        "P4: a call used an outdated entry: client={} name={} inode={} end_txid={} shown_txid={}",
        host.actor.index, name, child, end_txid, txid);
  }

  void check_attributes(Host& host, Txid txid, const Attributes& file, bool is_permission_check) {
    const ChangeTimes& times = (is_permission_check ? owner_times_ : change_times_)[file.inode];
    host.actor.violations.expect(
        file.change_time >= times.find_minimum(txid),
        "P4: a call used outdated attributes: client={} inode={} is_permission_check={} "
        "shown_txid={}",
        host.actor.index, file.inode, is_permission_check, txid);
  }

  const bool has_faults_;
  SimulatedMachine* kernel_ = nullptr;  // It is never paused.
  std::vector<InodeId> directories_;
  std::deque<Item> items_;
  std::map<std::pair<InodeId, std::string>, NameHistory> names_;
  std::map<InodeId, ChangeTimes> change_times_;
  std::map<InodeId, ChangeTimes> owner_times_;  // Only of the changes of the group.
  uint32_t last_gid_ = 0;
  size_t created_count_ = 0;
  std::map<size_t, Host> hosts_;  // By actor index.
};

}  // namespace

std::unique_ptr<Workload> create_path_workload(bool has_faults) {
  return std::make_unique<PathWorkload>(has_faults);
}

}  // namespace quorumfs
