#pragma once

#include <thread>

#include "io/event_loop.h"

namespace quorumfs {

// A thread that runs an event loop. The destructor stops the loop, after the callbacks that were
// posted earlier, and waits for the thread.
class LoopThread {
 public:
  // `run_loop` runs on the new thread and may call `loop.run()` once. `thread_name` has at most 15
  // characters. `loop` must outlive this object.
  LoopThread(std::string thread_name, EventLoop& loop, EventLoop::Callback run_loop);
  ~LoopThread() { loop_.stop(); }

 private:
  EventLoop& loop_;
  std::jthread thread_;
};

}  // namespace quorumfs
