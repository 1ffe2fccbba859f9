#pragma once

#include "mount/coherence/page_origin.h"
#include "mount/coherence/reply_tracker.h"

namespace quorumfs::mount {

// What the replies have left in the kernel for a file that is not open.
struct ClosedFile {
  bool has_exact_size(uint64_t size) const { return min_size == size && max_size == size; }

  uint64_t min_size = 0;
  uint64_t max_size = UINT64_MAX;
  LateReplies late_replies;
  bool has_anonymous_callers = false;
  PageOrigin page_origin;
};

// Keeps a ClosedFile for some thousands of recent files, and until its late replies have finished.
// While the kernel has their inodes, it also keeps the files with anonymous callers, and some
// thousands with reusable pages.
class ClosedFiles {
 public:
  ClosedFiles(Kernel& kernel, ReplyTracker& replies) : kernel_(kernel), replies_(replies) {}

  bool has_exact_size(uint64_t node_id, uint64_t size) const;

  // Records a reply of the kind `status` or `attributes`. Nothing can prove that an anonymous
  // caller has finished with the former, so that is discarded unless it keeps the size.
  void record_reply(uint64_t node_id, LateReply reply);

  // See CachedInode::record_lock_holder.
  void record_lock_holder(uint64_t node_id);

  // For the first open and the last close.
  ClosedFile take_file(uint64_t node_id);
  void add_file(uint64_t node_id, ClosedFile file);

 private:
  void remove_unneeded_files();

  Kernel& kernel_;
  ReplyTracker& replies_;
  absl::flat_hash_map<uint64_t, ClosedFile> files_;  // By node ID.
  size_t kept_count_ = 0;                            // By the last remove_unneeded_files.
};

}  // namespace quorumfs::mount
