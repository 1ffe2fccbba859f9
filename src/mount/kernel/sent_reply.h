#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>

namespace quorumfs::mount {

// The kernel reports this for every caller outside the daemon's PID namespace.
constexpr pid_t kAnonymousThreadId = 0;

// Set once the kernel has received a reply.
using WriteFlag = std::atomic<bool>;

enum class ThreadActivity : uint8_t {
  runnable,
  blocked,  // It sleeps uninterruptibly, as for a lock of the kernel.
  idle,     // It sleeps interruptibly, is stopped or has exited.
};

struct ThreadState {
  ThreadActivity activity = ThreadActivity::idle;
  uint64_t user_ticks = 0;  // CPU time in user mode.
  uint64_t system_ticks = 0;
};

enum class ReplyState : uint8_t {
  pending,
  blocked,  // The caller has run since, and now waits for a lock of the kernel.
  running,  // It has used more CPU time in the kernel than any step but a removal of pages takes.
  applied,
  unobservable,
};

// A reply that its caller applies whenever the scheduler next runs it.
struct SentReply {
  // Returns what `thread`, a state of the caller from after the reply was written, proves.
  ReplyState record_thread_state(const ThreadState& thread);

  pid_t thread_id = kAnonymousThreadId;
  std::shared_ptr<WriteFlag> is_written;
  // record_thread_state sets both while the first is nullopt.
  std::optional<uint64_t> initial_user_ticks;
  uint64_t initial_system_ticks = 0;
};

}  // namespace quorumfs::mount
