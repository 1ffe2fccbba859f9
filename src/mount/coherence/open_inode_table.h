#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "mount/coherence/inode_refresher.h"
#include "mount/coherence/open_inode.h"
#include "mount/kernel/libfuse.h"

namespace quorumfs::mount {

// Tracks the size that the kernel has for each open file. lseek(SEEK_END) uses that size, and the
// kernel discards the reply to its GETATTR if it has meanwhile applied another, even an older one.
class OpenInodeTable {
 public:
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
  absl::btree_map<Node, std::shared_ptr<OpenInode>> inodes_;
  std::array<Node, 256> resized_nodes_;  // The last of each thread, by its ID. A collision evicts.
  std::vector<ClosedInode> closed_inodes_{4093};  // A collision evicts.
};

}  // namespace quorumfs::mount
