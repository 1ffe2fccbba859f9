#pragma once

#include <deque>

#include "io/loop_thread.h"

namespace quorumfs {

// Event loops on threads of their own, which start on demand. One thread uses this object.
class IoThreads {
 public:
  struct Options {
    const char* thread_name = nullptr;
    size_t max_thread_count = 1;
    bool allows_polling = false;
  };

  // Counts as one user of its loop for as long as it exists, and must not outlive the IoThreads.
  using LoopHandle = std::shared_ptr<EventLoop>;

  explicit IoThreads(Options options) : options_(options) {}

  // Returns the loop with the fewest users, starting a thread if all have some.
  Result<LoopHandle> acquire_loop();

 private:
  const Options options_;
  std::vector<LoopHandle> loops_;
  std::deque<LoopThread> threads_;
};

}  // namespace quorumfs
