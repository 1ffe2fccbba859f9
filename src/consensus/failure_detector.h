#pragma once

#include <optional>

#include "base/units.h"

namespace quorumfs::consensus {

// Judges one peer by its replies to probes, so silence counts only while a probe is unanswered and
// a link must work in both directions. The timeout follows the slowest recent reply.
class FailureDetector {
 public:
  static constexpr Duration kMinTimeout = 30ms;

  void record_probe(MonotonicTime now);
  void record_reply(MonotonicTime probe_time, MonotonicTime now);
  void record_message(MonotonicTime now) { last_message_time_ = now; }
  void record_disconnection();

  // Excludes a period in which this process did not run from the peer's silence.
  void record_local_pause(Duration duration);

  // Applies the timeouts. Call it after the messages that have arrived were recorded.
  void check_timeouts(MonotonicTime now);

  // False after a short silence: enough to replace a sequencer, which is cheap.
  bool is_responsive() const { return is_responsive_; }
  // False after several timeouts without a reply: enough to refuse requests.
  bool is_reachable() const { return is_reachable_; }

  bool is_awaiting_reply() const { return pending_probe_.has_value(); }
  MonotonicTime get_last_message_time() const { return last_message_time_; }
  Duration get_round_trip_time() const { return smoothed_round_trip_time_; }
  Duration get_timeout() const;

 private:
  struct PendingProbe {
    MonotonicTime send_time;
    Duration local_pause{};
  };

  void record_round_trip(Duration sample, MonotonicTime now);

  std::optional<PendingProbe> pending_probe_;  // The oldest without a reply.
  MonotonicTime last_message_time_;
  std::optional<MonotonicTime> last_sample_time_;
  Duration smoothed_round_trip_time_{};
  Duration peak_round_trip_time_{};
  bool is_responsive_ = false;
  bool is_reachable_ = false;
};

}  // namespace quorumfs::consensus
