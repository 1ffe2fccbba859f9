#include "client/routing/hedge_policy.h"

#include <algorithm>
#include <utility>

#include "base/ids.h"

namespace quorumfs::client {
namespace {

constexpr std::array<Duration, 4> kMinDelays{5ms, 5ms, 40ms, 60ms};  // By RequestClass.
constexpr Duration kMaxDelay = 2s;
constexpr double kTokensPerResponse = 0.02;
constexpr double kTokensPerSecond = 1;

}  // namespace

void HedgePolicy::record_latency(RequestClass request_class, Duration latency) {
  // The limit keeps one stall from disabling hedging for the requests that follow it.
  latency = std::min(latency, 2 * get_delay(request_class));
  Estimate& estimate = estimates_[to_underlying(request_class)];
  estimate.deviation += (std::chrono::abs(latency - estimate.mean) - estimate.deviation) / 8;
  estimate.mean += (latency - estimate.mean) / 8;
  token_count_ = std::min(token_count_ + kTokensPerResponse, kMaxTokenCount);
}

Duration HedgePolicy::get_delay(RequestClass request_class) const {
  const Estimate& estimate = estimates_[to_underlying(request_class)];
  return std::clamp(2 * estimate.mean + 4 * estimate.deviation,
                    kMinDelays[to_underlying(request_class)], kMaxDelay);
}

bool HedgePolicy::take_token(MonotonicTime now) {
  const double refill = to_seconds(now - std::exchange(refill_time_, now)) * kTokensPerSecond;
  token_count_ = std::min(token_count_ + refill, kMaxTokenCount);
  if (token_count_ < 1) return false;
  token_count_ -= 1;
  return true;
}

}  // namespace quorumfs::client
