#pragma once

#include "mount/metadata/directory_table.h"
#include "mount/metadata/metadata_grants.h"
#include "mount/metadata/move_barriers.h"
#include "simulation/dentry_model.h"

namespace quorumfs {

// A lagging mount without file data: a DentryModel in front of the real MetadataGrants and a real
// client. Its requests are translated as in mount/operations.
class PathMountModel final : private DentryModel::Daemon {
 public:
  PathMountModel(Runtime& kernel_runtime, SimulatedMachine& daemon, client::Client& client,
                 size_t max_grant_count);

  DentryModel& get_kernel() { return kernel_; }
  bool has_grants() const { return max_grant_count_ > 0; }  // Then it must not rename.

  // Runs `task` as a process on the mount's host.
  void spawn_process(Task<> task) { kernel_tasks_.spawn(std::move(task)); }

  // No call that begins now may show an older transaction.
  Txid get_shown_txid();

  // Fails the requests in progress with `timeout`, and keeps only what the supervisor holds.
  void restart_daemon();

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

  template <typename T>
  using Handler = std::function<Task<Result<T>>(Request&)>;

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

  SimulatedMachine& daemon_;
  client::Client& client_;
  const size_t max_grant_count_;
  DentryModel kernel_;
  // From calloc, which touches none of its pages.
  const std::unique_ptr<mount::SavedGrants, decltype(&std::free)> saved_grants_;
  std::optional<mount::MetadataGrants> grants_;
  mount::DirectoryTable directories_{saved_grants_->directories};
  mount::MoveBarriers moves_{daemon_, kernel_};
  size_t queued_request_count_ = 0;
  Txid shown_txid_ = 0;
  size_t failed_restart_count_ = 0;
  TaskScope kernel_tasks_;
  TaskScope daemon_tasks_;
};

}  // namespace quorumfs
