#pragma once

#include "mount/coherence/resize_tracker.h"
#include "mount/coherence/size_limit.h"

namespace quorumfs::mount {

// What the kernel caches for a live file that is open.
struct OpenInode {
  bool may_be_inflated() const { return ended_inflation_count < inflation_count; }
  bool has_size_limit() const {
    return page_read_count > 0 && reader_count > 0 && !has_written_pages;
  }
  bool exceeds_size_limit(uint64_t new_size) const {
    return has_size_limit() && !size_limit.is_allowed(new_size);
  }
  bool may_have_larger_size(uint64_t end_offset) const {
    if (has_size_limit()) return !size_limit.is_bounded_by(end_offset);
    return size.value_or(UINT64_MAX) > end_offset || refresh_count > 0;
  }

  // Makes the next synchronize_size probe the kernel, unless `size` is independent of own writes.
  void distrust_written_size() {
    if (std::exchange(is_size_from_write, false)) size.reset();
  }

  uint64_t node_id = 0;
  Attributes attributes;  // Of the first open, with the size that was last reported to the kernel.
  size_t handle_count = 0;
  size_t reader_count = 0;  // Of the handles that were opened for reading.

  // The size in every reply that the kernel may still apply, or nullopt if they differ.
  std::optional<uint64_t> size;
  size_t refresh_count = 0;  // `size` holds only while no refresh is in progress.
  // The kernel's size is smaller until that write returns, and stays so if it fails.
  bool is_size_from_write = false;
  SizeLimit size_limit;
  ResizeTracker resizes;

  // How the file has been used, which limits what an update or a suspension may do.
  uint64_t page_read_count = 0;
  bool is_appended = false;
  bool is_spliced = false;
  bool has_written_pages = false;  // Of a shared mapping, which each drop would write back.

  // See KernelCacheUpdater::update_file.
  size_t update_count = 0;  // Of those that are refreshing the size, which writes would disturb.
  Notifier update_finished;
  bool has_queued_update = false;

  // See KernelCacheUpdater::suspend_file.
  bool is_suspended = false;
  uint64_t suspension_number = 0;
  uint64_t inflation_count = 0;
  uint64_t ended_inflation_count = 0;  // Of those before the start of a successful refresh.
};

// Counts a request in the ResizeTracker of `file` until it is destroyed.
class PendingResize {
 public:
  // `inode` is null if `file` is not open.
  PendingResize(Runtime& runtime, InodeId file, std::shared_ptr<OpenInode> inode, pid_t thread_id)
      : runtime_(runtime), file_(file), inode_(std::move(inode)), thread_id_(thread_id) {
    if (inode_) inode_->resizes.start_request();
  }

  PendingResize(const PendingResize&) = delete;

  ~PendingResize() {
    if (inode_) inode_->resizes.finish_request(thread_id_, runtime_.get_time());
  }

  InodeId get_file() const { return file_; }

 private:
  Runtime& runtime_;
  const InodeId file_;
  const std::shared_ptr<OpenInode> inode_;
  const pid_t thread_id_;
};

}  // namespace quorumfs::mount
