#pragma once

#include <functional>

#include "io/event_loop.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// The Kernel behind /dev/fuse. Whatever can wait for a page runs on a thread of its own. The
// destructor joins those threads, so the kernel's requests must be answered meanwhile. See
// journal/kernel-cache-owner.md.
class FuseKernel final : public Kernel {
 public:
  // `device_number` is the filesystem's st_dev.
  // `generation` is that of the daemon's regular files, as in fuse_entry_out.
  FuseKernel(EventLoop& loop, int device, dev_t device_number, uint32_t generation);

  uint64_t get_page_size() const override;
  void discard_replies(uint64_t node_id) override;
  void start_page_drop(uint64_t node_id, ByteRange range, Callback on_finished) override;
  Task<> raise_size(uint64_t node_id, uint64_t size) override;
  void raise_size_without_readers(uint64_t node_id, uint64_t size) override;
  Task<Result<uint64_t>> refresh_size(uint64_t node_id, FileUser user) override;
  void start_seek(uint64_t node_id, FileUser user, Callback on_finished) override;
  ReplyState check_reply(SentReply& reply) override;
  Task<ReadCall> classify_call(pid_t thread_id) override;

 private:
  // Receives its thread's descriptor of /dev/fuse.
  using Job = absl::AnyInvocable<Result<uint64_t>(int device)>;
  using FileOpener = std::function<Result<std::vector<FileDescriptor>>(int device)>;

  // `open_files` returns descriptors of the kernel's inode, and runs on the job's thread.
  Task<Result<uint64_t>> refresh_through(uint64_t node_id, FileOpener open_files);

  void start_job(absl::AnyInvocable<void(int device)> job, Callback on_finished);

  // Fails with would_block once `job` waits for a page. It then continues in the background.
  Task<Result<uint64_t>> run_until_blocked(Job job);

  EventLoop& loop_;
  const int device_;
  const dev_t device_number_;
  const uint32_t generation_;
  const bool can_observe_callers_;
  bool is_privileged_ = true;  // Until a refresh shows otherwise.
  WorkerPool threads_;
};

}  // namespace quorumfs::mount
