#pragma once

#include <functional>
#include <map>

#include "base/semaphore.h"
#include "mount/kernel/metadata_kernel.h"
#include "protocol/operations.h"
#include "support/simulated_machine.h"

namespace quorumfs {

// The entries and attributes of Linux's FUSE client with default_permissions:
//
// - A walk checks each directory's permissions, with a GETATTR unless its attributes have a
// timeout.
// - It revalidates an entry that has no timeout without any lock. Any other LOOKUP, and each
//   READDIRPLUS, holds the directory's lock, which is granted in arrival order.
// - A change holds that lock exclusively, and checks the permissions again under it.
// - Each reply is applied by its caller, after a delay without a bound. Its attributes are ignored
//   if the inode exists, and anything has touched them since the request began.
// - A timeout starts when its reply is applied, and ends with a tick.
// - A directory has one entry, which a lookup under another name moves. A revalidation sends the
//   name that its entry has by then, as before Linux 6.14.
// - A call that gets ESTALE is repeated once, and then revalidates every entry. If it gets ESTALE
//   in the walk to a parent, only that walk is repeated first.
class DentryModel final : public mount::MetadataKernel {
 public:
  using Path = std::vector<std::string>;

  static constexpr Duration kTickLength = 4ms;

  struct Thread {
    pid_t id = mount::kAnonymousThreadId;
    mount::ThreadActivity activity = mount::ThreadActivity::idle;
    mount::DirectoryCall call = mount::DirectoryCall::unknown;
    bool revalidates = false;
    bool has_resolved_paths = false;
    Duration entry_reply_delay{};   // Added before it applies the reply to a fresh LOOKUP.
    Duration next_reply_delay{};    // Added once, before it applies any reply.
    Attributes checked_attributes;  // By its last permission check.
    // Are told what each call relies on. A child of zero is an absent name.
    std::function<void(InodeId parent, const std::string& name, InodeId child)> on_entry;
    std::function<void(const Attributes&, bool is_permission_check)> on_attributes;
    bool has_used_cache = false;  // For the entry or attributes that they are being told.
  };

  struct EntryReply {
    std::string name;
    Attributes attributes;  // Its inode is zero if the name is absent.
    Duration entry_timeout{};
    Duration attribute_timeout{};
  };

  // Each leaves `thread` idle until the daemon has written the reply, and returns at that time.
  class Daemon {
   public:
    virtual ~Daemon() = default;
    virtual Task<Result<EntryReply>> look_up_name(Thread&, InodeId parent, std::string name) = 0;
    virtual Task<Result<EntryReply>> get_attributes(Thread&, InodeId inode) = 0;
    virtual Task<Result<std::vector<EntryReply>>> read_directory(Thread&, InodeId directory) = 0;
    virtual Task<Result<MutationResult>> create_file(Thread&, Location location) = 0;
    virtual Task<Result<MutationResult>> rename_file(Thread&, operation::Rename, InodeId inode) = 0;
    virtual void forget_inode(InodeId inode, uint64_t reference_count) = 0;
    virtual bool has_queued_requests() const = 0;
  };

  // The kernel's own work runs on `runtime`, and in `tasks`.
  DentryModel(Runtime& runtime, TaskScope& tasks, SimulatedMachine& daemon_machine, Daemon& daemon);

  // An anonymous thread is outside the daemon's PID namespace. Each must end with finish_thread.
  std::shared_ptr<Thread> start_thread(bool is_anonymous);
  void finish_thread(const Thread& thread) { threads_.erase(thread.id); }

  // The system calls. No call may be cancelled. The first `start_depth` names of a path lead to the
  // working directory, if the kernel has their entries.
  Task<Status> stat_path(Thread& thread, Path path, size_t start_depth = 0);
  Task<Status> list_directory(Thread& thread, Path path);
  Task<Result<MutationResult>> create_file(Thread& thread, Path path);
  Task<Result<MutationResult>> rename_file(Thread& thread, Path source, Path destination);

  // Evicts the entries below `path` that are not in use, as under memory pressure.
  void evict_entries(const Path& path);

  Duration get_tick_time() const;

  // Counts the replies that started a timeout and changed a field, which a stat can overlap.
  size_t get_torn_update_count() const { return torn_update_count_; }

  bool invalidate_attributes(InodeId inode) override;
  bool can_expire_entries() const override { return true; }
  LockProbe start_entry_expiry(InodeId directory, std::vector<std::string> names,
                               Callback on_finished) override;
  bool has_queued_requests() const override { return daemon_.has_queued_requests(); }
  Task<std::vector<pid_t>> list_busy_threads() override;
  std::optional<mount::ThreadState> read_caller_state(pid_t thread_id) override;
  Task<mount::DirectoryCall> classify_directory_call(pid_t thread_id) override;

 private:
  static constexpr uint64_t kExclusiveCount = 1000;

  struct Inode;

  struct Dentry {
    std::weak_ptr<Inode> parent;
    std::string name;
    std::shared_ptr<Inode> inode;  // Null if the name is absent.
    Duration expiry_time{};
    bool is_in_lookup = false;
  };

  struct Inode {
    Attributes attributes;
    Duration expiry_time{};
    uint64_t attribute_version = 0;
    uint64_t reference_count = 0;
    std::map<std::string, std::shared_ptr<Dentry>> children;
    std::weak_ptr<Dentry> alias;  // Of a directory.
    Semaphore lock{kExclusiveCount};
    Notifier lookup_finished;
  };

  using InodePointer = std::shared_ptr<Inode>;
  using DentryPointer = std::shared_ptr<Dentry>;

  template <typename T>
  Task<Result<T>> run_call(Thread& thread, mount::DirectoryCall call,
                           std::function<Task<Result<T>>()> attempt);
  template <typename T>
  Task<Result<T>> wait_for_reply(Thread& thread, Task<Result<T>> request);
  Duration start_timeout(Duration timeout) const;
  bool is_valid(Duration expiry_time) const { return get_tick_time() < expiry_time; }
  TimedAwaiter wait_for_core();
  Task<Semaphore::Permit> lock_inode(Thread& thread, Inode& inode, uint64_t count);

  Task<Result<InodePointer>> walk_path(Thread& thread, std::span<const std::string> path,
                                       size_t start_depth = 0);
  Task<Result<InodePointer>> walk_to_parent(Thread& thread, const Path& path);
  Task<Result<Attributes>> read_attributes(Thread& thread, Inode& inode);
  Task<Status> check_permission(Thread& thread, Inode& inode);
  Task<Result<DentryPointer>> find_valid_dentry(Thread& thread, InodePointer parent,
                                                std::string name, bool revalidates);
  Task<Result<DentryPointer>> look_up_locked(Thread& thread, InodePointer parent, std::string name,
                                             bool revalidates);
  Task<> wait_for_lookup(Thread& thread, Inode& parent, const std::string& name);
  DentryPointer add_dentry(const InodePointer& parent, const EntryReply& reply,
                           uint64_t sampled_version);
  void apply_attributes(Inode& inode, const EntryReply& reply, uint64_t sampled_version);
  static void unhash_dentry(const DentryPointer& dentry);
  static void move_dentry(const DentryPointer& dentry, const InodePointer& parent,
                          const std::string& name);
  static void evict_children(Inode& directory);
  void forget_unused_inodes();
  Task<> expire_entries(std::shared_ptr<Thread> thread, InodeId directory,
                        std::vector<std::string> names, Callback on_finished);

  Runtime& runtime_;
  TaskScope& tasks_;
  SimulatedMachine& daemon_machine_;
  Daemon& daemon_;
  const bool shows_stacks_ = runtime_.get_random().draw_bool(0.4);
  const InodePointer root_ = std::make_shared<Inode>();
  std::map<InodeId, InodePointer> inodes_;
  Semaphore rename_mutex_{1};
  uint64_t attribute_version_ = 0;
  std::map<pid_t, std::shared_ptr<Thread>> threads_;
  pid_t last_thread_id_ = 0;
  bool has_anonymous_threads_ = false;
  size_t torn_update_count_ = 0;
};

}  // namespace quorumfs
