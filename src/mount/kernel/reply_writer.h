#pragma once

#include <vector>

#include "io/event_loop.h"
#include "mount/kernel/caller_follower.h"
#include "mount/kernel/reply_threads.h"

namespace quorumfs::mount {

// Writes replies to /dev/fuse. Each write wakes the caller, which takes several times longer than
// answering from a lease, so a busy loop leaves the writes to other threads. Replies may reach the
// kernel in any order. Each belongs to a request in progress, which bounds the queue. The
// destructor writes all of them.
class ReplyWriter {
 public:
  ReplyWriter(EventLoop& loop, FuseDevice& device);
  ~ReplyWriter() { write_batch(); }

  void send_reply(Reply reply);

  // For a reply whose write may wait for the answer to another request.
  void send_blocking_reply(Reply reply);

  // True while one thread makes most requests. No other then waits for the loop.
  bool has_dominant_caller() const { return follower_.has_dominant_caller(); }

 private:
  void write_batch();

  EventLoop& loop_;
  FuseDevice& device_;
  CallerFollower follower_;
  std::vector<Reply> batch_;  // The replies of this iteration of the loop.
  DeferredCall batch_write_;
  ReplyThreads threads_;
  WorkerPool blocking_threads_;
};

}  // namespace quorumfs::mount
