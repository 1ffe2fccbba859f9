#pragma once

#include <vector>

#include "base/buffer.h"
#include "io/event_loop.h"
#include "mount/kernel/fuse_device.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// Writes replies to /dev/fuse. Each write wakes the caller, which takes several times longer than
// answering from a lease, so a busy loop leaves the writes to other threads. Replies may reach the
// kernel in any order. Each belongs to a request in progress, which bounds the queue. The
// destructor writes all of them.
class ReplyWriter {
 public:
  ReplyWriter(EventLoop& loop, FuseDevice& device);
  ~ReplyWriter() { write_batch(); }

  // `error_number` is an errno, or zero. Any `is_written` is set once the kernel has the reply.
  void send_reply(uint64_t request_id, int error_number, BufferChain body,
                  std::shared_ptr<WriteFlag> is_written);

  // Call it for each request. While one thread makes them all, no other waits during a large write.
  void record_caller(pid_t thread_id) {
    same_caller_count_ =
        std::exchange(last_caller_, thread_id) == thread_id ? same_caller_count_ + 1 : 0;
  }

 private:
  struct Reply {
    uint64_t request_id = 0;
    int error_number = 0;
    BufferChain body;
    std::shared_ptr<WriteFlag> is_written;
  };

  void write_batch();
  void write_reply(Reply& reply) const;

  FuseDevice& device_;
  pid_t last_caller_ = 0;
  uint64_t same_caller_count_ = 0;
  std::vector<Reply> batch_;  // The replies of this iteration of the loop.
  DeferredCall batch_write_;
  WorkerPool threads_;
};

}  // namespace quorumfs::mount
