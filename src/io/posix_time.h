#pragma once

#include <algorithm>
#include <ctime>

#include "base/units.h"

namespace quorumfs {

// WallTime covers the years 1678 to 2262. Like other filesystems, this clamps other times.
inline WallTime to_wall_time(const timespec& time) {
  constexpr int64_t kMaxSeconds = Duration::max() / 1s - 1;
  const std::chrono::seconds seconds(std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds));
  return WallTime(seconds + Duration(time.tv_nsec));
}

inline timespec to_timespec(WallTime time) {
  const Duration fraction = time.time_since_epoch() % 1s;
  return {.tv_sec = std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count(),
          .tv_nsec = (fraction < 0s ? fraction + 1s : fraction).count()};
}

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace quorumfs
