#include "consensus/failure_detector.h"

#include <algorithm>

namespace quorumfs::consensus {
namespace {

// A needless takeover costs a few milliseconds, so waiting out longer pauses would cost more.
constexpr Duration kMaxJitter = 50ms;
constexpr int kUnreachableTimeoutCount = 6;
// A slower reply indicates an outage, which must not delay the detection of the next one.
constexpr Duration kMaxRoundTripTime = 750ms;
constexpr Duration kPeakDecayTime = 60s;

}  // namespace

void FailureDetector::record_probe(MonotonicTime now) {
  if (!pending_probe_) pending_probe_ = PendingProbe{.send_time = now};
}

void FailureDetector::record_reply(MonotonicTime probe_time, MonotonicTime now) {
  if (!pending_probe_ || probe_time < pending_probe_->send_time || probe_time > now) return;
  if (now - probe_time <= kMaxRoundTripTime) record_round_trip(now - probe_time, now);
  pending_probe_.reset();
  is_responsive_ = is_reachable_ = true;
}

void FailureDetector::record_round_trip(Duration sample, MonotonicTime now) {
  if (last_sample_time_) {
    // One outlier at most doubles the timeout.
    sample = std::min(sample, get_timeout());
    const double decay = 1 + to_seconds(now - *last_sample_time_) / to_seconds(kPeakDecayTime);
    peak_round_trip_time_ =
        std::max(sample, std::chrono::duration_cast<Duration>(peak_round_trip_time_ / decay));
    smoothed_round_trip_time_ += (sample - smoothed_round_trip_time_) / 8;
  } else {
    smoothed_round_trip_time_ = peak_round_trip_time_ = sample;
  }
  last_sample_time_ = now;
}

void FailureDetector::record_disconnection() {
  pending_probe_.reset();
  is_responsive_ = is_reachable_ = false;
}

void FailureDetector::record_local_pause(Duration duration) {
  if (pending_probe_) pending_probe_->local_pause += duration;
  last_message_time_ += duration;
}

void FailureDetector::check_timeouts(MonotonicTime now) {
  if (!pending_probe_) return;
  const MonotonicTime start_time = pending_probe_->send_time + pending_probe_->local_pause;
  // A reply may be queued behind other messages, which show that the peer is running.
  if (now - std::max(start_time, last_message_time_) >= get_timeout()) is_responsive_ = false;
  if (now - start_time >= kUnreachableTimeoutCount * get_timeout()) {
    is_responsive_ = is_reachable_ = false;
  }
}

Duration FailureDetector::get_timeout() const {
  return std::clamp(2 * peak_round_trip_time_, kMinTimeout,
                    2 * smoothed_round_trip_time_ + kMaxJitter);
}

}  // namespace quorumfs::consensus
