#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "client/client.h"

namespace quorumfs::mount {

// The kernel queues a RELEASE behind all write-back requests for which it has no background slot,
// and lets later calls pass. See journal/bugs/delayed-release.md.
class BackgroundQueue {
 public:
  explicit BackgroundQueue(client::Client& client) : client_(client) {}

  // Call them for the arrival and the reply of each write-back request.
  void start_write_back() { ++unanswered_count_; }
  void finish_write_back();

  // Returns once `is_open` is false, or the kernel can be holding back no RELEASE, or after the
  // client's timeout.
  Task<> wait_for_release(absl::FunctionRef<bool()> is_open);

 private:
  bool may_be_full() const;

  client::Client& client_;
  size_t unanswered_count_ = 0;
  std::deque<MonotonicTime> reply_times_;  // The latest ones.
};

}  // namespace quorumfs::mount
