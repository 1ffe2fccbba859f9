#pragma once

#include <absl/functional/any_invocable.h>
#include <sys/types.h>

#include <memory>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace quorumfs::mount {

// The FUSE handle of the files that the fence opens.
constexpr uint64_t kFenceHandle = UINT64_MAX;

// A read, splice or asynchronous read that waits at the fence. Destroying it denies the call,
// which then fails with EPERM, unless it was allowed.
class BlockedCall {
 public:
  virtual ~BlockedCall() = default;

  virtual uint64_t get_node_id() const = 0;  // Of the file, as in a FUSE request.
  virtual pid_t get_thread_id() const = 0;   // Zero outside the daemon's PID namespace.

  virtual void allow_call() = 0;
};

// Holds back the calls that the kernel would answer from its cached size and pages. It does not
// stop a call that has already begun. The supervisor raises it when the daemon cannot.
class Fence {
 public:
  using CallHandler = absl::AnyInvocable<void(std::unique_ptr<BlockedCall>)>;

  virtual ~Fence() = default;

  // False without CAP_SYS_ADMIN or the kernel's support. The other methods then have no effect.
  virtual bool is_available() const = 0;

  // The fence is raised 150 ms before `deadline`, even if the daemon is paused or dead, unless this
  // is called again first. It starts at MonotonicTime::max(). A raised fence stays raised, and a
  // restarted daemon finds it raised.
  virtual void set_deadline(MonotonicTime deadline) = 0;

  virtual void raise_fence() = 0;

  // Has no effect once the deadline has passed.
  virtual void lower_fence() = 0;

  virtual bool is_raised() const = 0;

  // The calls on a held file reach the handler while the fence is lowered too.
  virtual void hold_node(uint64_t node_id) = 0;
  virtual void release_node(uint64_t node_id) = 0;

  // `handler` runs on the event loop. Calls wait while there is none. It is called only while the
  // fence is raised or holds the file, for regular files, and up to twice for one system call.
  virtual void set_call_handler(CallHandler handler) = 0;
};

}  // namespace quorumfs::mount
