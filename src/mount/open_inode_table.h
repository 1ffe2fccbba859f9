#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "mount/calling_thread.h"
#include "mount/inode_refresher.h"
#include "mount/libfuse.h"
#include "mount/size_limit.h"

namespace quorumfs::mount {

// What the kernel caches for a live file that is open.
struct OpenInode {
  // Returns true if the reply to a resize may be applied at or after `time`.
  bool is_resizing(MonotonicTime time) const { return resize_count > 0 || time < resize_end_time; }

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

  // See PendingResize.
  size_t resize_count = 0;
  pid_t resizing_thread_id = kAnonymousThreadId;
  MonotonicTime resize_end_time;

  // The state of KernelCacheUpdater.
  uint64_t page_read_count = 0;
  uint64_t suspension_number = 0;
  uint64_t inflation_count = 0;
  uint64_t ended_inflation_count = 0;  // Of those before the start of a successful refresh.
  size_t update_count = 0;  // Of those that are refreshing the size, which writes would disturb.
  Notifier update_finished;
  bool is_suspended = false;
  bool is_appended = false;
  bool is_spliced = false;
  bool has_written_pages = false;  // Of a shared mapping, which each drop would write back.
  bool has_queued_update = false;
};

// A request whose reply sets the kernel's size however old it is, or during which the kernel
// accepts no other size. The reply counts as applied at the caller's next request, or after
// kApplyTimeout.
class PendingResize {
 public:
  static constexpr Duration kApplyTimeout = 50ms;

  // `inode` is null if the file is not open.
  PendingResize(Runtime& runtime, std::shared_ptr<OpenInode> inode, pid_t thread_id);
  PendingResize(const PendingResize&) = delete;
  ~PendingResize();

 private:
  Runtime& runtime_;
  const std::shared_ptr<OpenInode> inode_;
  const pid_t thread_id_;
};

// Tracks the size that the kernel has for each open file. lseek(SEEK_END) uses that size, and the
// kernel discards the reply to its GETATTR if it has meanwhile applied another, even an older one.
class OpenInodeTable {
 public:
  using Inodes = absl::btree_map<Node, std::shared_ptr<OpenInode>>;

  OpenInodeTable(InodeRefresher& refresher, fuse_session* const& session)
      : refresher_(refresher), session_(session) {}

  OpenInode& add_handle(const Node& node, uint64_t node_id, const Attributes& file,
                        bool is_readable);
  void remove_handle(const Node& node, bool is_readable);

  // Returns null if `node` is not open.
  std::shared_ptr<OpenInode> find_inode(const Node& node) const;

  // Returns the kernel inodes of `file` that are open for reading.
  absl::InlinedVector<Node, 1> list_readable_nodes(InodeId file) const;

  // Returns the inode for a PendingResize of `node`.
  std::shared_ptr<OpenInode> record_resize(const Node& node, pid_t thread_id);

  // Ends the thread's last resize. The kernel may queue a request unless it `blocks_caller`.
  void record_request(const Node& node, pid_t thread_id, bool blocks_caller, MonotonicTime now);

  void record_reply(const Node& node, uint64_t size);

  // After a write(2) the kernel raises its size to `end_offset` and discards earlier replies.
  // Call the first before the write runs, and the second before its reply.
  void expect_write(const Node& node, uint64_t end_offset);
  void record_write(const Node& node, uint64_t end_offset);

  bool may_have_smaller_size(const Node& node, uint64_t size) const;

  // Makes the kernel discard the replies to all earlier requests. It cannot block.
  void discard_replies(const OpenInode& inode) const;

  // Answers a probe's lookup so that the kernel keeps its size and pages of `inode`.
  InodeRefresher::AttributeSource make_discarded_answer(std::shared_ptr<OpenInode> inode) const;

  // Leaves the kernel with the current `size` or a newer one, whichever replies it applies. It does
  // no I/O unless the size has changed by other means than write(2) on this mount. A READ that
  // `holds_pages` cannot wait for a drop, so the kernel may keep a smaller size: see SizeLimit.
  Task<Status> synchronize_size(Node node, uint64_t size, DiscardPolicy policy,
                                bool holds_pages = false);

 private:
  // OpenInode::size of a file that is not open.
  struct ClosedInode {
    Node node;
    std::optional<uint64_t> size;
  };

  ClosedInode& get_closed_inode(const Node& node) {
    return closed_inodes_[to_underlying(node.inode) % closed_inodes_.size()];
  }

  InodeRefresher& refresher_;
  fuse_session* const& session_;
  Inodes inodes_;
  std::array<Node, 256> resized_nodes_;  // The last of each thread, by its ID. A collision evicts.
  std::vector<ClosedInode> closed_inodes_{4093};  // A collision evicts.
};

}  // namespace quorumfs::mount
