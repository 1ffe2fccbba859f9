#pragma once

#include <absl/functional/any_invocable.h>
#include <fcntl.h>
#include <sys/types.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "mount/kernel/sent_reply.h"

namespace quorumfs::mount {

// These identify the descriptor of Kernel::write_back_pages in its RELEASE.
constexpr int kWriteBackFlags = O_RDONLY | O_DSYNC;

// The bytes of a file from `begin` up to `end`.
struct ByteRange {
  bool is_empty() const { return begin >= end; }
  bool operator==(const ByteRange&) const = default;

  // Returns the smallest range that contains this one and `other`.
  ByteRange join_range(ByteRange other) const {
    if (is_empty() || other.is_empty()) return is_empty() ? other : *this;
    return {std::min(begin, other.begin), std::max(end, other.end)};
  }

  uint64_t begin = 0;
  uint64_t end = 0;
};

constexpr ByteRange kWholeFile{0, UINT64_MAX};

// A thread that is blocked in a call on a descriptor of the file with `inode_number`.
struct FileUser {
  pid_t thread_id = kAnonymousThreadId;
  uint64_t inode_number = 0;
};

enum class ThreadRole : uint8_t {
  caller,     // Any thread but these two:
  refresher,  // Of Kernel::refresh_size or write_back_pages, which may have returned before it.
  seeker,     // Of Kernel::start_seek.
};

enum class ReadCall : uint8_t {
  direct,  // It reaches the daemon whatever the kernel has cached, as read(2) does.
  cached,  // It consults the cached size and pages after the fence, as sendfile does.
  copy,    // It has consulted the size before the fence, as copy_file_range does.
  unknown,
};

// The means by which a daemon changes the size and the pages that the kernel caches for a file.
// None needs a path. A `node_id` that the kernel does not know is ignored. The rules of the kernel
// that they rely on are in tests/simulation/kernel_model.h.
class Kernel {
 public:
  using Callback = absl::AnyInvocable<void()>;

  virtual ~Kernel() = default;

  virtual uint64_t get_page_size() const = 0;

  // Makes the kernel ignore the size in the reply to each LOOKUP, GETATTR and READ that has begun.
  // Returns false if it has no such inode.
  virtual bool discard_replies(uint64_t node_id) = 0;

  // Discards replies and removes the pages of `range` in ascending order. At each page it waits for
  // the answer to an unanswered READ, and for the WRITE of any changes. `on_finished` runs on the
  // event loop.
  virtual void start_page_drop(uint64_t node_id, ByteRange range, Callback on_finished) = 0;

  // Returns once the WRITEs of the pages in `range` that had changed have arrived. It keeps the
  // pages, takes no lock of the inode, and returns false if it gets no descriptor as refresh_size
  // does. The second must be called for the RELEASE of that descriptor.
  virtual Task<bool> write_back_pages(uint64_t node_id, ByteRange range) = 0;
  virtual void record_write_back_release() {}

  // Returns once the kernel's size is at least `size`. It waits for no READ.
  virtual Task<> raise_size(uint64_t node_id, uint64_t size) = 0;

  // The same for a file without a handle, so that no READ or write-back can lock a page.
  virtual void raise_size_without_readers(uint64_t node_id, uint64_t size) = 0;

  // start_page_drop and raise_size for many files, without a thread for each. The first returns
  // once each drop has finished or waits for a page.
  virtual Task<> drop_all_pages(std::vector<uint64_t> node_ids) = 0;
  virtual Task<> raise_all_sizes(std::vector<uint64_t> node_ids, uint64_t size) = 0;

  // Makes the kernel send a GETATTR, then discards replies, and returns the size that the kernel
  // has after that. It waits for no READ. An unprivileged daemon borrows the descriptor of `user`,
  // or else opens the file through the mount point. Fails with io_error if it can do neither.
  virtual Task<Result<uint64_t>> refresh_size(uint64_t node_id, FileUser user) = 0;

  // Returns the kernel's size without a GETATTR. It gets a descriptor as refresh_size does.
  virtual Task<Result<uint64_t>> read_size(uint64_t node_id, FileUser user) = 0;

  // Starts an lseek(SEEK_END), whose GETATTR holds the inode's lock. It does nothing if it gets no
  // descriptor as refresh_size does, or if the kernel has applied no reply to the inode yet.
  virtual void start_seek(uint64_t node_id, FileUser user, Callback on_finished) = 0;

  virtual bool can_observe_thread(pid_t thread_id) = 0;
  virtual Task<bool> is_in_dynamic_linker(pid_t thread_id) = 0;
  virtual ReplyState check_reply(SentReply& reply) = 0;

  // See read_busy_threads.
  virtual Task<std::vector<pid_t>> list_busy_threads() = 0;

  // Returns those of `threads` that may not have run yet, as check_reply has updated them.
  virtual Task<std::vector<SentReply>> filter_busy_threads(std::vector<SentReply> threads) {
    co_return select_busy_threads(std::move(threads));
  }

  virtual ThreadRole get_thread_role(pid_t thread_id) const = 0;

  // Classifies the call in which `thread_id` waits at the fence.
  virtual Task<ReadCall> classify_call(pid_t thread_id) = 0;

 protected:
  std::vector<SentReply> select_busy_threads(std::vector<SentReply> threads) {
    std::vector<SentReply> busy_threads;
    for (SentReply& thread : threads) {
      const ReplyState state = check_reply(thread);
      if (state != ReplyState::applied && state != ReplyState::running)
        busy_threads.push_back(thread);
    }
    return busy_threads;
  }
};

}  // namespace quorumfs::mount
