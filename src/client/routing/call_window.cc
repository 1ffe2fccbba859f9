#include "client/routing/call_window.h"

#include <algorithm>
#include <cmath>

namespace quorumfs::client {
namespace {

// For each response, so one round trip changes the limit by at most this fraction.
constexpr double kLimitStep = 0.5;
// The limit returns to kMaxLimit after this time without congestion.
constexpr Duration kCongestionLifetime = 1s;

}  // namespace

CallWindow::Slot::Slot(CallWindow& window, size_t data_size)
    : window_(window), data_size_(data_size), arrival_time_(window.runtime_.get_time()) {
  window_.waiting_slots_.push_back(*this);
  window_.start_waiting_calls(arrival_time_);
}

CallWindow::Slot::~Slot() {
  if (is_linked()) return;
  --window_.running_count_;
  window_.running_size_ -= data_size_;
  if (!window_.waiting_slots_.empty()) window_.start_waiting_calls(window_.runtime_.get_time());
}

Duration CallWindow::Slot::get_stalled_duration() const {
  if (!window_.stall_start_time_) return {};
  return start_time_ - std::clamp(*window_.stall_start_time_, queue_time_, start_time_);
}

void CallWindow::Slot::requeue_call() {
  queue_time_ = window_.runtime_.get_time();
  window_.lower_limit(1, queue_time_);
  --window_.running_count_;
  window_.running_size_ -= data_size_;
  waiter_.coroutine = {};
  window_.waiting_slots_.push_front(*this);
  window_.start_waiting_calls(queue_time_);
}

void CallWindow::Slot::record_response(bool is_congested) {
  const MonotonicTime now = window_.runtime_.get_time();
  window_.record_progress(now);
  window_.answered_size_ += static_cast<double>(data_size_);
  if (is_congested) {
    window_.congestion_time_ = now;
    window_.lower_limit(kLimitStep, now);
  } else if (now < window_.limit_reset_time_) {
    window_.limit_ = std::min<double>(window_.limit_ + kLimitStep, kMaxLimit);
  } else {
    window_.limit_ = kMaxLimit;
  }
}

void CallWindow::Slot::record_error(const Error& error) {
  if (error.code != ErrorCode::timeout && error.code != ErrorCode::no_quorum) {
    window_.record_progress(window_.runtime_.get_time());
  } else if (!window_.stall_start_time_) {
    window_.stall_start_time_ = std::max(arrival_time_, window_.response_time_);
  }
}

double CallWindow::get_answered_size(MonotonicTime now) const {
  return answered_size_ < 1 ? 0 : answered_size_ * std::exp(-to_seconds(now - response_time_));
}

bool CallWindow::can_start_call(const Slot& slot, MonotonicTime now) const {
  return static_cast<double>(running_count_) < limit_ &&
         (slot.data_size_ == 0 || running_size_ < kMinSizeLimit ||
          static_cast<double>(running_size_) < get_answered_size(now));
}

void CallWindow::record_progress(MonotonicTime now) {
  answered_size_ = get_answered_size(now);
  response_time_ = now;
  stall_start_time_.reset();
}

void CallWindow::lower_limit(double step, MonotonicTime now) {
  limit_ = std::max<double>(std::min<double>(limit_, running_count_) - step, kMinLimit);
  limit_reset_time_ = now + kCongestionLifetime;
}

void CallWindow::start_waiting_calls(MonotonicTime now) {
  while (!waiting_slots_.empty() && can_start_call(waiting_slots_.front(), now)) {
    Slot& slot = waiting_slots_.front();
    slot.unlink();
    slot.start_time_ = now;
    ++running_count_;
    running_size_ += slot.data_size_;
    if (slot.waiter_.coroutine) slot.waiter_.wake();
  }
}

}  // namespace quorumfs::client
