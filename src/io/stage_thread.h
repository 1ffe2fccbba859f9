#pragma once

#include <absl/functional/any_invocable.h>

namespace quorumfs {

// A thread that relieves an event loop of a stream of CPU-bound work, for Stage and ParallelRunner.
// The destructor waits for the callback that the thread is running.
class StageThread {
 public:
  using Callback = absl::AnyInvocable<void()>;

  virtual ~StageThread() = default;

  // True while the loop is busy and the machine has cores to spare.
  virtual bool should_offload() = 0;

  // Each runs its callbacks in posting order. Thread-safe.
  virtual void post_to_thread(Callback callback) = 0;
  virtual void post_to_loop(Callback callback) = 0;
};

}  // namespace quorumfs
