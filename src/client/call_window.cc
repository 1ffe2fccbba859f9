#include "client/call_window.h"

#include <algorithm>

namespace quorumfs::client {
namespace {

// For each response, so one round trip changes the limit by at most this fraction.
constexpr double kLimitStep = 0.5;
// The limit returns to kMaxLimit after this time without congestion.
constexpr Duration kCongestionLifetime = 1s;

}  // namespace

CallWindow::Slot::Slot(CallWindow& window)
    : window_(window), arrival_time_(window.runtime_.get_time()) {
  window_.waiting_slots_.push_back(*this);
  window_.start_waiting_calls(arrival_time_);
}

CallWindow::Slot::~Slot() {
  if (is_linked()) return;
  --window_.running_count_;
  if (!window_.waiting_slots_.empty()) window_.start_waiting_calls(window_.runtime_.get_time());
}

Duration CallWindow::Slot::get_stalled_duration() const {
  if (!window_.stall_start_time_) return {};
  return start_time_ - std::clamp(*window_.stall_start_time_, arrival_time_, start_time_);
}

void CallWindow::Slot::record_response(bool is_congested) {
  const MonotonicTime now = window_.runtime_.get_time();
  window_.response_time_ = now;
  window_.stall_start_time_.reset();
  double limit = kMaxLimit;
  if (is_congested) {
    window_.congestion_time_ = now;
    limit = std::min<double>(window_.limit_, window_.running_count_) - kLimitStep;
  } else if (now < window_.congestion_time_ + kCongestionLifetime) {
    limit = window_.limit_ + kLimitStep;
  }
  window_.limit_ = std::clamp<double>(limit, kMinLimit, kMaxLimit);
}

void CallWindow::Slot::record_error(const Error& error) {
  if (error.code != ErrorCode::timeout && error.code != ErrorCode::no_quorum) {
    window_.response_time_ = window_.runtime_.get_time();
    window_.stall_start_time_.reset();
  } else if (!window_.stall_start_time_) {
    window_.stall_start_time_ = std::max(start_time_, window_.response_time_);
  }
}

void CallWindow::start_waiting_calls(MonotonicTime now) {
  while (!waiting_slots_.empty() && static_cast<double>(running_count_) < limit_) {
    Slot& slot = waiting_slots_.front();
    slot.unlink();
    slot.start_time_ = now;
    ++running_count_;
    if (slot.waiter_.coroutine) slot.waiter_.wake();
  }
}

}  // namespace quorumfs::client
