#pragma once

#include <algorithm>

#include "protocol/progress_message.h"

namespace quorumfs {

// What a client knows about the progress of the calls on one connection.
class ProgressTracker {
 public:
  explicit ProgressTracker(Duration round_trip = {}) : round_trip_(round_trip) {}

  void record_progress(MonotonicTime now, const ProgressMessage& progress) {
    Duration validity = std::clamp(progress.validity, Duration(), kMaxValidity);
    if (progress.kind == ProgressKind::transfer) {
      // One late sample shows a pause of either process, and not a slow link.
      if (now - progress_time_ > kMaxValidity) transfer_validity_ = {};
      validity = transfer_validity_ = std::min(validity, 4 * transfer_validity_ + kValidityStep);
    }
    progress_time_ = now;
    const MonotonicTime stall_time = now + validity + kSlack + get_round_trip_allowance();
    stall_time_ = std::max(stall_time_, stall_time);
    if (progress.kind == ProgressKind::transfer) {
      transfer_stall_time_ = std::max(transfer_stall_time_, stall_time);
    }
  }

  MonotonicTime get_progress_time() const { return progress_time_; }

  // Until the first, another copy of a call would only add load. Until the second, bytes count as
  // moving, so a late probe shows only a saturated link.
  MonotonicTime get_stall_time() const { return stall_time_; }
  MonotonicTime get_transfer_stall_time() const { return transfer_stall_time_; }

  // Of the network alone, as measured during the handshake.
  Duration get_round_trip() const { return round_trip_; }
  // Covers TCP's slow start before the first sign of progress, or the repair of a lost packet.
  Duration get_round_trip_allowance() const { return 3 * round_trip_; }

 private:
  static constexpr Duration kMaxValidity = 3s;
  static constexpr Duration kValidityStep = 50ms;
  static constexpr Duration kSlack = 20ms;

  Duration round_trip_;
  Duration transfer_validity_{};
  MonotonicTime progress_time_;
  MonotonicTime stall_time_;
  MonotonicTime transfer_stall_time_;
};

}  // namespace quorumfs
