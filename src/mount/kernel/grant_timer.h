#pragma once

#include "base/units.h"

namespace quorumfs::mount {

// The timeout of each entry and attribute that WindowGrants lets the kernel cache.
constexpr Duration kWindowGrantTimeout = 20ms;
constexpr uint32_t kWindowGrantNanoseconds = kWindowGrantTimeout / 1ns;

// Ends the attributes that were granted under a window, even if the daemon is paused or dead.
class GrantTimer {
 public:
  virtual ~GrantTimer() = default;

  // At `time`, unless this is called again first, the supervisor invalidates the attributes of the
  // inodes in SavedGrants. Returns false if nothing may be granted.
  virtual bool set_expiry(MonotonicTime time) = 0;

  // Returns kWindowGrantNanoseconds, in memory that the kernel clears at the next
  // expiry. A reply that is written from there has no timeout afterwards, however long its writer
  // was paused. Requires a successful set_expiry.
  virtual const uint32_t* get_timeout() const = 0;

  // The clock of the kernel's timeouts, which moves in ticks and stops during a suspend.
  virtual Duration get_kernel_time() const = 0;
  virtual Duration get_tick_length() const = 0;
};

}  // namespace quorumfs::mount
