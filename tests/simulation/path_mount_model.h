#pragma once

#include "mount/metadata/directory_table.h"
#include "mount/metadata/metadata_grants.h"
#include "mount/metadata/move_barriers.h"
#include "mount/metadata/window_grants.h"
#include "simulation/dentry_model.h"
#include "simulation/grant_timer_model.h"

namespace quorumfs {

// A mount without file data: a DentryModel in front of the real MetadataGrants or WindowGrants, and
// a real client. Its requests are translated as in mount/operations.
class PathMountModel final : private DentryModel::Daemon, private mount::DirectoryFollower {
 public:
  struct UsesWindows {};

  // What happens to a reply with a timeout from the WindowGrants, after the daemon has decided it.
  enum class ReplyFault : uint8_t {
    starved_caller,
    paused_daemon,
    paused_daemon_and_supervisor,
    killed_daemon,  // Just after it has written the reply, whose caller is starved.
  };

  PathMountModel(Runtime& kernel_runtime, SimulatedMachine& daemon, client::Client& client,
                 size_t max_grant_count);
  PathMountModel(Runtime& kernel_runtime, SimulatedMachine& daemon, client::Client& client,
                 UsesWindows);

  DentryModel& get_kernel() { return kernel_; }
  bool has_grants() const { return max_grant_count_ > 0; }  // Then it must not rename.

  // Runs `task` as a process on the mount's host.
  void spawn_process(Task<> task) { kernel_tasks_.spawn(std::move(task)); }

  // No call that begins now may show an older transaction.
  Txid get_shown_txid();

  // Fails the requests in progress with `timeout`, and keeps only what the supervisor holds.
  void restart_daemon();

  // `fault` hits the next such reply about `inode`, or about a name in it if `is_lookup`. The
  // result is set then.
  Future<Status> plan_fault(ReplyFault fault, InodeId inode, bool is_lookup, Duration duration);
  void cancel_fault() { planned_fault_.reset(); }

  // A scan for working directories takes `duration`.
  void set_scan_duration(Duration duration) { scan_duration_ = duration; }
  size_t get_scan_count() const { return scan_count_; }  // Of those that have finished.

  size_t get_request_count() const { return request_count_; }

  // Counts the calls that got ESTALE from a barrier, although the kernel does not repeat them.
  size_t get_failed_restart_count() const { return failed_restart_count_; }

 private:
  using Thread = DentryModel::Thread;
  using EntryReply = DentryModel::EntryReply;
  using RequestKind = mount::MetadataGrants::RequestKind;

  // Its destructor writes the reply, which is an error if the daemon has died.
  struct Request {
    ~Request();

    Thread& thread;
    std::function<void()> fail_if_unanswered;
    mount::ActiveRequest activity;
    mount::Upcall upcall;
  };

  struct PlannedFault {
    ReplyFault fault;
    InodeId inode;
    bool is_lookup;
    Duration duration;
    Future<Status> start;
  };

  template <typename T>
  using Handler = std::function<Task<Result<T>>(Request&)>;

  void start_grants();
  Task<> inject_fault(Request& request, InodeId inode, bool is_lookup);
  Task<> resume_daemon(Duration delay);
  Task<> kill_daemon();
  Task<EntryReply> grant_absence(Request& request, InodeId parent, std::string name);
  Task<EntryReply> grant_entry(Request& request, InodeId parent, std::string name, Attributes file);
  Task<EntryReply> grant_attributes(Request& request, Attributes file);

  template <typename T>
  Task<Result<T>> send_request(Thread& thread, InodeId inode, RequestKind kind, Handler<T> handler);
  template <typename T>
  Task<> answer_request(std::unique_ptr<Request> request, RequestKind kind, Handler<T> handler,
                        Future<Result<T>> reply);
  Task<> prepare_directory_entry(Request& request, InodeId directory, Location location);
  static EntryReply make_reply(std::string name, const Attributes& file,
                               mount::MetadataGrants::Grant grant);

  Task<Result<EntryReply>> look_up_name(Thread& thread, InodeId parent, std::string name) override;
  Task<Result<EntryReply>> get_attributes(Thread& thread, InodeId inode) override;
  Task<Result<std::vector<EntryReply>>> read_directory(Thread& thread, InodeId directory) override;
  Task<Result<MutationResult>> create_file(Thread& thread, Location location) override;
  Task<Result<MutationResult>> rename_file(Thread& thread, operation::Rename rename,
                                           InodeId inode) override;
  void forget_inode(InodeId inode, uint64_t reference_count) override;
  bool has_queued_requests() const override { return queued_request_count_ > 0; }

  Task<Status> add_directory(InodeId /*directory*/) override { co_return {}; }
  bool hold_path(InodeId /*directory*/) override { return false; }
  bool has_pending_move(InodeId /*parent*/) const override { return false; }
  void record_removal(const Attributes& /*directory*/) override {}
  void request_scan() override {}
  Task<> scan_processes() override;

  Runtime& kernel_runtime_;
  SimulatedMachine& daemon_;
  client::Client& client_;
  const size_t max_grant_count_ = 0;
  const bool uses_windows_ = false;
  DentryModel kernel_{kernel_runtime_, kernel_tasks_, daemon_, *this};
  // From calloc, which touches none of its pages.
  const std::unique_ptr<mount::SavedGrants, decltype(&std::free)> saved_grants_{
      static_cast<mount::SavedGrants*>(std::calloc(1, sizeof(mount::SavedGrants))), &std::free};
  GrantTimerModel timer_{kernel_runtime_, kernel_, *saved_grants_};
  std::optional<mount::MetadataGrants> grants_;
  mount::DirectoryTable directories_{saved_grants_->directories};
  mount::MoveBarriers moves_{daemon_, kernel_};
  std::optional<mount::WindowGrants> window_grants_;
  std::optional<PlannedFault> planned_fault_;
  Duration scan_duration_ = 5ms;
  size_t scan_count_ = 0;
  size_t request_count_ = 0;
  size_t queued_request_count_ = 0;
  Txid shown_txid_ = 0;
  size_t failed_restart_count_ = 0;
  TaskScope kernel_tasks_;
  TaskScope daemon_tasks_;
};

}  // namespace quorumfs
