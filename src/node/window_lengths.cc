#include "node/window_lengths.h"

namespace quorumfs::node {
namespace {

// With a mount's margin and the allowance for clocks, a full wait takes 284 ms.
constexpr Duration kMinUsableLength = 120ms;
constexpr Duration kMaxLength = kMaxWindowLength * 19 / 20;
constexpr Duration kMarginStep = 50ms;
// A window is up to two barriers and a round trip old when it arrives, and the next takes as long.
constexpr int kLatencyFactor = 4;
// A length stays registered for this long after its last request, so its windows have ended.
constexpr Duration kRetentionTime = 10s;

}  // namespace

Duration WindowLengths::record_request(const WindowRequest& request, MonotonicTime now) {
  const Duration latency = get_barrier_latency() + std::clamp(request.round_trip, {}, kMaxLength);
  Duration length = kMinUsableLength;
  while (length < std::min(kLatencyFactor * latency, kMaxLength)) length *= 2;
  const Duration margin = std::clamp(request.margin, {}, kMaxLength) + kMarginStep - 1ns;
  length = std::min(length + margin / kMarginStep * kMarginStep, kMaxLength);

  request_times_[length] = now;
  while (now >= request_times_.rbegin()->second + kRetentionTime) {
    request_times_.erase(std::prev(request_times_.end()));
  }
  const Duration longest = request_times_.rbegin()->first;
  if (std::exchange(node_.window_length, longest) != longest) ++node_.version;
  safe_length_ = std::min(safe_length_, longest);
  return length;
}

Duration WindowLengths::compute_limit(const WindowNode& registration) {
  if (registration.version == node_.version) safe_length_ = node_.window_length;
  return std::min(safe_length_, registration.window_length);
}

}  // namespace quorumfs::node
