#pragma once

#include <linux/aio_abi.h>

#include "mount/kernel/grant_timer.h"

namespace quorumfs::mount {

// Sets the supervisor's timerfd, and polls it with Linux AIO. The timer's interrupt then writes the
// completion into the context's ring, with no process running, and that clears the timeout there.
class AioGrantTimer final : public GrantTimer {
 public:
  explicit AioGrantTimer(int timer) : timer_(timer) {}
  AioGrantTimer(AioGrantTimer&&) = delete;

  bool set_expiry(MonotonicTime time) override;
  const uint32_t* get_timeout() const override { return timeout_; }
  Duration get_kernel_time() const override;
  Duration get_tick_length() const override;

 private:
  bool start_poll();

  const int timer_;
  aio_context_t context_ = 0;  // It lasts until the process exits, since replies point into it.
  uint32_t* timeout_ = nullptr;
  bool has_failed_ = false;
};

}  // namespace quorumfs::mount
