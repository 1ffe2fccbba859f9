#pragma once

#include <chrono>
#include <thread>

namespace quorumfs {

// Makes the current iteration of an event loop long enough to count toward a busy loop. Empty
// iterations do so only when the scheduler preempts the thread: see LoadMeter.
inline void lengthen_loop_iteration() {
  std::this_thread::sleep_for(std::chrono::microseconds(300));
}

}  // namespace quorumfs
