#pragma once

#include "io/event_loop.h"
#include "mount/kernel/metadata_kernel.h"

namespace quorumfs::mount {

// See MetadataKernel::invalidate_attributes. `device` is the mount's /dev/fuse.
bool invalidate_node(int device, uint64_t node_id);

// The MetadataKernel behind /dev/fuse. The destructor joins threads that may wait for a caller's
// lock, so the kernel's requests must be answered meanwhile.
class FuseMetadataKernel final : public MetadataKernel {
 public:
  // `init_request` has the bytes of the kernel's FUSE_INIT before any other request is answered.
  FuseMetadataKernel(EventLoop& loop, int device, std::span<const char> init_request, InodeId root);

  bool invalidate_attributes(InodeId inode) override;
  bool can_expire_entries() const override;
  LockProbe start_entry_expiry(InodeId directory, std::vector<std::string> names,
                               Callback on_finished) override;
  bool has_queued_requests() const override;
  Task<std::vector<pid_t>> list_busy_threads() override;
  Task<std::vector<pid_t>> list_path_walkers(std::vector<pid_t> thread_ids) override;
  std::optional<ThreadState> read_caller_state(pid_t thread_id) override;
  Task<DirectoryCall> classify_directory_call(pid_t thread_id) override;

 private:
  uint64_t get_node_id(InodeId inode) const;

  EventLoop& loop_;
  const int device_;
  const std::span<const char> init_request_;
  const InodeId root_;  // Of the mount.
  const bool can_observe_callers_;
  WorkerPool threads_;
};

}  // namespace quorumfs::mount
