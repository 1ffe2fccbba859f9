#pragma once

#include <absl/container/flat_hash_map.h>

#include "mount/coherence/late_reply.h"

namespace quorumfs::mount {

// Tells whether the caller of a LateReply has finished with it.
class ReplyTracker {
 public:
  explicit ReplyTracker(Kernel& kernel) : kernel_(kernel) {}

  // Records a request for which `thread_id` waits, and the flag of its reply if that is late. The
  // thread has finished with its earlier replies.
  void record_request(pid_t thread_id, std::shared_ptr<WriteFlag> is_written = nullptr);

  // The first makes no system call. None knows anything of an anonymous caller.
  bool is_superseded(const LateReply& reply) const;
  ReplyState check_reply(LateReply& reply);
  bool has_finished(LateReply& reply) { return check_reply(reply) == ReplyState::applied; }

 private:
  Kernel& kernel_;
  absl::flat_hash_map<pid_t, std::shared_ptr<WriteFlag>> last_replies_;
  size_t kept_count_ = 0;  // By the last removal of finished threads.
};

}  // namespace quorumfs::mount
