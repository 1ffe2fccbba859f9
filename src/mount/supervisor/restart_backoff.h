#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace quorumfs::mount {

// Spaces out the restarts of a process that keeps dying soon after its start.
class RestartBackoff {
 public:
  // Returns how long to wait before replacing a process that ran for `lifetime`.
  Duration get_next_delay(Duration lifetime) {
    if (lifetime >= kStableLifetime) delay_ = {};
    return std::exchange(delay_, std::clamp(2 * delay_, kFirstDelay, kMaxDelay));
  }

 private:
  static constexpr Duration kStableLifetime = 5s;
  static constexpr Duration kFirstDelay = 50ms;
  static constexpr Duration kMaxDelay = 5s;

  Duration delay_{};
};

}  // namespace quorumfs::mount
