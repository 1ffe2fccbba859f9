#pragma once

#include <array>

#include "base/units.h"

namespace quorumfs::client {

// Requests of one class have similar latency. The last two use bulk connections.
enum class RequestClass : uint8_t { query, mutation, bulk_read, bulk_write };

// Decides when a slow request gets another copy. A token bucket keeps those copies to a small
// fraction of all requests, so that hedging cannot amplify an overload.
class HedgePolicy {
 public:
  void record_latency(RequestClass request_class, Duration latency);

  // Returns the age from which a request is unusually slow.
  Duration get_delay(RequestClass request_class) const;

  // Returns false if the budget is exhausted.
  bool take_token(MonotonicTime now);

 private:
  static constexpr double kMaxTokenCount = 8;

  // Moving averages, as in TCP's retransmission timer.
  struct Estimate {
    Duration mean{};
    Duration deviation{};
  };

  std::array<Estimate, 4> estimates_;
  double token_count_ = kMaxTokenCount;
  MonotonicTime refill_time_;
};

}  // namespace quorumfs::client
