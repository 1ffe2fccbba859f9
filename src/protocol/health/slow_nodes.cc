#include "protocol/health/slow_nodes.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr Duration kLatencyTolerance = 5ms;
constexpr Duration kRequestTimeout = 900ms;  // A longer one would reset a silent connection.
// Exceeds the interval between the comparisons of any caller, each of which renews it.
constexpr Duration kSlowDuration = 20s;

struct Sample {
  NodeLink* link = nullptr;
  Duration latency{};  // With the round trip to the node.
  bool is_normal = false;
};

}  // namespace

bool is_much_longer(Duration latency, Duration other) {
  return latency > 2 * other + kLatencyTolerance;
}

Task<bool> mark_slow_nodes(Runtime& runtime, std::vector<NodeLink*> links) {
  std::vector<Sample> samples;
  for (NodeLink* link : links) {
    if (!link->is_connected() || link->is_silent()) continue;
    const Result<Duration> reported =
        co_await link->get_control_channel().rpc.call(GetNodeLatencyRequest{}, kRequestTimeout);
    if (!reported) continue;
    samples.push_back({link, std::min<Duration>(*reported, 1min) + link->get_round_trip(),
                       *reported <= kMaxNormalLatency});
    if (samples.front().is_normal) break;
  }
  if (samples.empty()) co_return true;
  std::ranges::sort(samples, {}, &Sample::latency);
  const Duration median = samples[(samples.size() - 1) / 2].latency;
  bool is_distinct = false;
  for (const auto& [link, latency, is_normal] : samples) {
    const bool is_slow = !is_normal && is_much_longer(latency, median);
    link->set_slow_until(is_slow ? runtime.get_time() + kSlowDuration : MonotonicTime());
    is_distinct |= is_slow || is_normal;
  }
  co_return is_distinct;
}

}  // namespace quorumfs
