// Each mount's client is the daemon of a MountModel. Processes on several mounts change one file at
// a time and read it by the calls that the kernel answers. A read that overlaps no change must be
// exact.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <deque>

#include "simulation/mount_model.h"
#include "simulation/workload.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

constexpr size_t kFileCount = 2;
constexpr size_t kDirectoryCount = 4;
constexpr size_t kLookupBurstCount = 8;  // Enough to lease the directory's entries.
constexpr size_t kMaxWriteSize = 40;
constexpr size_t kMaxChangeCount = 100;  // Each writes a byte value of its own.
constexpr size_t kCallCount = 4;         // Of one process.
constexpr Duration kMaxChangeTime = 1s;  // After it, the file is replaced.
constexpr Duration kMaxFinalCallTime = 10s;

struct File {
  InodeId inode{};
  Location location;
  std::string contents;  // Once the last change has run.
  size_t change_count = 0;
  Txid txid = 0;          // Of the last change, or a later one.
  Txid earlier_txid = 0;  // The highest `txid` of any file when the last change began.
  // Set from the start of a change until the daemon's reply, and for ever after a failure.
  std::optional<MonotonicTime> change_time;
  size_t changing_call_count = 0;
  size_t truncating_call_count = 0;
  bool is_gone = false;
};

struct OpenDescriptor {
  MountModel::Descriptor descriptor;
  size_t user_count = 0;
};

struct Host {
  Host(Runtime& kernel_runtime, Actor& daemon, KernelModel::Options host_options)
      : actor(daemon),
        options(host_options),
        mount(kernel_runtime, daemon.runtime, daemon.client, options) {}

  std::string describe_host() const {
    return fmt::format("client={} is_lagging={} is_privileged={} shows_callers={}", actor.index,
                       actor.client.is_lagging(), options.is_privileged, options.shows_callers);
  }

  Actor& actor;
  const KernelModel::Options options;
  std::map<InodeId, std::optional<OpenDescriptor>> files;  // Nullopt during an open or a close.
  Txid shown_txid = 0;  // The highest that a lagging mount is known to have shown.
  size_t process_count = 0;
  MountModel mount;
};

// The state of a file and a host at the start of a read.
struct ReadStart {
  ReadStart(const File& file, Host& host) : change_count(file.change_count) {
    const client::Client& client = host.actor.client;
    if (client.is_view_current()) {
      host.shown_txid = std::max(host.shown_txid, client.get_observed_txid());
    }
    is_settled = !file.change_time && file.changing_call_count == 0;
    is_truncating = file.truncating_call_count > 0;
    is_shown = !client.is_lagging() || host.shown_txid >= file.txid;
  }

  bool is_exact(const File& file) const {
    return is_settled && is_shown && file.change_count == change_count;
  }

  size_t change_count = 0;
  bool is_settled = false;
  bool is_shown = false;
  bool is_truncating = false;
};

class OpenFileWorkload : public Workload {
 public:
  void prepare_client(Actor& actor) override {
    if (!actor.is_mount) return;
    if (kernel_ == nullptr) kernel_ = &actor.runtime.get_simulation().add_machine();
    const KernelModel::Options options{.is_privileged = get_random().draw_bool(0.6),
                                       .shows_callers = get_random().draw_bool(0.6)};
    Host& host = hosts_.try_emplace(actor.index, *kernel_, actor, options).first->second;
    if (get_random().draw_bool(0.5)) host.mount.get_kernel().block_truncations();
  }

  void remove_faults() override {
    for (auto& [index, host] : hosts_) host.mount.get_kernel().disable_long_starvation();
  }

  Task<Status> create_files(Actor& actor) override {
    while (directories_.size() < kDirectoryCount) {
      const Location location{.path = fmt::format("open-{}", directories_.size())};
      directories_.push_back(QFS_CO_TRY(co_await create_directory(actor, location)));
    }
    co_return {};
  }

  // Waits only for the process on the actor's own host, since another daemon may never resume.
  Task<Status> run_step(Actor& actor) override {
    if (!actor.is_mount) co_return {};
    Host& host = hosts_.at(actor.index);
    const size_t index = get_random().draw_index(kFileCount);
    const Future<Status> outcome;
    start_process(host, index, outcome);
    Host& other = std::next(hosts_.begin(), get_random().draw_index(hosts_.size()))->second;
    for (Host* each : {&host, &other, &other}) {
      if (each->process_count < 2 * kCallCount) start_process(*each, index, {});
    }
    while (!outcome.is_ready()) co_await actor.runtime.sleep_for(5ms);
    co_return co_await outcome;
  }

  Task<Status> verify_final_state(Actor& actor) override {
    const MonotonicTime deadline = actor.runtime.get_time() + kMaxFinalCallTime;
    for (const auto& [index, host] : hosts_) {
      if (host.actor.runtime.is_paused()) continue;  // It has crashed.
      while (host.process_count > 0 && actor.runtime.get_time() < deadline) {
        co_await actor.runtime.sleep_for(10ms);
      }
      actor.violations.expect(host.process_count == 0, "a system call never returned: {}",
                              host.describe_host());
    }
    for (const File& file : files_) {
      if (file.is_gone || file.change_time) continue;
      const Buffer bytes = QFS_CO_TRY(co_await read_whole_file(actor, {file.inode}));
      actor.violations.expect(bytes.view() == file.contents,
                              "P1: a file that was open has wrong contents: inode={}", file.inode);
    }
    co_return {};
  }

 private:
  Random& get_random() { return kernel_->get_random(); }

  void start_process(Host& host, size_t index, Future<Status> outcome) {
    ++host.process_count;
    host.mount.spawn_process(run_process(host, index, std::move(outcome)));
  }

  Task<> run_process(Host& host, size_t index, Future<Status> outcome) {
    Status result;
    for (size_t count = 0; count < kCallCount && result; ++count) {
      co_await kernel_->sleep_for(get_random().draw_duration(0ms, 3ms));
      const Status status = co_await make_call(host, index);
      // The fence denies a call, a READ is refused in place of wrong data, or a store gets SIGBUS.
      if (!status.has_error(ErrorCode::not_permitted) &&
          !status.has_error(ErrorCode::interrupted) &&
          !status.has_error(ErrorCode::no_such_offset)) {
        result = status;
      }
    }
    --host.process_count;
    outcome.set_value(result);
  }

  Task<Status> make_call(Host& host, size_t index) {
    File* file = current_files_[index];
    if (file == nullptr || file->is_gone || file->change_count >= kMaxChangeCount ||
        (file->change_time && kernel_->get_time() > *file->change_time + kMaxChangeTime)) {
      if (!host.actor.client.is_writable()) co_return {};
      co_return co_await replace_file(host, index);
    }
    const Status status = co_await use_file(host, *file);
    // A lagging mount may not have the file yet, and an unlinked one may have been reclaimed.
    const bool is_missing = status.has_error(ErrorCode::stale_inode) &&
                            (file->is_gone || host.actor.client.is_lagging());
    co_return is_missing ? Status() : status;
  }

  Task<Status> replace_file(Host& host, size_t index) {
    const File* replaced = current_files_[index];
    const Location location = make_location();
    const MountModel::Descriptor descriptor = QFS_CO_TRY(co_await host.mount.create_file(location));
    const InodeId inode{descriptor.node_id};
    if (current_files_[index] == replaced) {
      current_files_[index] = &files_.emplace_back(inode, location);
      host.files[inode] = OpenDescriptor{descriptor};
    } else {
      co_await host.mount.close_file(descriptor);
    }
    co_return {};
  }

  Location make_location() {
    return {directories_[get_random().draw_index(kDirectoryCount)],
            std::to_string(++last_name_number_)};
  }

  Task<Status> use_file(Host& host, File& file) {
    if (!host.files.contains(file.inode)) co_return co_await open_file(host, file);
    std::optional<OpenDescriptor>& open = host.files.at(file.inode);
    if (!open) co_return {};
    const MountModel::Descriptor descriptor = open->descriptor;
    if (open->user_count == 0 && get_random().draw_bool(0.1)) {
      open.reset();
      co_await host.mount.close_file(descriptor);
      host.files.erase(file.inode);
      co_return {};
    }
    ++open->user_count;
    const bool changes = host.actor.client.is_writable() && get_random().draw_bool(0.35);
    auto call = changes ? change_file(host, file, descriptor) : read_file(host, file, descriptor);
    const Status status = co_await call;
    --open->user_count;
    co_return status;
  }

  Task<Status> open_file(Host& host, File& file) {
    host.files[file.inode];
    const Future<Status> lookups;
    host.actor.runtime.post_event(
        {}, [&, lookups] { daemon_tasks_.spawn(look_up_file(host.actor, file, lookups)); });
    std::ignore = co_await lookups;
    const auto descriptor = co_await host.mount.open_file(file.inode);
    if (!descriptor) {
      host.files.erase(file.inode);
      co_return descriptor.error();
    }
    host.files[file.inode] = OpenDescriptor{*descriptor};
    if (host.actor.client.is_writable() && get_random().draw_bool(0.1)) {
      host.actor.runtime.post_event({},
                                    [&] { daemon_tasks_.spawn(change_name(host.actor, file)); });
    }
    co_return {};
  }

  // The open may then be covered by the lease of the file's directory.
  Task<> look_up_file(Actor& actor, const File& file, Future<Status> outcome) {
    for (size_t count = get_random().draw_index(kLookupBurstCount + 1); count > 0; --count) {
      if (!co_await actor.client.lookup({}, file.location.base, file.location.path)) break;
    }
    outcome.set_value({});
  }

  // Each of these ends that coverage.
  Task<> change_name(Actor& actor, File& file) {
    const Location location = make_location();
    const Operation changes[] = {operation::Unlink{file.location},
                                 operation::Link{file.location, location},
                                 operation::Rename{file.location, location}};
    const size_t index = get_random().draw_index(std::size(changes));
    file.is_gone |= index == 0;
    if (co_await actor.client.mutate({}, changes[index])) file.location = location;
  }

  Task<Status> change_file(Host& host, File& file, MountModel::Descriptor descriptor) {
    Random& random = get_random();
    MountModel& mount = host.mount;
    const uint64_t offset = random.draw_index(file.contents.size() + 1);
    // These two change no byte, so they may overlap a change that does.
    if (random.draw_bool(0.2)) co_return co_await mount.set_attributes(descriptor, {}, nullptr);
    if (random.draw_bool(0.2)) co_return co_await mount.store_byte(descriptor, offset, {});
    if (file.change_time) co_return {};

    file.change_time = kernel_->get_time();
    file.earlier_txid = last_txid_;
    const std::string data(1 + random.draw_index(kMaxWriteSize),
                           static_cast<char>(++file.change_count));
    ++file.changing_call_count;
    const absl::Cleanup finish_call = [&] { --file.changing_call_count; };
    const auto on_reply = [this, &file](const Result<MutationResult>& result) {
      if (!result) return;
      file.txid = result->txid;
      last_txid_ = std::max(last_txid_, file.txid);
      file.change_time.reset();
    };
    const size_t kind = random.draw_index(10);
    if (kind < 3) {
      file.contents += data;
      const uint64_t end = QFS_CO_TRY(co_await mount.write_file(descriptor, {}, data, on_reply));
      host.actor.violations.expect(end < mount::kInflatedSize, "an append has a wrong offset: {}",
                                   host.describe_host());
      co_return {};
    }
    if (kind < 6) {
      file.contents.replace(offset, data.size(), data);
      QFS_CO_TRY(co_await mount.write_file(descriptor, offset, data, on_reply));
      co_return {};
    }
    if (kind < 7 && offset < file.contents.size() && !host.actor.client.is_lagging()) {
      file.contents[offset] = random.draw_bool(0.5) ? data.front() : '\0';
      QFS_CO_TRY(co_await mount.store_byte(descriptor, offset, file.contents[offset]));
      QFS_CO_TRY(co_await mount.sync_mapping(descriptor));
      on_reply(MutationResult{host.actor.client.get_observed_txid()});
      co_return {};
    }
    const uint64_t size = kind < 9 ? offset + (random.draw_bool(0.2) ? data.size() : 0) : 0;
    file.contents.resize(size);
    ++file.truncating_call_count;
    const absl::Cleanup finish_truncation = [&] { --file.truncating_call_count; };
    if (kind < 9) co_return co_await mount.set_attributes(descriptor, size, on_reply);
    co_return co_await mount.truncate_by_open(file.inode, on_reply);
  }

  // Returns false during and shortly after a pause of a daemon that has no fence.
  bool is_within_promises(Host& host) {
    const SimulatedMachine& daemon = host.actor.runtime;
    return host.options.is_privileged ||
           (!daemon.is_paused() && kernel_->get_time() > daemon.get_resume_time() + 100ms);
  }

  Task<Status> read_file(Host& host, File& file, MountModel::Descriptor descriptor) {
    const ReadStart start(file, host);
    const bool is_checked = is_within_promises(host);
    const auto expect_exact = [&](bool is_right, std::string_view call_name) {
      host.actor.violations.expect(is_right || !is_checked || !start.is_exact(file),
                                   "{}: {} misses a change: {} inode={} change_count={}",
                                   host.actor.client.is_lagging() ? "P4" : "P3", call_name,
                                   host.describe_host(), file.inode, file.change_count);
    };
    const size_t kind = get_random().draw_index(10);
    if (kind < 1) co_return co_await host.mount.stat_and_lock_file(descriptor);
    if (kind < 2) co_return co_await host.mount.stat_file(descriptor);
    if (kind < 3) {
      const uint64_t size = QFS_CO_TRY(co_await host.mount.seek_end(descriptor));
      expect_exact(size == file.contents.size(), "lseek");
    } else if (kind < 5 && !file.contents.empty()) {
      const uint64_t offset = file.contents.size() - 1;
      const bool may_end_early = host.mount.is_inflation_prevented(descriptor);
      const bool is_at_end = QFS_CO_TRY(co_await host.mount.is_copy_at_end(descriptor, offset));
      expect_exact(!is_at_end || may_end_early, "copy_file_range");
    } else {
      const std::string bytes = QFS_CO_TRY(co_await splice_file(host, descriptor));
      if (host.mount.is_inflation_prevented(descriptor)) {
        expect_exact(file.contents.starts_with(bytes), "sendfile");
        co_return {};
      }
      expect_exact(bytes == file.contents, "sendfile");
      if (is_checked && !start.is_truncating && file.change_count == start.change_count) {
        check_version(host, file, bytes);
      }
    }
    co_return {};
  }

  static Task<Result<std::string>> splice_file(Host& host, MountModel::Descriptor descriptor) {
    std::string bytes;
    while (bytes.size() <= kMaxChangeCount * kMaxWriteSize) {
      const std::string page =
          QFS_CO_TRY(co_await host.mount.splice_page(descriptor, bytes.size()));
      if (page.empty()) break;
      bytes += page;
    }
    co_return bytes;
  }

  // A copy that has shown the last change must reach the end of that version, even while the change
  // is not acknowledged. On a lagging mount it also shows every earlier change of any file.
  static void check_version(Host& host, const File& file, std::string_view bytes) {
    if (bytes.find(static_cast<char>(file.change_count)) == std::string_view::npos) return;
    if (file.change_count == 0) return;
    host.actor.violations.expect(
        bytes.size() >= file.contents.size(),
        "sendfile shows new data at an old size: {} inode={} size={} expected_size={}",
        host.describe_host(), file.inode, bytes.size(), file.contents.size());
    host.shown_txid = std::max(host.shown_txid, file.earlier_txid);
  }

  SimulatedMachine* kernel_ = nullptr;  // Never paused.
  std::vector<InodeId> directories_;
  std::deque<File> files_;
  std::array<File*, kFileCount> current_files_{};
  Txid last_txid_ = 0;
  uint64_t last_name_number_ = 0;
  std::map<size_t, Host> hosts_;  // By actor index.
  TaskScope daemon_tasks_;
};

}  // namespace

std::unique_ptr<Workload> create_open_file_workload() {
  return std::make_unique<OpenFileWorkload>();
}

}  // namespace quorumfs
