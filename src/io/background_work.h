#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace quorumfs {

// Separates two slices of work that nobody is waiting for. It pauses for a multiple of the time
// that other work takes after the slice, so the slices fill an idle loop but little of a busy one.
inline Task<> yield_to_foreground(Runtime& runtime) {
  constexpr Duration kMaxIdleIteration = 25us;
  constexpr int kPauseFactor = 16;
  constexpr Duration kMaxPause = 6ms;
  const MonotonicTime start_time = runtime.get_time();
  co_await runtime.yield();
  const Duration foreground_time = runtime.get_time() - start_time;
  if (foreground_time <= kMaxIdleIteration) co_return;
  co_await runtime.sleep_for(std::min(kPauseFactor * foreground_time, kMaxPause));
}

}  // namespace quorumfs
