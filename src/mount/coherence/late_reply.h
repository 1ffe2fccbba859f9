#pragma once

#include <absl/container/inlined_vector.h>

#include "base/units.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// A reply that its caller applies whenever it next runs, and whose effect no notification can
// prevent. Most kinds hold the file's version: see CachedInode.
struct LateReply {
  enum class Kind : uint8_t {
    write,       // It raises the size to `size`. Its caller may share the inode's lock.
    attributes,  // Of SETATTR or LINK. It sets the size, and zeroes or removes the pages beyond.
    pages,       // Of a hole punch or a clone. It zeroes or removes the pages of its range.
    seek,        // lseek returns the size that the kernel has by then.
    // The callers of the remaining kinds hold no lock of the inode.
    create,   // It sets the size.
    status,   // Of a LOOKUP or GETATTR that may change the size, and then acts like `attributes`.
    refresh,  // The same for a thread of the Kernel.
    // A discarded `status` or `refresh` whose caller is blocked or running in the kernel. It may
    // yet zero or remove the pages beyond `size`, so the kernel gets none of them.
    blocked_status,
    // The same for `attributes` or `pages`, from `cleared_offset` on. Its caller has set the size,
    // and may still hold the inode's lock.
    blocked_change,
  };

  bool is_fetch() const {
    return kind == Kind::status || kind == Kind::refresh || kind == Kind::blocked_status;
  }
  bool is_own() const { return !progress.is_written; }  // It is or was a `refresh`.
  bool holds_version() const { return kind != Kind::write && !is_blocked(); }
  bool is_blocked() const { return kind == Kind::blocked_status || kind == Kind::blocked_change; }

  Kind kind = Kind::attributes;
  uint64_t size = 0;
  SentReply progress;
  uint64_t handle = 0;  // That a `create` returns.
  // For a `seek`: the size of any newer version is a valid result, so it prevents only an
  // inflation.
  bool accepts_newer_size = false;
  // For a `create`: the number of replies with an entry while the kernel lacked the inode, its own
  // included. After a second, a use of the inode does not prove that the creator has run.
  uint32_t entry_count = 0;
  std::optional<MonotonicTime> blocked_time;  // Since which each check found the caller blocked.
  uint64_t cleared_offset = 0;                // The caller changes no byte of a page before it.
  bool has_dropped_pages = false;  // It `is_blocked`, and the kernel has no page left to remove.
  bool reduces_size = false;       // Until the caller has run, the kernel may have a larger size.
};

using LateReplies = absl::InlinedVector<LateReply, 1>;

}  // namespace quorumfs::mount
