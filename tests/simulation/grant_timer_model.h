#pragma once

#include <deque>

#include "mount/kernel/grant_timer.h"
#include "mount/metadata/saved_grants.h"
#include "simulation/dentry_model.h"

namespace quorumfs {

// The kernel's timer, and the supervisor that waits for it.
class GrantTimerModel final : public mount::GrantTimer {
 public:
  GrantTimerModel(Runtime& kernel_runtime, DentryModel& kernel, const mount::SavedGrants& saved)
      : runtime_(kernel_runtime), kernel_(kernel), saved_(saved) {}

  void set_supervisor_paused(bool is_paused);

  bool set_expiry(MonotonicTime time) override;
  const uint32_t* get_timeout() const override { return &timeouts_.back(); }
  Duration get_kernel_time() const override { return kernel_.get_tick_time(); }
  Duration get_tick_length() const override { return DentryModel::kTickLength; }

 private:
  Task<> run_timer(MonotonicTime time);

  Runtime& runtime_;
  DentryModel& kernel_;
  const mount::SavedGrants& saved_;
  std::deque<uint32_t> timeouts_{0};
  bool is_supervisor_paused_ = false;
  Notifier supervisor_resumed_;
  TaskScope tasks_;
};

}  // namespace quorumfs
