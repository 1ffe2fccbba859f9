#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <mutex>

#include "base/ids.h"
#include "io/event_loop.h"
#include "mount/kernel/kernel.h"
#include "mount/kernel/saved_permissions.h"

namespace quorumfs::mount {

// The Kernel behind /dev/fuse. Whatever can wait for a page runs on a thread of its own. The
// destructor joins those threads, so the kernel's requests must be answered meanwhile. See
// journal/kernel-cache-owner.md.
class FuseKernel final : public Kernel {
 public:
  // `device_number` is the filesystem's st_dev.
  // Only an unprivileged daemon uses `mount_point` and `root`, the inode that is mounted there.
  FuseKernel(EventLoop& loop, int device, dev_t device_number, std::string mount_point,
             InodeId root);

  // An unprivileged daemon calls it once its mount is attached. See open_by_name.
  Task<> cache_node_directory();

  // Discards replies, and returns what the kernel's inode has after that. Fails like refresh_size,
  // or with would_block if it must be repeated.
  Task<Result<KernelPermissions>> read_permissions(uint64_t node_id);

  uint64_t get_page_size() const override;
  bool discard_replies(uint64_t node_id) override;
  void start_page_drop(uint64_t node_id, ByteRange range, Callback on_finished) override;
  Task<bool> write_back_pages(uint64_t node_id, ByteRange range) override;
  void record_write_back_release() override;
  Task<> raise_size(uint64_t node_id, uint64_t size) override;
  void raise_size_without_readers(uint64_t node_id, uint64_t size) override;
  Task<> drop_all_pages(std::vector<uint64_t> node_ids) override;
  Task<> raise_all_sizes(std::vector<uint64_t> node_ids, uint64_t size) override;
  Task<Result<uint64_t>> refresh_size(uint64_t node_id, FileUser user) override;
  Task<Result<uint64_t>> read_size(uint64_t node_id, FileUser user) override;
  void start_seek(uint64_t node_id, FileUser user, Callback on_finished) override;
  bool can_observe_thread(pid_t thread_id) override;
  Task<bool> is_in_dynamic_linker(pid_t thread_id) override;
  ReplyState check_reply(SentReply& reply) override;
  Task<std::vector<pid_t>> list_busy_threads() override;
  Task<std::vector<SentReply>> filter_busy_threads(std::vector<SentReply> threads) override;
  ThreadRole get_thread_role(pid_t thread_id) const override;
  Task<ReadCall> classify_call(pid_t thread_id) override;

 private:
  // Receives its thread's descriptor of /dev/fuse. It calls `start_watching` before the first step
  // that can wait for a page.
  using Job =
      absl::AnyInvocable<Result<uint64_t>(int device, absl::FunctionRef<void()> start_watching)>;

  // Gives the calling thread a role for as long as it exists.
  class RoleScope;

  // Returns descriptors of the kernel's inode, and perhaps of its aliases. It runs in a job.
  Result<std::vector<FileDescriptor>> open_files(int device, uint64_t node_id, FileUser user,
                                                 int flags);

  // Returns the job of read_size, or of refresh_size if it `requests_attributes`.
  Job make_size_job(uint64_t node_id, FileUser user, bool requests_attributes);

  Task<> visit_nodes(std::vector<uint64_t> node_ids,
                     std::function<void(int device, uint64_t node_id)> action);
  void start_job(absl::AnyInvocable<void(int device)> job, Callback on_finished);

  // Fails with would_block once `job` waits for a page. It then continues in the background. A
  // job that is taken to have had its effect by then passes the `call_number` that has the effect.
  Task<Result<uint64_t>> run_until_blocked(Job job, std::optional<uint64_t> call_number = {});

  EventLoop& loop_;
  const int device_;
  const dev_t device_number_;
  const std::string mount_point_;
  const InodeId root_;
  const bool can_observe_callers_;
  const bool has_hidden_threads_;           // As with the hidepid option of /proc.
  std::atomic<bool> is_privileged_ = true;  // Until an open shows otherwise.
  mutable std::mutex roles_mutex_;
  absl::flat_hash_map<pid_t, ThreadRole> roles_;
  std::atomic<size_t> role_count_ = 0;  // Spares most requests the mutex.
  // Of the descriptors of write_back_pages. The first rises just before a close.
  std::atomic<uint64_t> close_count_ = 0;
  uint64_t release_count_ = 0;
  Notifier release_arrived_;
  WorkerPool threads_;
  WorkerPool map_threads_;  // They wait for the mmap_lock of callers.
};

}  // namespace quorumfs::mount
