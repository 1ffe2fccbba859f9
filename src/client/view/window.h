#pragma once

#include "base/recent_minimum.h"
#include "protocol/subscription_messages.h"

namespace quorumfs::client {

// When a client's window ends, and when it requests the next. It does no I/O.
class Window {
 public:
  bool is_open(MonotonicTime now) const { return now < end_time_; }
  MonotonicTime get_end_time() const { return end_time_; }

  // False while the node or the cluster's semantics version is too old.
  bool is_supported() const { return is_supported_; }

  // The last part of each window, which the client's WindowCaches cannot use.
  Duration get_margin() const { return margin_; }
  void set_margin(Duration margin) { margin_ = margin; }

  // Of the recent requests, without their time in the node.
  Duration get_round_trip() const { return round_trip_.get_value(); }

  // Windows are needed while `has_user` is set, and for a short time after each use.
  bool is_needed(MonotonicTime now) const { return has_user || now < need_end_time_; }
  void record_use(MonotonicTime now) { need_end_time_ = now + kNeedDuration; }
  bool has_user = false;

  // True if the last request has left the client without a window.
  bool is_refused() const { return is_refused_; }

  // When the next request should be sent, unless the node holds it until then.
  MonotonicTime get_renewal_time() const { return renewal_time_; }

  void record_grant(const WindowGrant& grant, MonotonicTime send_time, MonotonicTime now) {
    is_supported_ = grant.is_supported;
    if (!is_supported_) return record_old_node(now);
    round_trip_.add_sample(std::max(now - send_time - grant.wait_time, Duration()));
    const MonotonicTime previous_end_time = end_time_;
    if (grant.length > 0s) {
      // The node's clock may be faster.
      end_time_ = std::max(end_time_, send_time + grant.wait_time * 19 / 20 + grant.length);
    }
    is_refused_ = !is_open(now);
    // A poll that has ended early brings the window of whichever barrier the node had.
    if (now < renewal_time_) {
      if (now < previous_end_time) renewal_time_ += end_time_ - previous_end_time;
      return;
    }
    const Duration usable_time = std::max(end_time_, now) - now - margin_;
    renewal_time_ = now + std::max(usable_time / 2 - get_round_trip(),
                                   grant.length > 0s ? kMinRenewalInterval : kRetryInterval);
  }

  void record_old_node(MonotonicTime now) {
    is_supported_ = false;
    renewal_time_ = now + kSupportCheckInterval;
  }

  // A window holds only for the watches of its own subscription.
  void close() { end_time_ = renewal_time_ = {}; }

 private:
  static constexpr Duration kNeedDuration = 300ms;
  // Windows that slow replies have shortened must not be requested more often than the others.
  static constexpr Duration kMinRenewalInterval = 40ms;
  static constexpr Duration kRetryInterval = 20ms;
  static constexpr Duration kSupportCheckInterval = 1s;

  MonotonicTime end_time_;
  MonotonicTime renewal_time_;
  MonotonicTime need_end_time_;
  Duration margin_{};
  RecentMinimum round_trip_;
  bool is_supported_ = true;
  bool is_refused_ = false;
};

}  // namespace quorumfs::client
