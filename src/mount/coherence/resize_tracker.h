#pragma once

#include "mount/kernel/calling_thread.h"

namespace quorumfs::mount {

// The resizes of one open file: requests whose reply sets the kernel's size however old it is, or
// during which the kernel accepts no other size. A reply counts as applied at its caller's next
// request, or after kApplyTimeout.
class ResizeTracker {
 public:
  static constexpr Duration kApplyTimeout = 50ms;

  void start_request() { ++request_count_; }

  void finish_request(pid_t thread_id, MonotonicTime now) {
    --request_count_;
    // One thread's request cannot confirm two replies.
    thread_id_ = now < apply_deadline_ ? kAnonymousThreadId : thread_id;
    apply_deadline_ = now + kApplyTimeout;
  }

  // Records a later request of `thread_id`, which must not be kAnonymousThreadId.
  void confirm_reply(pid_t thread_id, MonotonicTime now) {
    if (thread_id == thread_id_) apply_deadline_ = std::min(apply_deadline_, now);
  }

  bool has_requests() const { return request_count_ > 0; }

  // Returns true if a reply may be applied at or after `time`.
  bool is_pending(MonotonicTime time) const { return has_requests() || time < apply_deadline_; }

 private:
  size_t request_count_ = 0;
  pid_t thread_id_ = kAnonymousThreadId;  // Of the last reply.
  MonotonicTime apply_deadline_;
};

}  // namespace quorumfs::mount
