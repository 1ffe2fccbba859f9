#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/semaphore.h"
#include "mount/kernel/kernel.h"
#include "support/simulated_machine.h"

namespace quorumfs {

// The sizes and pages of Linux's FUSE client, which keeps running while the daemon is paused:
//
// - Each request samples a counter that rises whenever anything touches a size. The kernel ignores
//   the size of a GETATTR, or of a short READ, if the inode's counter has passed that sample.
// - Each reply is applied by its caller, after a delay without a bound.
// - After a change of the size, and another such delay, the caller zeroes or removes the pages
//   beyond it, dirty or not. It may be blocked on a lock meanwhile.
// - A READ holds the locks of its pages, and a drop of pages waits for them in ascending order.
// - A drop writes a dirty page back first, which a truncation holds back until its reply.
//
// MountModel has the system calls.
class KernelModel final : public mount::Kernel {
 public:
  static constexpr uint64_t kPageSize = 16;
  static constexpr uint64_t kExclusive = 1024;  // The count that excludes all sharers of a lock.

  struct Page {
    std::string data;  // Empty unless the page is up to date.
    bool is_locked = false;
    bool is_dirty = false;
  };

  struct Inode {
    uint64_t node_id = 0;
    uint64_t size = 0;
    uint64_t attribute_version = 0;
    bool has_attributes = false;  // Until a reply is applied, the kernel lacks the inode.
    bool is_truncating = false;
    Duration drop_delay{};           // Added to the start of each drop that the daemon requests.
    std::map<uint64_t, Page> pages;  // By offset.
    Semaphore lock{kExclusive};
    Notifier state_changed;
  };

  // The requests that a notification can cause.
  struct Requests {
    std::function<Task<>(Inode&, uint64_t offset, std::string data)> write_page;
    std::function<Task<Result<uint64_t>>(Inode&, pid_t thread_id, bool seeks_end)> get_size;
  };

  struct Options {
    bool is_privileged = true;
    bool shows_callers = true;  // False for callers outside the daemon's PID namespace.
  };

  // The kernel's own work runs on `runtime`, and in `tasks`.
  KernelModel(Runtime& runtime, TaskScope& tasks, SimulatedMachine& daemon, Options options,
              Requests requests)
      : runtime_(runtime),
        tasks_(tasks),
        daemon_(daemon),
        options_(options),
        requests_(std::move(requests)) {}

  Inode& get_inode(uint64_t node_id);
  uint64_t get_attribute_version() const { return attribute_version_; }

  // Returns the ID under which the daemon sees a new thread, which must end with finish_thread.
  pid_t start_thread(mount::ReadCall call);
  void set_waiting(pid_t thread_id, bool is_waiting);  // For the reply to a request.
  void set_blocked(pid_t thread_id, bool is_blocked);  // On a lock of the kernel.
  void finish_thread(pid_t thread_id) { threads_.erase(thread_id); }

  // Usually short, but a thread can wait for a core for several commits, or several lease terms.
  Task<> wait_for_core();

  // Makes the next wait_for_core last `delay`, or the next between a change of a size and that of
  // the pages.
  void delay_next_wake_up(Duration delay) { next_wake_up_delay_ = delay; }
  void delay_next_truncation(Duration delay) { next_truncation_delay_ = delay; }

  // Makes each caller wait for a lock between a change of a size and that of the pages.
  void block_truncations() { blocks_truncations_ = true; }

  // Makes all other waits for a core short.
  void disable_starvation() { starves_threads_ = has_long_starvation_ = false; }

  // Starts no further wait that can exceed a writer's timeout.
  void disable_long_starvation() { has_long_starvation_ = false; }

  // Sets the size as the reply to a CREATE does. The others go on to the pages, as after a GETATTR
  // that began at `sampled_version` and after a SETATTR.
  void set_size(Inode& inode, uint64_t size);
  Task<> apply_fetched_size(Inode& inode, uint64_t size, uint64_t sampled_version, pid_t thread_id);
  Task<> apply_assigned_size(Inode& inode, uint64_t size);
  void extend_size(Inode& inode, uint64_t size);
  void apply_short_read(Inode& inode, uint64_t size, uint64_t sampled_version);

  Task<> drop_pages(Inode& inode, mount::ByteRange range);
  Task<> write_back_pages(Inode& inode, mount::ByteRange range);

  uint64_t get_page_size() const override { return kPageSize; }
  bool discard_replies(uint64_t node_id) override;
  void start_page_drop(uint64_t node_id, mount::ByteRange range, Callback on_finished) override;
  Task<bool> write_back_pages(uint64_t node_id, mount::ByteRange range) override;
  Task<> raise_size(uint64_t node_id, uint64_t size) override;
  void raise_size_without_readers(uint64_t node_id, uint64_t size) override;
  Task<> drop_all_pages(std::vector<uint64_t> node_ids) override;
  Task<> raise_all_sizes(std::vector<uint64_t> node_ids, uint64_t size) override;
  Task<Result<uint64_t>> refresh_size(uint64_t node_id, mount::FileUser user) override;
  Task<Result<uint64_t>> read_size(uint64_t node_id, mount::FileUser user) override;
  void start_seek(uint64_t node_id, mount::FileUser user, Callback on_finished) override;
  bool can_observe_thread(pid_t thread_id) override {
    return thread_id != mount::kAnonymousThreadId;
  }
  Task<bool> is_in_dynamic_linker(pid_t /*thread_id*/) override { co_return false; }
  mount::ReplyState check_reply(mount::SentReply& reply) override;
  Task<std::vector<pid_t>> list_busy_threads() override;
  mount::ThreadRole get_thread_role(pid_t thread_id) const override;
  Task<mount::ReadCall> classify_call(pid_t thread_id) override;

 private:
  Task<> visit_pages(Inode& inode, mount::ByteRange range, bool removes_pages);
  Task<> wait_before_truncation();
  Task<> clear_pages(Inode& inode, mount::ByteRange range);
  Task<> run_page_drop(uint64_t node_id, mount::ByteRange range, Callback on_finished);
  Task<> run_write_back(Inode& inode, mount::ByteRange range, Future<bool> outcome);
  Task<> run_seek(Inode& inode, Callback on_finished);
  Task<> run_refresh(Inode& inode, Future<Status> outcome);

  Runtime& runtime_;
  TaskScope& tasks_;
  SimulatedMachine& daemon_;
  const Options options_;
  const Requests requests_;
  std::map<uint64_t, Inode> inodes_;
  uint64_t attribute_version_ = 0;
  std::map<pid_t, mount::ReadCall> threads_;  // Those in a system call.
  std::set<pid_t> waiting_threads_;
  std::set<pid_t> blocked_threads_;
  std::map<pid_t, mount::ThreadRole> own_threads_;
  pid_t last_thread_id_ = 0;
  std::optional<Duration> next_truncation_delay_;
  std::optional<Duration> next_wake_up_delay_;
  bool blocks_truncations_ = false;
  bool starves_threads_ = true;
  bool has_long_starvation_ = true;
};

}  // namespace quorumfs
