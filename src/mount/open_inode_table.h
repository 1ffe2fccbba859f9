#pragma once

#include <absl/container/btree_map.h>

#include "mount/inode_refresher.h"

namespace quorumfs::mount {

// What the kernel caches for a live file that is open.
struct OpenInode {
  size_t handle_count = 0;
  size_t reader_count = 0;  // Of the handles that were opened for reading.

  // The size in every reply that the kernel may still apply, or nullopt if they differ.
  std::optional<uint64_t> size;
  size_t refresh_count = 0;  // `size` holds only while no refresh is in progress.
  size_t clone_count = 0;    // Of those into the file, during which the kernel may accept no size.

  // The state of SpliceGuard and OpenFileValidator.
  bool has_pages = false;
  bool is_spliced = false;
  bool has_written_pages = false;  // Of a shared mapping, which each drop would write back.
  bool is_validated = false;
  WallTime change_time;           // At the first open or the last validation.
  uint64_t validation_round = 0;  // The round that first saw the file or last validated it.
};

// Tracks the size that the kernel has for each open file. lseek(SEEK_END) uses that size, and the
// kernel discards the reply to its GETATTR if it has meanwhile applied another, even an older one.
class OpenInodeTable {
 public:
  using Inodes = absl::btree_map<Node, std::shared_ptr<OpenInode>>;

  explicit OpenInodeTable(InodeRefresher& refresher) : refresher_(refresher) {}

  // Returns true for the first handle. The caller must then make the kernel discard all earlier
  // replies about `node`, which were not tracked.
  bool add_handle(const Node& node, const Attributes& file, bool is_readable);
  void remove_handle(const Node& node, bool is_readable);

  // Returns null if `node` is not open.
  std::shared_ptr<OpenInode> find_inode(const Node& node) const;
  const Inodes& get_inodes() const { return inodes_; }

  void record_reply(const Node& node, uint64_t size);

  // After a write(2) the kernel raises its size to `end_offset` and discards earlier replies.
  void record_write(const Node& node, uint64_t end_offset);

  bool may_have_smaller_size(const Node& node, uint64_t size) const;

  // Leaves the kernel with the current `size` or a newer one, whichever replies it applies. It does
  // no I/O unless the size has changed by other means than write(2) on this mount.
  Task<Status> synchronize_size(Node node, uint64_t size, DiscardPolicy policy);

 private:
  InodeRefresher& refresher_;
  Inodes inodes_;
};

}  // namespace quorumfs::mount
