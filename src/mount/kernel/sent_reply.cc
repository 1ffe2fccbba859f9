#include "mount/kernel/sent_reply.h"

#include "base/assert.h"

namespace quorumfs::mount {
namespace {

// Of CPU time. One tick could be a rounding step.
constexpr uint64_t kMinProgressTicks = 2;

}  // namespace

// Writing a reply makes its caller runnable. Until it has applied the reply, it neither sleeps
// interruptibly nor runs in user mode.
ReplyState SentReply::record_thread_state(const ThreadState& thread) {
  QFS_ASSERT(*is_written, "thread_id={}", thread_id);
  if (!initial_user_ticks) {
    initial_user_ticks = thread.user_ticks;
    initial_system_ticks = thread.system_ticks;
  }
  const bool has_progressed = thread.user_ticks >= *initial_user_ticks + kMinProgressTicks;
  if (has_progressed || thread.activity == ThreadActivity::idle) return ReplyState::applied;
  if (thread.activity == ThreadActivity::blocked) return ReplyState::blocked;
  const bool has_run = thread.system_ticks >= initial_system_ticks + kMinProgressTicks;
  return has_run ? ReplyState::running : ReplyState::pending;
}

}  // namespace quorumfs::mount
