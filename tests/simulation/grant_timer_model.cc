#include "simulation/grant_timer_model.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxSupervisorDelay = 50ms;

}  // namespace

void GrantTimerModel::set_supervisor_paused(bool is_paused) {
  is_supervisor_paused_ = is_paused;
  supervisor_resumed_.notify_all();
}

// Setting a timerfd discards an expiry that nobody has read.
bool GrantTimerModel::set_expiry(MonotonicTime time) {
  if (timeouts_.back() == 0) timeouts_.push_back(mount::kWindowGrantNanoseconds);
  tasks_.cancel_all();
  tasks_.spawn(run_timer(time));
  return true;
}

Task<> GrantTimerModel::run_timer(MonotonicTime time) {
  co_await runtime_.sleep_until(time);
  timeouts_.back() = 0;
  while (is_supervisor_paused_) co_await supervisor_resumed_.wait();
  co_await runtime_.sleep_for(runtime_.get_random().draw_duration(0ms, kMaxSupervisorDelay));
  mount::end_window_grants(saved_, [this](InodeId inode) { kernel_.invalidate_attributes(inode); });
}

}  // namespace quorumfs
